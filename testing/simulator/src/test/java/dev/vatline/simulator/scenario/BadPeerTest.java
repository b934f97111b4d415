package dev.vatline.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.Node;
import dev.vatline.simulator.World;
import dev.vatline.simulator.bank.Account;
import dev.vatline.simulator.bank.Ledger;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Case 26 with the vats in one kernel. No frame passes between them, so the peer is a kernel that only has a client's session. */
class BadPeerTest {
    private final World world =
            World.plan().regions("home", "peer").nodesPerRegion(1).replicas(1).start();
    private final Host home = world.node("home-0").host();
    private final Host peer = world.node("peer-0").host();
    private final Client local = world.client("home");
    private final Client remote = world.client("peer");
    private final Account ann = local.await(
            local.create("ann", Account.class, Blueprint.of(Ledger.class, 100L).onKernel(0)));
    private final Account bob = local.await(
            local.create("bob", Account.class, Blueprint.of(Ledger.class, 0L).onKernel(0)));
    private final Account farBob = remote.await(remote.lookup("bob", Account.class));

    @AfterEach
    @OnStageThread
    void tablesEndEmpty() {
        world.assertTablesEmpty();
    }

    @Test
    void case26_aFrameAfterAGapWaitsAndTheKernelsOwnCallsGoOn() {
        assertThat(remote.await(farBob.deposit(1))).isEqualTo(1);
        Cut gap = world.network().drop(peer, home);
        Promise<Long> second = farBob.deposit(2);
        world.run(Duration.ofMillis(50));
        gap.mend();
        Promise<Long> third = farBob.deposit(4);
        world.run(Duration.ofMillis(50));

        assertThat(local.await(ann.pay(bob, 10))).isEqualTo(11);
        assertThat(List.of(remote.await(second), remote.await(third))).containsExactly(13L, 17L);
    }

    @Test
    void case26_rubbishRunsNothingAndTheKernelsOwnCallsGoOn() {
        List<byte[]> genuine = new ArrayList<>();
        world.network().tap((from, _, packet) -> {
            if (from.equals(peer) && Node.isDatagram(packet)) {
                genuine.add(packet);
            }
        });
        assertThat(remote.await(farBob.deposit(1))).isEqualTo(1);
        world.network().inject(peer, home, Arrays.copyOf(genuine.getFirst(), genuine.getFirst().length - 1));
        world.run(Duration.ofMillis(50));

        assertThat(local.await(ann.pay(bob, 10))).isEqualTo(11);
        assertThat(remote.await(farBob.deposit(2))).isEqualTo(13);
    }
}
