package dev.vatline.kernel.turn;

import dev.vatline.base.Names;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;

/**
 * What one turn did.
 *
 * @param outcome a turn that failed or is parked has no acts
 * @param resolver that of a step's result, which the kernel uses if the step fails, or {@link Names#NONE}
 */
public record Turn(List<Act> acts, Outcome outcome, Parked parked, long resolver) {
    /** Stands for a {@linkplain Delivery#isScout scout} that was not run, or for a turn that must run again. */
    public static final Turn NOT_RUN = new Turn(List.of(), Outcome.Data.NOTHING);

    /** Whether its failure is no answer to its message, and if so, what waits for it. */
    public enum Parked {
        NO,
        WITH_ITS_OBJECT,
        /** Only for a step. Its object goes on, as if the step were still waiting for a promise. */
        ALONE
    }

    public Turn(List<Act> acts, Outcome outcome) {
        this(acts, outcome, Parked.NO, Names.NONE);
    }

    public static Turn failed(Outcome.Failure failure) {
        return new Turn(List.of(), failure);
    }

    /**
     * A turn whose message the kernel keeps, with its result unsettled, to run it again. A host's turn fails instead,
     * since the upgrade that would mend it needs the host.
     */
    public static Turn parked(Outcome.Failure why) {
        return new Turn(List.of(), why, Parked.WITH_ITS_OBJECT, Names.NONE);
    }

    /** A step that is parked by something that a stranger can cause, and so must not hold up its object. */
    public static Turn parkedAlone(Outcome.Failure why) {
        return new Turn(List.of(), why, Parked.ALONE, Names.NONE);
    }

    public boolean isParked() {
        return parked != Parked.NO;
    }

    /** This as the turn of a step whose result has this resolver. */
    public Turn deciding(long stepResolver) {
        return stepResolver == resolver ? this : new Turn(acts, outcome, parked, stepResolver);
    }
}
