package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The rows of each reference that a turn saves or sends stay in memory until its batch ends. */
class TurnReferencesTest {
    private static final Caps CAPS = Caps.DEFAULT.forHeap(16 << 20, 1);
    private static final int MOST = 7_000;
    private static final int TOO_MANY = 7_500;

    private final Script script = new Script(Settings.DEFAULT.with(CAPS));
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);

    TurnReferencesTest() {
        script.on("make", play -> {
            LongStream made = LongStream.range(0, play.number()).map(_ -> play.makeObject());
            long[] all = LongStream.concat(Arrays.stream(play.delivery.state().references()), made)
                    .toArray();
            play.act(new Act.Save(play.self(), value("", all)));
        });
        script.on("put", play -> play.act(new Act.Put(play.self(), new byte[1], value("", first(play)))));
        script.on("send", play -> play.tell(play.argument(0), "take", first(play)));
        script.on("return", play -> play.returns(new Outcome.Data(value("", first(play)))));
        client.ask(ann, "make " + TOO_MANY);
    }

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aTurnThatWouldFillTheHeapWithThemIsRefused() {
        assertThat(errorOf(client.ask(ann, "put " + TOO_MANY))).isEqualTo("TooLarge");
        assertThat(errorOf(client.ask(ann, "send " + TOO_MANY / 2, bob))).isEqualTo("TooLarge");
        assertThat(errorOf(client.ask(ann, "return " + TOO_MANY / 2))).isEqualTo("TooLarge");
        script.settle();
        assertThat(script.seen).isEmpty();
    }

    @Test
    void aTurnJustUnderTheLimitOfReferencesIsNotRefused() {
        assertThat(client.ask(ann, "put " + MOST)).isInstanceOf(Outcome.Data.class);
        client.ask(ann, "send " + MOST / 2, bob);
        script.settle();
        assertThat(script.seen).containsExactly("take");
    }

    @Test
    void referencesThatAreRepeatedNewOrInTheFieldsAlreadyDoNotCount() {
        script.on("broadcast", play -> {
            for (int i = 0; i < 10; i++) {
                play.tell(play.argument(0), "take", first(play));
            }
        });

        assertThat(client.ask(ann, "make " + TOO_MANY)).isInstanceOf(Outcome.Data.class);
        client.ask(ann, "broadcast " + MOST / 4, bob);
        script.settle();
        assertThat(script.seen).hasSize(10);
    }

    @Test
    void theLimitFollowsTheNodesHeapAndNotAKernelsShare() {
        assertThat(Caps.DEFAULT.forHeap(16 << 20, 4).turnReferences())
                .isEqualTo(CAPS.turnReferences())
                .isBetween((long) MOST, (long) TOO_MANY);
    }

    private static long[] first(Play play) {
        return Arrays.copyOf(play.delivery.state().references(), play.number());
    }
}
