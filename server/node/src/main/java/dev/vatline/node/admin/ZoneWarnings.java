package dev.vatline.node.admin;

import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Zones;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What an operator should know of the zones, in words. */
public final class ZoneWarnings {

    private final List<ReplicaSet> seats;
    private final Zones zones;

    public ZoneWarnings(AdminReply.Reports reports) {

        seats = Stream.concat(Stream.of(reports.keepers()), reports.map().liveKernels().stream())
                .toList();
        zones = new Zones(reports.map().nodes());
    }

    /** Whether every replica has arrived in as good a zone as the nodes allow. */
    public boolean isSettled() {
        return problems().isEmpty()
                && seats.stream().allMatch(seat -> seat.leaving().isEmpty());
    }

    /** What the cluster will mend by itself. */
    List<String> problems() {
        List<String> groups = seats.stream()
                .filter(seat -> zones.misplaced(seat).isPresent())
                .map(seat -> ClusterMetadata.show(seat.kernel()))
                .toList();
        return groups.isEmpty()
                ? List.of()
                : List.of("these have a replica yet to move to another zone: " + Health.someOf(groups));
    }

    /** Each group that one zone could stop. */
    List<String> notices() {
        Map<String, List<String>> stopped = new TreeMap<>();
        for (ReplicaSet seat : seats) {
            zones.ableToStop(seat)
                    .ifPresent(zone -> stopped.computeIfAbsent(zone, _ -> new ArrayList<>())
                            .add(ClusterMetadata.show(seat.kernel())));
        }
        List<String> notices = new ArrayList<>();
        stopped.forEach((zone, groups) ->
                notices.add("the loss of the zone %s would stop %s".formatted(zone, String.join(", ", groups))));

        return notices;
    }
}
