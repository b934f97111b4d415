package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminRequest.Decide.Action;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.VatContents;
import dev.vatline.node.diagnosis.VatSizes;
import dev.vatline.simulator.World;
import dev.vatline.simulator.programs.RetriedFailuresTest.Book;
import dev.vatline.simulator.programs.RetriedFailuresTest.Ledger;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each command runs at every moment of a move. Kernel 0 is in the east, and 3 in the west. */
class IncidentsOfMovingVatsTest {
    interface Stumbler extends Remote {
        void stumble();
    }

    interface Steps {
        void fall();
    }

    static final class Clumsy extends Durable<Steps> implements Stumbler, Steps {
        @Override
        public void stumble() {
            after(Promise.done()).fall();
        }

        @Override
        public void fall() {
            throw new IllegalStateException("oops");
        }
    }

    private static final List<String> LINES =
            IntStream.range(0, 3).mapToObj(String::valueOf).toList();

    private final World world = World.plan()
            .regions("east", "west")
            .nodesPerRegion(2)
            .replicas(1)
            .instantDisks()
            .start();
    private final Client client = world.client("east");
    private int moves;

    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void aParkedTurnIsListedOnce(String region) {
        client.create("a", Stumbler.class, Blueprint.of(Clumsy.class).onKernel(0))
                .stumble();
        world.run(Duration.ofSeconds(5));
        Incidents parked = incidents(region, Space.PARKED_TURNS);

        duringMoves(() -> {}, () -> assertThat(parked.list(10).total()).isOne());

        assertThat(parked.probe().silentKernels()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void failuresAreListedOnce(String region) {
        Incidents failures = incidents(region, Space.FAILURES);
        duringMoves(this::failToWrite, () -> {
            assertThat(failures.list(10).oldest()).hasSize(LINES.size());
            failures.decideAll(Action.DISMISS, "");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failuresAreRetriedOnceAndInOrder(boolean areNamed) {
        Incidents failures = incidents("east", Space.FAILURES);
        long[][] ids = new long[1][];
        duringMoves(
                () -> {
                    failToWrite();
                    ids[0] = failures.list(10).oldest().stream()
                            .map(Incident::id)
                            .mapToLong(Incident::parse)
                            .toArray();
                },
                () -> {
                    assertThat(
                                    areNamed
                                            ? failures.decide(Action.RETRY, ids[0], "")
                                            : failures.decideAll(Action.RETRY, ""))
                            .isEqualTo(LINES.size());
                    world.run(Duration.ofSeconds(1));
                    assertThat(client.await(client.lookup("a", Book.class).lines()))
                            .isEqualTo(LINES);
                });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theVatItselfIsListedAndShownWhole(boolean isShown) {
        client.await(client.create("a", Book.class, Blueprint.of(Ledger.class).onKernel(0)));
        duringMoves(() -> {}, () -> {
            Probe probe = incidents("east", Space.FAILURES).probe();
            assertThat(
                            isShown
                                    ? VatContents.of(probe, "a", new VatContents.Selection(10, Names.NONE, Names.NONE))
                                            .objects()
                                            .items()
                                    : VatSizes.list(probe, "a", VatSizes.Order.NAME, 10, VatSizes.Counting.NONE)
                                            .vats()
                                            .stream()
                                            .filter(vat -> !vat.isClient())
                                            .toList())
                    .hasSize(1);
        });
    }

    private void failToWrite() {
        if (moves > 0) {
            client.await(client.end("a"));
        }
        Book book = client.create("a", Book.class, Blueprint.of(Ledger.class).onKernel(moves % 2 == 0 ? 0 : 3));
        LINES.forEach(book::write);
        client.await(book.open());
    }

    private void duringMoves(Runnable prepare, Runnable command) {
        for (moves = 0; moves < 60; moves++) {
            prepare.run();
            int kernel = moves % 2 == 0 ? 3 : 0;
            var moved = client.future(client.frontDesk().move(Move.to("a", kernel, Move.Authority.FORCED)));
            world.run(Duration.ofMillis(moves / 2 * 20L));
            command.run();
            assertThat(world.await(moved).kernel()).isEqualTo(kernel);
            world.run(Duration.ofSeconds(2));
        }
    }

    private Incidents incidents(String region, Space space) {
        return new Incidents(new Probe(world.operator(region), world::await, (_, _) -> {}), space, "a", null);
    }
}
