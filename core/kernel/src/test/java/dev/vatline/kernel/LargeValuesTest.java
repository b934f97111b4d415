package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.value;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.base.Part;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Line;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.PartPackets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values of many parts, on kernels that commit after every step. */
class LargeValuesTest {
    private static final int PART_BYTES = 4 << 10;
    private static final int PARTS = 12;

    /** A client, and a vat in each of two kernels that saves the first word of each message. */
    private static final class Scene {
        final Script script = new Script(Settings.DEFAULT.withChunkBytes(PART_BYTES));
        final Caller client = script.client;
        final long ann = script.vat("ann", 0);
        final long bob = script.vat("bob", 1);
        int largeTurns;

        Scene() {
            script.on("relay", play -> {
                largeTurns++;
                note(play, "relay", large("relay"));
                play.act(new Act.Send(play.argument(0), large("take"), Names.NONE));
                play.tell(play.argument(0), "after");
                play.returns(new Outcome.Data(large("result")));
            });
            script.on("take", play -> note(play, "take", large("take")));
            script.on("after", play -> note(play, "after", value("after")));
            script.on("notes", play -> play.returns(new Outcome.Data(play.delivery.state())));
            script.settle();
            script.rig.machines.forEach(Machine::crawl);
        }

        /** Has bob send ann a large value and answer with another. */
        long relay() {
            long result = client.call(bob, large("relay").withReferences(new long[] {ann}));
            client.tell(bob, "after");
            return result;
        }

        void checkRanOnceInOrder(long result) {
            assertThat(client.await(result)).isEqualTo(new Outcome.Data(large("result")));
            script.settle();
            assertThat(client.ask(bob, "notes")).isEqualTo(new Outcome.Data(value("state relay after")));
            assertThat(client.ask(ann, "notes")).isEqualTo(new Outcome.Data(value("state take after")));
            script.finish();
        }

        void runUntilHeld() {
            script.rig.clock.runUntil("the large turn ran", () -> largeTurns > 0);
        }

        private static void note(Play play, String word, Value expected) {
            assertThat(play.delivery.message().bytes()).isEqualTo(expected.bytes());
            String notes = new String(play.delivery.state().bytes(), UTF_8);
            play.act(new Act.Save(play.self(), value(notes + " " + word)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aCrashAfterAnyCommitLosesAndRepeatsNothing(int kernel) {
        Scene calm = new Scene();
        long commitsBefore = calm.script.rig.machines.get(kernel).commits();
        calm.client.await(calm.relay());
        long commits = calm.script.rig.machines.get(kernel).commits() - commitsBefore;
        int forgottenTurns = 0;

        for (long commit = 1; commit <= commits; commit++) {
            Scene scene = new Scene();
            Machine machine = scene.script.rig.machines.get(kernel);
            long result = scene.relay();
            long last = commitsBefore + commit;
            scene.script.rig.clock.runUntil("the commit came", () -> machine.commits() >= last);
            machine.crash(10);
            scene.checkRanOnceInOrder(result);
            forgottenTurns += scene.largeTurns - 1;
        }

        assertThat(forgottenTurns).isGreaterThanOrEqualTo(kernel == 1 ? 2 * PARTS : 0);
    }

    @Test
    void aLargeTurnIsManySmallCommitsAndABystanderRunsBetweenThem() {
        Scene scene = new Scene();
        long bystander = scene.script.vat("bystander", 1);
        List<Integer> partsWritten = new ArrayList<>();
        Machine machine = scene.script.rig.machines.get(1);
        scene.script.on("make", play -> {
            scene.largeTurns++;
            play.returns(new Outcome.Data(large("result")));
        });
        scene.script.on("look", play -> {
            partsWritten.add(count(machine.rows, Space.BLOB_PARTS));
            if (partsWritten.size() < 2 * PARTS) {
                play.tell(play.self(), "look");
            }
        });
        long result = scene.client.call(scene.bob, value("make"));
        scene.client.tell(bystander, "look");

        List<Long> commitBytes = new ArrayList<>();
        for (scene.runUntilHeld(); !scene.client.isTold(result); ) {
            long commits = machine.commits();
            long bytes = machine.rows.writtenBytes();
            scene.script.rig.clock.runUntil(
                    "a commit came", () -> machine.commits() > commits || scene.client.isTold(result));
            commitBytes.add(machine.rows.writtenBytes() - bytes);
        }

        assertThat(commitBytes).allMatch(bytes -> bytes < 2 * PART_BYTES);
        assertThat(commitBytes.stream().mapToLong(bytes -> bytes).sum())
                .as("the value is written once")
                .isLessThan(2L * PARTS * PART_BYTES);
        assertThat(partsWritten).contains(PARTS / 3, PARTS / 2);
        scene.script.finish();
    }

    @Test
    void aHeldTurnOfAVatThatMovesRunsAgainAtItsTarget() {
        int forgottenTurns = 0;
        for (int millis = 0; millis < 240; millis += 12) {
            Scene scene = new Scene();
            long arrival = scene.script.move(scene.bob, 1, 2);
            scene.script.rig.clock.runFor(millis);
            long result = scene.relay();
            scene.client.await(arrival);
            scene.client.await(result);
            scene.client.await(scene.script.move(scene.bob, 2, 1));
            scene.checkRanOnceInOrder(result);
            forgottenTurns += scene.largeTurns - 1;
        }

        assertThat(forgottenTurns).isPositive();
    }

    @Test
    void aHeldTurnOfAVatThatEndsHasNoEffect() {
        Scene scene = new Scene();
        scene.script.on("make", play -> {
            play.tell(play.argument(0), "sent");
            play.returns(new Outcome.Data(large("result")));
        });

        long result = scene.client.call(scene.bob, value("make", scene.ann));
        scene.script.end("bob");

        assertThat(errorOf(scene.client.await(result))).isEqualTo("VatEnded");
        scene.script.finish();
        assertThat(scene.script.seen).isEmpty();
    }

    @Test
    void partsThatDoNotFitAreRefusedAndAClientThatLeavesHalfWayLeavesNothing() {
        MemoryRows rows = new MemoryRows();
        Settings settings = Settings.DEFAULT.with(Caps.DEFAULT.forHeap(64 << 20, 1));
        Kernel kernel = Kernel.open(0, rows, _ -> null, settings);
        kernel.setTime(1, 1);
        kernel.clientConnected(1, Line.PRINCIPAL);
        byte[] full = new byte[Limits.PART_BYTES];
        BiConsumer<Integer, byte[]> send =
                (wholeBytes, bytes) -> kernel.receiveFromClient(1, PartPackets.encode(new Part(wholeBytes, bytes)));

        assertThatThrownBy(() -> send.accept(1 << 20, new byte[1])).hasMessageContaining("first part has fewer");
        assertThatThrownBy(() -> send.accept(5 << 20, full)).hasMessageContaining("over the limit of 4194304");
        send.accept(1 << 20, full);
        assertThatThrownBy(() -> send.accept(2 << 20, full)).hasMessageContaining("does not fit");
        List<FromClient> attach = List.of(new FromClient.Attach("s".repeat(1 << 20), false, 1, false, 0));
        assertThatThrownBy(() -> kernel.receiveFromClient(
                        1, FromClient.encode(attach, Limits.PART_BYTES).getLast()))
                .hasMessageContaining("has not come");
        kernel.seal();
        assertThat(count(rows, Space.BLOB_PARTS)).isOne();

        kernel.clientDisconnected(1);
        kernel.seal();
        assertThat(List.of(Space.BLOB_PARTS, Space.BLOB_DRAFTS, Space.BLOB_COUNTS))
                .allMatch(space -> count(rows, space) == 0);
    }

    private static int count(MemoryRows stored, Space space) {
        int[] rows = {0};
        space.forEach(stored, (_, _) -> rows[0]++);
        return rows[0];
    }

    /** A word, and then random bytes. */
    private static Value large(String word) {
        byte[] bytes = new byte[PARTS * PART_BYTES - 1];
        new SplittableRandom(word.hashCode()).nextBytes(bytes);
        System.arraycopy("%-24s".formatted(word).getBytes(UTF_8), 0, bytes, 0, 24);
        return new Value(bytes, new long[0]);
    }
}
