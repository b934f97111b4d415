package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A vat's timers keep their order, however long one of its turns is held for a large value. Each part takes a millisecond. */
class HeldTimersTest {
    private static final int PART_BYTES = 1 << 10;
    private static final int PARTS = 400;
    private static final long[] NONE = {};

    /** What happens while a turn is held. */
    enum Mishap {
        NOTHING,
        CRASH,
        MOVE
    }

    private final Script script = new Script(Settings.DEFAULT.withChunkBytes(PART_BYTES));
    private final long ann = script.vat("ann", 0);
    private final long bob = script.vat("bob", 1);
    private final Machine machine = script.rig.machines.get(1);

    /** What ann has been told, and so has taken effect. */
    private final List<Integer> fired = new ArrayList<>();

    private int largeTurns;
    private long lastTimer;

    HeldTimersTest() {
        script.on("fired", play -> fired.add(play.number()));
        script.on("ring", play -> play.tell(play.argument(0), "fired " + play.number()));
        script.settle();
        machine.crawl();
    }

    @ParameterizedTest
    @EnumSource
    void aTimerWhoseTurnIsHeldStaysAheadOfALaterOne(Mishap mishap) {
        script.on("set", play -> {
            schedule(play, play.makeObject(), 100, value("large 1", play.argument(0)));
            schedule(play, play.makeObject(), 100, value("ring 2", play.argument(0)));
        });
        script.on("large", play -> {
            play.tell(play.argument(0), "fired " + play.number());
            saveLarge(play);
        });

        script.client.tell(bob, "set", ann);
        playOut(mishap);

        assertThat(fired).containsExactly(1, 2);
        assertThat(largeTurns).isEqualTo(mishap == Mishap.NOTHING ? 1 : 2);
    }

    @ParameterizedTest
    @EnumSource
    void aTimerThatAHeldTurnSetsFiresBeforeALaterOneThatComesDueMeanwhile(Mishap mishap) {
        List<Long> deadlines = new ArrayList<>(List.of(0L, 0L));
        script.on("set", play -> deadlines.set(0, schedule(play, play.self(), 20, value("ring 0", play.argument(0)))));
        script.on("large", play -> {
            deadlines.set(1, schedule(play, play.self(), 1, value("ring 1", play.argument(0))));
            saveLarge(play);
        });

        script.client.tell(bob, "set", ann);
        script.client.tell(bob, "large", ann);
        playOut(mishap);

        assertThat(fired.stream().map(deadlines::get)).hasSize(2).isSorted();
    }

    @Test
    void aHeldTurnCanCancelATimerThatComesDueMeanwhile() {
        script.on("set", play -> schedule(play, play.self(), 20, value("ring 0", play.argument(0))));
        script.on("large", play -> {
            play.act(new Act.Cancel(lastTimer));
            schedule(play, play.self(), 1, value("ring 1", play.argument(0)));
            saveLarge(play);
        });

        script.client.tell(bob, "set", ann);
        script.client.tell(bob, "large", ann);
        playOut(Mishap.NOTHING);

        assertThat(fired).containsExactly(1);
    }

    private void playOut(Mishap mishap) {
        script.rig.clock.runUntil("the large turn ran", () -> largeTurns > 0);
        script.rig.clock.runFor(30);
        switch (mishap) {
            case NOTHING -> {}
            case CRASH -> machine.crash(10);
            case MOVE -> {
                script.client.await(script.move(bob, 1, 2));
                script.settle();
                script.client.await(script.move(bob, 2, 1));
            }
        }
        script.rig.clock.runFor(2 * PARTS);
        script.finish();
    }

    private void saveLarge(Play play) {
        largeTurns++;
        play.act(new Act.Save(play.self(), new Value(new byte[PARTS * PART_BYTES], NONE)));
    }

    /** Returns its deadline. */
    private long schedule(Play play, long object, long afterMillis, Value message) {
        long deadlineMillis = play.delivery.timeMillis() + afterMillis;
        lastTimer = play.delivery.fresh(Names.Kind.RECORD);
        play.act(new Act.Await(lastTimer, object, message, NONE, 1, deadlineMillis));
        return deadlineMillis;
    }
}
