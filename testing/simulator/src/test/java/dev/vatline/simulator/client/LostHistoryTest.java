package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static dev.vatline.simulator.client.ClientTestBase.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** A kernel with one replica cannot know that its disk went back in time. Its clients can. */
class LostHistoryTest {
    private final World world =
            World.plan().regions("east").nodesPerRegion(1).replicas(1).start();
    private final SimulatedNode node = world.leaderOf(0);
    private final Client client = world.client("east");
    private final Desk desk = ClientTestBase.desk(client, "desk", 0);

    @Test
    void aKernelThatForgetsASavedRequestEndsTheSession() {
        SimulatedDisk.Image old = saveDisk();
        desk.tell(1);
        client.awaitSaved();

        assertEndsOnRestoring(old, "it had saved this session's requests up to");
    }

    @Test
    void aKernelThatForgetsAnAnswerEndsTheSession() {
        SimulatedDisk.Image old = saveDisk();
        client.await(desk.note(1));

        assertEndsOnRestoring(old, "the client has seen events");
    }

    @Test
    void aCopyThatLacksNothingGoesUnnoticed() {
        desk.tell(1);
        node.restoreDisk(saveDisk());
        node.restart();

        assertThat(client.await(desk.note(2))).isEqualTo(2);
    }

    private SimulatedDisk.Image saveDisk() {
        world.settle();
        return node.saveDisk();
    }

    private void assertEndsOnRestoring(SimulatedDisk.Image old, String evidence) {
        node.restoreDisk(old);
        Promise<Integer> later = desk.note(2);
        node.restart();

        assertThat(assertFails(() -> client.await(later), UNKNOWN, "SessionEnded"))
                .hasMessageContainingAll("lost history", evidence);
        assertFails(() -> desk.tell(3), NOT_RUN, "SessionEnded");
        Client next = world.client("east");
        assertThat(next.await(next.lookup("desk", Desk.class).notes()))
                .as("nothing runs after the gap")
                .isEmpty();
    }
}
