package dev.vatline.node.load;

import dev.vatline.kernel.Workload;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a node tells an operator about load.
 *
 * @param kernels those that it leads
 * @param moves the cluster's latest, newest first, if it leads the map
 */
public record Activity(List<Workload> kernels, List<ListedMove> moves) {
    public static final Activity NONE = new Activity(List.of(), List.of());

    public Activity plus(Activity other) {
        return new Activity(
                Stream.concat(kernels.stream(), other.kernels.stream()).toList(),
                Stream.concat(moves.stream(), other.moves.stream()).toList());
    }
}
