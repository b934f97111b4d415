package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Directory;
import dev.vatline.client.Client;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.ProgramJars;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.ProgramInfo;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AdoptedVatsTest {
    @Test
    void aProgramStaysTrustedAndKeepsItsAdoptedVatsWhenItsShardIsLost() {
        Plan plan = World.plan().nodesPerRegion(1).replicas(1);
        Site site = new Site(plan.start());
        Client client = site.client;
        String name = site.nameInShard(2);
        client.await(site.book(name, 0).write("before"));
        plan.withoutClassPath();
        site.world.kernelIds().forEach(site::restart);
        client.await(client.frontDesk()
                .deployWith(
                        name,
                        ProgramJars.packageOf(Site.class),
                        Intent.DEPLOY,
                        Optional.empty(),
                        DeployOptions.NONE.trusted(true).adopting(true)));

        site.abandonTheSouth();

        site.move(name, 1);
        assertThat(site.writeFrom(0, name, "after")).containsExactly("before", "after");
        assertThat(client.await(client.frontDesk().programs()))
                .extracting(ProgramInfo::trusted)
                .containsExactly(true);
        assertThat(client.await(client.list("", "", 10)))
                .extracting(Directory.Entry::program)
                .containsExactly(name);
    }
}
