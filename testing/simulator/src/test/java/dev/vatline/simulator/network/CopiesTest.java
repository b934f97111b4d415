package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CopiesTest {
    private Duration turnTime = Duration.ZERO;
    private final World world = World.plan()
            .replicas(1)
            .costs(Costs.TWO_CORES)
            .turnTimes(_ -> turnTime)
            .start();
    private final Client client = world.clientProcess("client", "east", options -> options.onKernel(0))
            .client();
    private final List<Traffic.Tally> farTallies = IntStream.range(3, 9)
            .mapToObj(kernel -> client.await(Traffic.create(client, "tally-" + kernel, kernel)))
            .toList();
    private final Set<String> copiedTo = new TreeSet<>();
    private long number;

    @BeforeEach
    void watchCopies() {
        world.network().tap((from, to, packet) -> {
            if (from.name().equals("east-0")
                    && PeerMessage.isDatagram(packet)
                    && PeerMessage.decode(packet) instanceof PeerMessage.LinkPacket link
                    && link.isCopy()) {
                copiedTo.add(to.name());
            }
        });
    }

    @Test
    void everyLinkSendsCopiesOnlyWhileTwinsArriveFarApart() {
        assertThat(copiedToAfter(15)).hasSize(2);

        world.network().setWeather(new Weather(Duration.ZERO, 0, 0, 0.05));
        assertThat(copiedToAfter(10)).hasSize(6);

        world.heal();
        assertThat(copiedToAfter(35)).hasSize(2);
    }

    /** The first twin starts a turn, and the second is read when that has ended. */
    @Test
    void aLoopThatIsLateDoesNotTurnCopiesOn() {
        turnTime = Duration.ofMillis(90);

        assertThat(copiedToAfter(10)).hasSize(2);
    }

    /** The nodes that get copies in one second, after this many seconds of calls. */
    private Set<String> copiedToAfter(int seconds) {
        for (int tenth = -10 * seconds; tenth < 10; tenth++) {
            if (tenth == 0) {
                copiedTo.clear();
            }
            number++;
            farTallies.forEach(tally -> client.release(tally.count(number)));
            world.run(Duration.ofMillis(100));
        }
        return copiedTo;
    }
}
