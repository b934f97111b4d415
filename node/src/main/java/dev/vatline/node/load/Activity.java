package dev.vatline.node.load;

import dev.vatline.kernel.VatLoad;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a node tells an operator about load.
 *
 * @param busiest the few vats that took the most time in each kernel that it leads
 * @param moves the cluster's latest, newest first, if it leads the map
 */
public record Activity(List<Busy> busiest, List<ListedMove> moves) {
    public static final Activity NONE = new Activity(List.of(), List.of());

    /** A vat or a session, and the kernel that has it. */
    public record Busy(int kernel, VatLoad load) {}

    public Activity plus(Activity other) {
        return new Activity(
                Stream.concat(busiest.stream(), other.busiest.stream()).toList(),
                Stream.concat(moves.stream(), other.moves.stream()).toList());
    }
}
