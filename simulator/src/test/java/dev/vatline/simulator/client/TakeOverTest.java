package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The newest process wins a named session, whichever reaches the cluster last. */
class TakeOverTest extends ClientTestBase {
    @Test
    void aProcessThatWasCutOffAtItsStartDoesNotTakeTheSessionFromALaterOne() {
        SimulatedClient older = teller("older");
        var cut = cutOff(older);
        world.run(Duration.ofSeconds(5));
        Client newer = teller("newer").client();
        desk(newer, "first", WEST);

        cut.mend();
        world.run(Duration.ofSeconds(20));

        assertThat(newer.ended()).isNotDone();
        assertThat(world.await(older.client().ended())).hasMessageContaining("taken the session over");
        desk(newer, "second", WEST);
    }

    @Test
    void aLaterProcessWinsHoweverSlowItsStart() {
        Client older = teller("older").client();
        desk(older, "first", WEST);
        SimulatedClient newer = teller("newer");
        var cut = cutOff(newer);
        world.run(Duration.ofSeconds(5));
        world.leaderOf(older.kernel()).crash();
        world.run(Duration.ofSeconds(10));

        cut.mend();

        desk(newer.client(), "second", WEST);
        assertThat(world.await(older.ended())).hasMessageContaining("taken the session over");
    }

    @Test
    void norDoesItByReachingANewLeaderFirst() {
        SimulatedClient older = teller("older");
        var olderCut = cutOff(older);
        world.run(Duration.ofSeconds(5));
        SimulatedClient newer = teller("newer");
        desk(newer.client(), "first", WEST);
        var newerCut = cutOff(newer);
        world.leaderOf(newer.client().kernel()).crash();

        olderCut.mend();
        world.run(Duration.ofSeconds(15));
        newerCut.mend();
        world.run(Duration.ofSeconds(15));

        assertThat(newer.client().ended()).isNotDone();
    }

    private Cut cutOff(SimulatedClient process) {
        return world.network()
                .partition(
                        List.of(process.host()),
                        world.nodes().stream().map(SimulatedNode::host).toList());
    }

    private SimulatedClient teller(String name) {
        return world.clientProcess(name, "east", options -> options.named("teller"));
    }
}
