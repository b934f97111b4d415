package dev.vatline.runtime.host;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which jars, by digest, run a program's vats in one kernel.
 *
 * @param staged the next version, which some other kernels may already run
 * @param earlier versions that ran here before, the most recent first
 * @param reach see {@link Reach}
 */
public record Installation(String current, Optional<String> staged, List<String> earlier, List<String> reach) {
    private static final int EARLIER_VERSIONS = 16;

    /** Whether a saved record may have a component that the running version does not declare. */
    boolean mayMeetUnknown() {
        return staged.isPresent() || !earlier.isEmpty();
    }

    /** This, remembering the versions that ran before it. */
    Installation following(Installation before) {
        List<String> ran = Stream.concat(Stream.of(before.current), before.earlier.stream())
                .filter(digest -> !digest.equals(current))
                .limit(EARLIER_VERSIONS)
                .toList();
        return new Installation(current, staged, ran, reach);
    }
}
