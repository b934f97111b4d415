package dev.vatline.kernel.turn;

import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;

/**
 * What one turn did.
 *
 * @param outcome a turn that failed has no acts
 */
public record Turn(List<Act> acts, Outcome outcome) {
    public static Turn failed(Outcome.Failure failure) {
        return new Turn(List.of(), failure);
    }
}
