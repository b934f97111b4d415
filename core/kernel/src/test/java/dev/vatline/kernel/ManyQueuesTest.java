package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.vat.MoveOut;
import dev.vatline.wire.Act;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vat moves while a bug has parked a timer of each of its many objects. */
class ManyQueuesTest {
    private static final int OBJECTS = 3000;

    private final Script script = new Script(Settings.DEFAULT.withChunkBytes(4 << 10));
    private final long ann = script.vat("ann", 1);
    private final Machine source = script.rig.machines.get(1);
    private final List<Integer> fired = new ArrayList<>();
    private long bytes;
    private long mostBytes;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSourceSendsTheirQueuesAPageAtATime(boolean crashes) {
        script.on(
                "set",
                play -> IntStream.range(0, OBJECTS).forEach(number -> {
                    long id = play.delivery.fresh(Names.Kind.RECORD);
                    play.act(new Act.Await(id, play.makeObject(), value("ring " + number), new long[0], 1, 1));
                }));
        script.on("ring", Play::parks);
        script.client.ask(ann, "set");
        script.settle();
        source.crawl();
        bytes = source.rows.writtenBytes();
        long moved = script.move(ann, 1, 2);
        if (crashes) {
            script.rig.clock.runUntil("the first heads had gone", () -> noteBytes() && isSendingHeads());
            long commits = source.commits();
            script.rig.clock.runUntil("some were saved", () -> noteBytes() && source.commits() > commits + 2);
            assertThat(isSendingHeads()).isTrue();
            source.crash(10);
        }
        script.rig.clock.runUntil("it had moved", () -> noteBytes() && script.client.isTold(moved));
        script.settle();
        script.on("ring", play -> fired.add(play.number()));
        script.rig.machines.get(2).use(kernel -> kernel.parkedTurns().forEach(turn -> kernel.retry(turn.id())));
        script.settle();

        assertThat(mostBytes).isLessThan(10 * OBJECTS);
        assertThat(fired.stream().sorted().toList())
                .isEqualTo(IntStream.range(0, OBJECTS).boxed().toList());
        script.client.await(script.move(ann, 2, 1));
        script.finish();
    }

    private boolean noteBytes() {
        mostBytes = Math.max(mostBytes, source.rows.writtenBytes() - bytes);
        bytes = source.rows.writtenBytes();
        return true;
    }

    private boolean isSendingHeads() {
        List<MoveOut> moves = new ArrayList<>();
        Space.LEAVING_VATS.forEach(source.rows, (_, in) -> moves.add(MoveOut.read(in)));
        return moves.stream().anyMatch(move -> move.isSendingHeads);
    }
}
