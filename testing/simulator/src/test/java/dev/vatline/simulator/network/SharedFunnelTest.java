package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.peer.Crowding;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The other regions call five of east's six nodes equally often, so that only the sixth is quiet enough to be a funnel. */
class SharedFunnelTest {
    private static final String QUIET = "east-5";
    private static final int CROWDED = 5;

    private final World world = World.plan()
            .nodesPerRegion(6)
            .tuning(Tuning.DEFAULT.with(new Crowding.Threshold(300, 10)).withoutDiversions())
            .start();
    private final Set<Integer> served = new TreeSet<>();
    private final Set<Integer> spared = new TreeSet<>();

    @BeforeEach
    void crowd() {
        world.network().tap((from, to, packet) -> {
            if (from.name().equals(QUIET)
                    && PeerMessage.isDatagram(packet)
                    && PeerMessage.decode(packet) instanceof PeerMessage.Relayed relayed
                    && relayed.isInward()) {
                served.add(relayed.to());
            }
        });
        List<Runnable> streams = new ArrayList<>();
        for (int kernel = 6; kernel < 18; kernel++) {
            int sender = kernel;
            String region = world.leaderOf(sender).host().region();
            Client client = world.clientProcess("load-" + sender, region, options -> options.onKernel(sender))
                    .client();
            for (int crowded = 0; crowded < CROWDED; crowded++) {
                int target = crowded;
                Traffic.Tally tally = client.await(Traffic.create(client, "tally-" + sender + "-" + target, target));
                streams.add(() -> send(tally, target, 1));
            }
        }
        streams.forEach(Runnable::run);
        world.run(Duration.ofSeconds(10));
    }

    @Test
    void theOnlyQuietNodeDoesNotRelayForItsWholeRegion() {
        assertThat(watch()).hasSizeBetween(1, 2);
    }

    @Test
    void itServesOthersOnceTheFirstCrowdsHaveGone() {
        spared.addAll(watch());
        world.run(Duration.ofSeconds(15));

        assertThat(watch()).hasSizeBetween(1, 2).doesNotContainAnyElementsOf(spared);
    }

    /** The nodes for which the quiet one relays. */
    private Set<Integer> watch() {
        served.clear();
        world.run(Duration.ofSeconds(5));
        return served;
    }

    private void send(Traffic.Tally tally, int target, long number) {
        if (!spared.contains(target)) {
            var _ = tally.count(number);
            world.after(Duration.ofMillis(25), () -> send(tally, target, number + 1));
        }
    }
}
