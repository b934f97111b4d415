package dev.vatline.kernel.turn;

import dev.vatline.base.Names;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;

/**
 * What one turn did.
 *
 * @param outcome a turn that failed or is parked has no acts
 * @param isParked whether its failure is a fault of the program, and no answer to its message
 * @param resolver that of a step's result, which the kernel uses if the step fails, or {@link Names#NONE}
 */
public record Turn(List<Act> acts, Outcome outcome, boolean isParked, long resolver) {
    public Turn(List<Act> acts, Outcome outcome) {
        this(acts, outcome, false, Names.NONE);
    }

    public static Turn failed(Outcome.Failure failure) {
        return new Turn(List.of(), failure);
    }

    /**
     * A turn whose message the kernel keeps, with its result unsettled, to run it again. A host's turn fails instead,
     * since the upgrade that would mend it needs the host.
     */
    public static Turn parked(Outcome.Failure why) {
        return new Turn(List.of(), why, true, Names.NONE);
    }

    /** This as the turn of a step whose result has this resolver. */
    public Turn deciding(long stepResolver) {
        return stepResolver == resolver ? this : new Turn(acts, outcome, isParked, stepResolver);
    }
}
