package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Decide.Action;
import dev.vatline.node.admin.Administration;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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

    @ParameterizedTest
    @ValueSource(strings = {"parked", "failures", "vats", "show"})
    void aVatThatDodgesTwoReadingsIsStillListed(String command) {
        prepareToDodge(command);
        Probe probe = dodgedProbe(command, 2);

        assertThat(count(command, probe)).isEqualTo(command.equals("failures") ? LINES.size() : 1);
        assertThat(moves).isEqualTo(2);
        assertThat(probe.silentKernels()).isEmpty();
    }

    @Test
    void aListThatAVatDodgesEveryTimeSaysThatItIsIncomplete() {
        prepareToDodge("parked");
        Probe probe = dodgedProbe("parked", Integer.MAX_VALUE);

        assertThat(count("parked", probe)).isZero();
        assertThat(probe.silentKernels()).isNotEmpty();
    }

    private void prepareToDodge(String command) {
        if (command.equals("parked")) {
            client.create("a", Stumbler.class, Blueprint.of(Clumsy.class).onKernel(0))
                    .stumble();
        } else {
            failToWrite();
        }
        world.run(Duration.ofSeconds(5));
    }

    /** The vat leaves its kernel just before that is read, and after all the others have been. */
    private Probe dodgedProbe(String command, int dodges) {
        Space listed = switch (command) {
            case "parked" -> Space.PARKED_TURNS;
            case "failures" -> Space.FAILURES;
            default -> Space.VATS;
        };
        AdminClient operator = world.operator("east");
        Map<AdminRequest.Examine, CompletableFuture<AdminReply>> reading = new LinkedHashMap<>();
        Administration dodged = (request, patience) -> moves < dodges
                        && request instanceof AdminRequest.Examine examine
                        && examine.query().ranges().stream().anyMatch(range -> range.space() == listed)
                ? reading.computeIfAbsent(examine, _ -> new CompletableFuture<>())
                : operator.ask(request, patience);
        Probe.Waiter waiter = reply -> {
            for (boolean isHome : reading.isEmpty() ? List.<Boolean>of() : List.of(false, true)) {
                int home = moves % 2 == 0 ? 0 : 3;
                if (isHome) {
                    client.await(client.frontDesk().move(Move.to("a", 3 - home, Move.Authority.FORCED)));
                    world.run(Duration.ofSeconds(2));
                    moves++;
                }
                reading.forEach((request, answer) -> {
                    if ((request.kernel() == home) == isHome) {
                        answer.complete(world.await(operator.ask(request)));
                    }
                });
            }
            reading.clear();
            return world.await(reply);
        };
        return new Probe(dodged, waiter, (_, _) -> {});
    }

    private static long count(String command, Probe probe) {
        return switch (command) {
            case "parked" ->
                new Incidents(probe, Space.PARKED_TURNS, "a", null).list(10).total();
            case "failures" ->
                new Incidents(probe, Space.FAILURES, "a", null).list(10).total();
            case "vats" ->
                VatSizes.list(probe, "a", VatSizes.Order.NAME, 10, VatSizes.Counting.NONE).vats().stream()
                        .filter(vat -> !vat.isClient())
                        .count();
            default ->
                VatContents.of(probe, "a", new VatContents.Selection(10, Names.NONE, Names.NONE))
                        .objects()
                        .items()
                        .size();
        };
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
