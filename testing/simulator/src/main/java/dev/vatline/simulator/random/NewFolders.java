package dev.vatline.simulator.random;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import java.util.List;

/** A run's operator accepts a replaced disk only for a wait that the manual names. Any other wait for one fails the run. */
final class NewFolders {
    private NewFolders() {}

    /** Comes while the operator's own changes are under way. One that fails is named again by the next status. */
    static void accept(World world, AdminClient admin, AdminReply status) {
        if (status instanceof AdminReply.Reports reports) {
            Health health = new Health(reports);
            List<String> fresh = health.nodesOnNewFolders();
            int smallestGroup = Math.min(
                    reports.keepers().replicas().size(),
                    reports.replication().orElseThrow().replicas());
            boolean mayBeMost = 2 * fresh.size() > smallestGroup;
            boolean isAskedFor = health.problems().stream().anyMatch(problem -> problem.contains("nodes accept"));
            accept(world, admin, mayBeMost && isAskedFor ? fresh : targetsOfWholeMoves(reports));
        }
    }

    /** Comes when a run is held up. Only a whole move may be the cause, if most of its targets are on new folders or away. */
    static void acceptForWholeMoves(World world, AdminClient admin) {
        if (world.await(admin.ask(new AdminRequest.Status())) instanceof AdminReply.Reports reports) {
            accept(world, admin, targetsOfWholeMoves(reports));
        }
    }

    private static List<String> targetsOfWholeMoves(AdminReply.Reports reports) {
        Health health = new Health(reports);
        return reports.map().kernels().stream()
                .filter(seat -> seat.leaving().size() >= seat.replicas().size() && health.lead(seat.kernel()) == null)
                .filter(seat -> 2
                                * seat.replicas().stream()
                                        .filter(node -> health.node(node) != null
                                                && !health.nodesOnNewFolders()
                                                        .contains(reports.map().nameOf(node)))
                                        .count()
                        <= seat.replicas().size())
                .flatMap(seat -> seat.replicas().stream())
                .map(reports.map()::nameOf)
                .filter(health.nodesOnNewFolders()::contains)
                .distinct()
                .toList();
    }

    private static void accept(World world, AdminClient admin, List<String> nodes) {
        for (String node : nodes) {
            var _ = world.await(admin.ask(new AdminRequest.Amend(new MetadataChange.Accept(node))));
        }
    }
}
