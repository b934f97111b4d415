package dev.vatline.node;

import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.telemetry.CertificateExpiry;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.List;

/** Whether a call that a node takes can get anywhere. */
final class Readiness {
    private Readiness() {}

    /**
     * Every replica that the map gives the node must take part, under a leader. That is not enough, since a follower can hear a
     * leader that does not hear it. So a node whose questions go unanswered must have a kernel that needs no other node.
     */
    static boolean of(ClusterMap map, NodeReport report, boolean isCutOff) {
        List<Integer> working = report.replicas().stream()
                .filter(replica -> replica.unreadiness().isEmpty())
                .map(ReplicaReport::group)
                .toList();
        List<Integer> held = map.kernels().stream()
                .filter(seat -> seat.replicas().contains(report.node()))
                .map(ReplicaSet::kernel)
                .toList();
        return report.node() != ClusterMap.NOBODY
                && map.node(report.node()).standing() == Standing.ACTIVE
                && report.vitals().usage().certificates().stream().noneMatch(CertificateExpiry::hasPassed)
                && working.containsAll(held)
                && (!isCutOff
                        || held.stream()
                                .anyMatch(
                                        kernel -> map.kernel(kernel).replicas().size() == 1));
    }
}
