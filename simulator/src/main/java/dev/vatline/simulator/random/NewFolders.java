package dev.vatline.simulator.random;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.charter.Amendment;
import dev.vatline.simulator.World;

/** What a run's operator does about the disks that its faults have replaced. */
final class NewFolders {
    private NewFolders() {}

    /** Accepts those that a status names. One that fails is named again by the next. */
    static void accept(World world, AdminClient admin, AdminReply status) {
        if (status instanceof AdminReply.Reports reports) {
            for (String node : new Health(reports).nodesOnNewFolders()) {
                var _ = world.await(admin.ask(new AdminRequest.Amend(new Amendment.Accept(node))));
            }
        }
    }
}
