package dev.vatline.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Network;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Registry;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.rig.Wording;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What random runs with moves cannot show: sizes, delays, and what is left. Each vat goes home before it is ended. */
class MovingVatsTest {
    private static final int ROW_BYTES = 1000;
    private static final int ROWS_PER_TURN = 1000;

    private final Script script = new Script();
    private final Caller client = script.client;

    @Test
    void aThousandMovesLeaveNothingBehindAndCostNoExtraHop() {
        long ann = script.vat("ann", 1);
        script.on("make", play -> {
            Value last = play.delivery.row(key(0));
            if (last != null) {
                play.tell(last.references()[0], "older " + play.number());
            }
            play.act(new Act.Put(play.self(), key(0), Wording.value("", play.makeObject())));
        });
        client.ask(ann, "make 0");
        long directMillis = millisToAsk(ann);
        script.settle();
        List<String> rowsBefore = rows();

        int home = 1;
        for (int move = 1; move <= 1002; move++) {
            client.tell(ann, "make " + move);
            assertMoves(ann, home, (home + 1) % 3);
            home = (home + 1) % 3;
        }
        client.ask(ann, "make 1003");
        script.settle();

        assertThat(script.seen.stream().filter(text -> text.startsWith("older")))
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 1003)
                        .mapToObj(n -> "older " + n)
                        .toList());
        assertThat(millisToAsk(ann)).isEqualTo(directMillis);
        script.settle();
        List<String> more = rows();
        rowsBefore.forEach(more::remove);
        assertThat(more)
                .as("one row for the vat, and one for its first object")
                .containsExactly("1 WHEREABOUTS", "1 DEPARTED_OBJECTS");
        script.finish();
    }

    @Test
    void anIdleHolderLearnsTheNewHomeWithoutAsking() {
        long ann = script.vat("ann", 1);
        long directMillis = millisToAsk(ann);
        Caller mover = script.caller(2, "mover", false);
        mover.await(mover.call(Names.host(1), Registry.move(script.find(mover, "ann"), 2)));
        script.settle();

        assertThat(millisToAsk(ann)).isEqualTo(directMillis);
        assertMoves(ann, 2, 1);
        script.finish();
    }

    @Test
    void aHolderWhoseKernelHasForgottenThatTakesOneDetour() {
        long ann = script.vat("ann", 1);
        long directMillis = millisToAsk(ann);
        Caller mover = script.caller(2, "mover", false);
        long root = script.find(mover, "ann");
        mover.await(mover.call(Names.host(1), Registry.move(root, 2)));
        script.settle();
        script.rig.machines.get(0).crash(0);
        script.settle();

        assertThat(millisToAsk(ann)).isEqualTo(directMillis + Network.DELAY_MILLIS);
        script.settle();
        assertThat(millisToAsk(ann)).isEqualTo(directMillis);
        assertMoves(ann, 2, 1);
        script.finish();
    }

    @Test
    void aLargeVatIsCopiedWhileItRunsAndWrites() {
        long ann = filled(20);
        long directMillis = millisToAsk(ann);
        long moved = script.move(ann, 1, 2);
        List<Long> delays = new ArrayList<>();
        int writes = 0;
        while (!client.isTold(moved)) {
            long startMillis = script.rig.clock.steadyMillis();
            client.ask(ann, "write " + writes++);
            delays.add(script.rig.clock.steadyMillis() - startMillis - directMillis);
        }

        assertThat(delays).hasSizeGreaterThan(5).allMatch(delay -> delay <= 2 * Network.DELAY_MILLIS);
        assertThat(client.ask(ann, "count")).isEqualTo(counted(20 * ROWS_PER_TURN, writes));
        script.settle();
        assertThat(rows()).as("the host keeps one, for the name").containsOnlyOnce("1 OBJECT_ROWS");
        assertMoves(ann, 2, 1);
        script.finish();
    }

    /** More would fill the disk that its neighbours commit to. */
    @Test
    void aLargeVatIsCopiedByOnePageInTwoMilliseconds() {
        long ann = filled(3);
        long moved = script.move(ann, 1, 2);
        script.rig.clock.runUntil("some rows were copied", () -> copiedBytes() > 0);
        long before = copiedBytes();

        script.rig.clock.runFor(20);

        long pageBytes = Settings.DEFAULT.chunkBytes() / 4;
        assertThat(copiedBytes() - before).isBetween(5 * pageBytes, 12 * pageBytes);
        client.await(moved);
        client.send(new Act.Release(moved, 1));
        assertMoves(ann, 2, 1);
        script.finish();
    }

    private long copiedBytes() {
        return script.kernel(1).moves().stream()
                .mapToLong(move -> move.copiedBytes())
                .sum();
    }

    @Test
    void aMoveWhoseTargetFallsSilentIsGivenUpAndTheVatNeverStops() {
        long ann = filled(20);
        long directMillis = millisToAsk(ann);
        script.settle();
        List<String> rowsBefore = rows();
        long moved = script.move(ann, 1, 2);
        script.rig.clock.runUntil(
                "some rows were copied",
                () -> script.kernel(2).moves().stream().anyMatch(move -> move.copiedBytes() > 1 << 20));
        script.rig.network.freeze(2, 1, 90_000);
        script.rig.clock.runFor(30_000);

        assertThat(millisToAsk(ann)).isEqualTo(directMillis);
        assertThat(client.await(moved))
                .isInstanceOfSatisfying(
                        Outcome.Failure.class,
                        failure -> assertThat(failure.message()).endsWith("kernel 2 does not answer"));
        client.send(new Act.Release(moved, 1));
        script.rig.clock.runFor(60_000);
        script.settle();
        assertThat(rows()).containsExactlyInAnyOrderElementsOf(rowsBefore);
        assertThat(client.ask(ann, "count")).isEqualTo(counted(20 * ROWS_PER_TURN, 0));
        script.finish();
    }

    @Test
    void aMoveDoesNotWaitForASenderThatIsCutOff() {
        long ann = script.vat("ann", 0);
        Caller far = script.caller(2, "far", false);
        long held = script.find(far, "ann");
        script.rig.network.freeze(2, 0, 20_000);
        far.tell(held, "first");
        long startMillis = script.rig.clock.steadyMillis();
        assertMoves(ann, 0, 1);
        client.ask(ann, "meanwhile");

        assertThat(script.rig.clock.steadyMillis() - startMillis).isLessThan(1000);
        far.ask(held, "second");
        assertThat(script.seen).containsExactly("meanwhile", "first", "second");
        assertMoves(ann, 1, 0);
        script.finish();
    }

    /** Only the entry that Ann has let go says that her second deposit must follow her first. */
    @Test
    void aVatCannotOvertakeWhatItSentFromItsLastKernel() {
        long ann = script.vat("ann", 1);
        long account = script.vat("account", 0);
        script.on("pay", play -> play.tell(play.argument(0), "deposit " + play.number()));
        Caller payer = script.caller(2, "payer", false);
        long payersAnn = script.find(payer, "ann");
        long payersAccount = script.find(payer, "account");
        script.settle();
        script.rig.network.freeze(1, 0, 5000);
        payer.ask(payersAnn, "pay 1", payersAccount);
        payer.await(payer.call(Names.host(1), Registry.move(payersAnn, 2)));
        payer.ask(payersAnn, "pay 2", payersAccount);
        script.rig.clock.runFor(6000);
        client.ask(account, "done");

        assertThat(script.seen).containsExactly("deposit 1", "deposit 2", "done");
        assertMoves(ann, 2, 1);
        script.finish();
    }

    @Test
    void aParkedTurnWhatWaitsBehindItAndATimerGoAlong() {
        long ann = script.vat("ann", 1);
        script.on("timer", play -> {
            long id = play.delivery.fresh(Names.Kind.RECORD);
            long deadlineMillis = play.delivery.timeMillis() + 5000;
            play.act(new Act.Await(id, play.makeObject(), Wording.value("rang"), new long[0], 1, deadlineMillis));
        });
        script.on("broken", Play::parks);
        client.tell(ann, "timer");
        long parked = client.call(ann, Wording.value("broken"));
        client.tell(ann, "behind");
        script.settle();
        assertMoves(ann, 1, 2);
        script.rig.clock.runFor(5000);

        assertThat(script.seen).containsExactly("rang");
        assertThat(script.kernel(1).parkedTurns()).isEmpty();
        ParkedTurn turn = script.kernel(2).parkedTurns().getFirst();
        assertThat(turn.waiting()).isEqualTo(1);
        script.on("broken", _ -> script.seen.add("mended"));
        script.rig.machines.get(2).use(kernel -> kernel.retry(turn.id()));
        assertThat(client.await(parked)).isEqualTo(Outcome.Data.NOTHING);
        script.settle();
        assertThat(script.seen).containsExactly("rang", "mended", "behind");
        assertMoves(ann, 2, 1);
        script.finish();
    }

    @Test
    void aVatThatIsMovingCanBeNeitherMovedNorEnded() {
        long ann = script.vat("ann", 1);
        long moved = script.move(ann, 1, 2);
        long again = script.move(ann, 1, 0);
        long ended = client.call(Names.host(1), Registry.demolish(ann));

        assertThat(List.of(client.await(again), client.await(ended)))
                .allMatch(outcome -> outcome instanceof Outcome.Failure failure
                        && failure.message().endsWith("is in another kernel, or is moving"));
        assertThat(client.await(moved)).isEqualTo(Outcome.Data.NOTHING);
        assertMoves(ann, 2, 1);
        script.finish();
    }

    /** A vat in kernel 1 with some thousands of rows. {@code write n} marks one, and {@code count} counts them and the marks. */
    private long filled(int thousands) {
        long ann = script.vat("ann", 1);
        int rows = thousands * ROWS_PER_TURN;
        script.on(
                "fill",
                play -> IntStream.range(0, ROWS_PER_TURN)
                        .forEach(row -> put(play, play.number() * ROWS_PER_TURN + row, ROW_BYTES)));
        script.on("write", play -> put(play, play.number() * 7919 % rows, 1));
        script.on("count", play -> {
            List<Value> found = IntStream.range(0, rows)
                    .mapToObj(row -> play.delivery.row(key(row)))
                    .toList();
            long marks = found.stream().filter(row -> row.bytes().length == 1).count();
            play.returns(counted(found.size(), marks));
        });
        IntStream.range(0, thousands).forEach(part -> client.ask(ann, "fill " + part));
        return ann;
    }

    private static void put(Play play, int row, int sizeBytes) {
        play.act(new Act.Put(play.self(), key(row), new Value(new byte[sizeBytes], new long[0])));
    }

    private static Outcome counted(long rows, long marks) {
        return new Outcome.Data(Wording.value(rows + " rows, " + marks + " marks"));
    }

    private static byte[] key(int row) {
        return Integer.toString(row).getBytes(UTF_8);
    }

    private void assertMoves(long root, int from, int to) {
        long moved = script.move(root, from, to);
        assertThat(client.await(moved)).isEqualTo(Outcome.Data.NOTHING);
        client.send(new Act.Release(moved, 1));
    }

    private long millisToAsk(long object) {
        long startMillis = script.rig.clock.steadyMillis();
        long result = client.call(object, Wording.value("ping"));
        client.await(result);
        client.send(new Act.Release(result, 1));
        return script.rig.clock.steadyMillis() - startMillis;
    }

    /** A kernel and a space for each row, but for those of links and of what the test's client holds. */
    private List<String> rows() {
        List<Space> skipped = List.of(Space.LINKS, Space.ARRIVALS, Space.ENTRY_COUNTS, Space.EVENTS);
        List<String> rows = new ArrayList<>();
        for (Machine machine : script.rig.machines) {
            for (Space space : Space.values()) {
                if (!skipped.contains(space) && !(machine.id == 0 && space == Space.ENTRIES)) {
                    space.forEach(machine.rows, (_, _) -> rows.add(machine.id + " " + space));
                }
            }
        }
        return rows;
    }
}
