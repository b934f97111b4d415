package dev.vatline.runtime.program;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Does once what the JDK can do at the bottom of its own recursions, as when it matches a long text or prints nested lists.
 * {@link Headroom} has no say there, and an initializer that overflowed would be one of the {@link BrokenClasses}.
 */
final class Rehearsal {
    private static final int PLANE = 1 << 16;

    private Rehearsal() {}

    static void run() {
        // Each plane has its tables in a class of its own.
        StringBuilder text = new StringBuilder("e");
        for (int point = '\u0301'; point <= Character.MAX_CODE_POINT; point += PLANE) {
            text.appendCodePoint(point);
        }
        var _ = Pattern.compile("\\p{L}|\\X", Pattern.CANON_EQ).matcher(text).replaceAll("");
        var _ = List.of(
                        0.1,
                        0.1f,
                        BigDecimal.valueOf(1, 2),
                        BigInteger.ONE.shiftLeft(Long.SIZE),
                        Instant.EPOCH,
                        new UUID(0, 0))
                .toString();
    }
}
