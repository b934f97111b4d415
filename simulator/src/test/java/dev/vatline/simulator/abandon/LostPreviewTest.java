package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.charter.Amendment;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client is shown a reference before its own kernel has saved it. That kernel's leader is lost, and so is the sender. */
class LostPreviewTest {
    @Test
    @ExpectedToFail("its kernel now says Abandoned, and the client ends because the promise has two outcomes")
    void aClientOutlivesAReferenceThatOnlyAnAbandonedKernelCouldSendAgain() {
        Site site = new Site(World.plan().spreadReplicas().start());
        World world = site.world;
        site.create("lost", 7);
        site.create("kept", 0);
        Client client = site.clientOn(2);
        Book lost = client.await(client.lookup("lost", Book.class));
        Book kept = client.await(client.lookup("kept", Book.class));
        world.settle();
        SimulatedNode leader = world.leaderOf(2);

        var _ = client.await(lost.another());
        world.network().block(List.of(leader.host()), world.hosts());
        leader.destroy();
        Stream.of("east-1", "west-1", "south-1").map(world::node).forEach(SimulatedNode::destroy);
        site.amend(new Amendment.Abandon(List.of(1, 4, 7), ""));
        site.repair();

        assertThat(client.await(kept.write("later"))).containsExactly("later");
    }
}
