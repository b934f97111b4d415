package dev.vatline.values.service;

import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One lane of one service. A caller has one reference for it at a time: see journal/design/lanes.md. */
public record LaneName(String service, String lane) {
    /**
     * A caller's runtime sends this behind its calls on a lane, and keeps the reference until the answer. That comes once the
     * service has queued or refused them all, and is a failure if the reference is broken. A vat passes its name, by which the service shares its attempts. No Java method has the name. It waits for cluster version 6.
     */
    public static final String FLUSH = "service.flush";

    private static final Set<String> BREAKS =
            Set.of("ServiceFull", "ConnectionCut", "Stranded", "VatEnded", "Abandoned");

    private static final Set<String> NO_REFERENCE = Set.of("NoSuchVat", "NotAllowed", "BadName");

    /**
     * How later calls on a lane's reference would fail, or null if it is whole. A flush can also fail alone, as on a vat that is no service.
     *
     * @param request the outcome of the request for the lane, if the reference is that promise
     */
    public static Outcome.@Nullable Failure breakShownBy(@Nullable Outcome flush, @Nullable Outcome request) {
        return flush instanceof Outcome.Failure failure
                        && !foundNothing(request)
                        && (BREAKS.contains(failure.type()) || request instanceof Outcome.Failure)
                ? failure.asNotRun()
                : null;
    }

    /** Whether a request for a lane found no service that its caller may call, and so gave no reference that could break. */
    public static boolean foundNothing(@Nullable Outcome outcome) {
        return outcome instanceof Outcome.Failure failure && NO_REFERENCE.contains(failure.type());
    }

    /** Labels are saved, so this cannot change. A lane's name may be a stranger's choice, so no weaker hash will do. */
    public LabelId label() {
        String text = service + "\0" + lane;
        ByteBuffer chars = ByteBuffer.allocate(Character.BYTES * text.length());
        chars.asCharBuffer().put(text);
        try {
            ByteBuffer digest =
                    ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(chars.array()));
            return new LabelId(digest.getLong(), digest.getLong());
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
