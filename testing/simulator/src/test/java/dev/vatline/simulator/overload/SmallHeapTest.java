package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.overload.Flooder.Flood;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A kernel whose share of the heap lets only one or two large things leave at a time. */
class SmallHeapTest {
    private static final Caps CAPS = Caps.DEFAULT.forHeap(64 << 20, 8);
    private static final int LARGE = CAPS.valueBytes() - 1_000;

    @Test
    void theUsualHeapLowersNoLimitWhicheverCollectorReportsIt() {
        assertThat(Caps.DEFAULT.forHeap(494 << 20, 1).valueBytes()).isEqualTo(16 << 20);
        assertThat(Caps.DEFAULT.forHeap(64 << 20, 1).valueBytes()).isEqualTo(1 << 20);
    }

    @Test
    void valuesAndTurnsThatDoNotFitAreRefused() {
        Waterworks works = new Waterworks(CAPS);
        Sink sink = works.sinkOn(1);

        assertThatThrownBy(() -> works.client.await(sink.take(1, new byte[LARGE + 2_000])))
                .hasMessageContainingAll("TooLarge", "131072");
        assertThatThrownBy(() -> works.client.await(works.pumpOn(0).flood(sink, new Flood(4, LARGE, 4))))
                .hasMessageContainingAll("TooLarge", "393216");
        assertThat(works.client.await(sink.taken())).isZero();
    }

    @Test
    void aStagesAnswerThatOnlyTheKernelRefusesFailsItsPromiseAsTooLarge() {
        Waterworks works = new Waterworks(CAPS);
        Promise<byte[]> fitting = works.client.promise(CompletableFuture.completedFuture(new byte[LARGE]));
        Promise<byte[]> refused = works.client.promise(CompletableFuture.completedFuture(new byte[LARGE + 2_000]));

        assertThat(works.client.await(fitting)).hasSize(LARGE);
        assertThatThrownBy(() -> works.client.await(refused)).hasMessageContainingAll("TooLarge", "threw");
        works.world.await(works.client.saved());
    }

    @Test
    void aLinkThatIsCutOffDoesNotKeepAnotherFromItsTurn() {
        Waterworks works = new Waterworks(CAPS);
        Flooder toWest = works.pumpOn(0);
        Flooder toSouth = works.pumpOn(0);
        Sink west = works.sinkOn(1);
        Sink south = works.sinkOn(2);
        Cut cut = works.world.isolate("west");

        toWest.flood(west, new Flood(20, LARGE, 2));
        toSouth.flood(south, new Flood(20, LARGE, 2));
        works.world.run(Duration.ofSeconds(5));

        assertThat(works.assertAccountedFor(toSouth, south, 20)).isEqualTo(20);
        cut.mend();
        works.assertDrained();
        assertThat(works.assertAccountedFor(toWest, west, 20)).isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void manyClientsGetTheirLargeAnswersInTurnWhateverFails(long seed) {
        Waterworks works = new Waterworks(World.plan().seed(seed), CAPS);
        Sink _ = works.sinkOn(works.world.kernelIds().getLast());
        List<Client> clients = new ArrayList<>();
        List<List<Promise<byte[]>>> answers = new ArrayList<>();
        works.world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(300));
        for (int number = 0; number < 6; number++) {
            Client client = works.world
                    .clientProcess("reader " + number, "east", options -> options.onKernel(0))
                    .client();
            Sink sink = client.lookup("vat 0", Sink.class);
            clients.add(client);
            answers.add(Stream.generate(() -> sink.give(LARGE)).limit(8).toList());
        }
        works.world.run(Duration.ofSeconds(3));
        works.world.heal();

        for (int number = 0; number < clients.size(); number++) {
            assertThat(answers.get(number)).map(clients.get(number)::await).allMatch(answer -> answer.length == LARGE);
        }
    }
}
