package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.function.Predicate;

/** Does in a world what an operator does with the command line. */
public final class Operator {
    private static final int PATIENCE_SECONDS = 120;

    private final World world;
    private final String region;

    public Operator(World world, String region) {
        this.world = world;
        this.region = region;
    }

    public AdminReply ask(AdminRequest request) {
        return world.await(world.operator(region).ask(request));
    }

    public void amend(MetadataChange amendment) {
        assertThat(ask(new AdminRequest.Amend(amendment))).isEqualTo(new AdminReply.Done());
    }

    public AdminReply.Reports status() {
        return (AdminReply.Reports) ask(new AdminRequest.Status());
    }

    public Health health() {
        return new Health(status());
    }

    public ClusterMap awaitMap(Predicate<ClusterMap> test) {
        return await(reports -> test.test(reports.map())).map();
    }

    /** Waits until nothing is wrong, and each kernel is led by the node that should lead it. */
    public ClusterMap awaitHealthy() {
        return await(reports -> new Health(reports).problems().isEmpty() && new Health(reports).isEven())
                .map();
    }

    /** Waits until the map has grown to six replicas, as it does soon after the founding where the nodes allow. */
    public ClusterMap awaitSixKeepers() {
        return await(reports -> reports.keepers().replicas().size() == 6
                        && new Health(reports).problems().isEmpty())
                .map();
    }

    public AdminReply.Reports await(Predicate<AdminReply.Reports> test) {
        for (int second = 0; second < PATIENCE_SECONDS; second++) {
            AdminReply.Reports reports = status();
            if (test.test(reports)) {
                return reports;
            }
            world.run(Duration.ofSeconds(1));
        }
        throw world.failure("the operator waited in vain, and sees " + health().problems());
    }
}
