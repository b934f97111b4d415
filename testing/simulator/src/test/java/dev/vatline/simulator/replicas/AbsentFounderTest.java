package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two founders start an added kernel while the third is down, and one of the two then loses its disk. */
class AbsentFounderTest {
    private static final int ABSENT = 1;
    private static final int GUEST = 3;
    private static final int FIRST_KERNELS = 6;

    private final World world = World.plan().regions("east").kernelsPerNode(2).start();
    private final Operator operator = new Operator(world, "east");
    private final SimulatedNode absent = world.node("east-" + ABSENT);
    private SimulatedNode guest;
    private int kernel;
    private Client client;
    private Tally tally;

    @BeforeEach
    void foundAKernelWithoutOneFounder() {
        absent.crash();
        guest = world.startNode("guest", "east");
        operator.amend(new MetadataChange.Add("guest", "east", Host.addressOf("guest")));
        world.runUntil(() -> world.map().kernels().size() == FIRST_KERNELS + 2);
        kernel = world.map().kernels().stream()
                .skip(FIRST_KERNELS)
                .filter(seat -> seat.replicas().containsAll(List.of(ABSENT, GUEST)))
                .findFirst()
                .orElseThrow()
                .kernel();
        client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        tally = client.await(Traffic.create(client, "tally", kernel));
        assertThat(client.await(tally.count(1))).isEqualTo(1);
    }

    @Test
    void onceTheThirdHasJoinedALostDiskNeedsNoOperator() {
        absent.restart();
        operator.awaitHealthy();
        replaceTheGuestsDisk();

        assertServes();
    }

    @Test
    void onceTheThirdHasLostItsVoteALostDiskNeedsNoOperator() {
        world.run(Duration.ofSeconds(5));
        replaceTheGuestsDisk();
        absent.restart();

        assertServes();
    }

    @Test
    void aDiskThatIsLostInTheFirstSecondsNeedsNoOperator() {
        replaceTheGuestsDisk();
        absent.restart();

        assertServes();
    }

    private void replaceTheGuestsDisk() {
        guest.destroy();
        guest.restart();
    }

    private void assertServes() {
        Promise<Long> next = tally.count(2);
        assertThat(world.runUntil(next::isSettled, Duration.ofMinutes(3)))
                .as("the call is answered")
                .isTrue();
        assertThat(client.await(next)).isEqualTo(2);
    }
}
