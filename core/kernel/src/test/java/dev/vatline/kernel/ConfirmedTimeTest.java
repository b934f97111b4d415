package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.rig.Wording;
import dev.vatline.wire.Act;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConfirmedTimeTest {
    private long questions;
    private long answered;

    private final Script script =
            new Script(Settings.DEFAULT.with(new Caps(300_000, Long.MAX_VALUE, Long.MAX_VALUE, 5_000, 1000)));
    private final long ann = script.vat("ann", 1);
    private int looks;

    ConfirmedTimeTest() {
        TimeWitness witness = new TimeWitness() {
            @Override
            public long ask() {
                return ++questions;
            }

            @Override
            public long answered() {
                return answered;
            }
        };
        script.kernel(1).heed(new Pressure() {
            @Override
            public TimeWitness timeWitness() {
                return witness;
            }
        });
        script.on("look", play -> {
            play.delivery.readTime();
            looks++;
        });
    }

    @Test
    void oneAnswerCoversABacklogThoughAPacedObjectsAlarmRingsMeanwhile() {
        int calls = 1_500;
        script.on("child", play -> play.returns(play.makeObject()));
        script.on(
                "flood",
                play -> IntStream.range(0, 100)
                        .forEach(_ ->
                                play.act(new Act.Send(play.argument(0), Wording.padded("held ", 10_000), Names.NONE))));
        long flooder = script.client.ask(ann, "child").references()[0];
        script.client.ask(flooder, "flood", script.client.makePromise().promise());
        script.rig.machines.get(1).crawl();
        IntStream.range(0, calls).forEach(_ -> script.client.tell(ann, "look"));

        // The first question comes before the whole backlog has.
        for (int answer = 0; answer < 2; answer++) {
            script.rig.clock.runFor(500);
            answered = questions;
            script.rig.machines.get(1).use(_ -> {});
        }
        script.rig.clock.runFor(3_000);

        assertThat(looks).isEqualTo(calls);
    }

    @Test
    void anAnswerDoesNotCoverMailThatComesAfterTheVatHasRested() {

        for (int call = 1; call <= 5; call++) {
            script.client.tell(ann, "look");
            script.client.tell(ann, "look");
            script.rig.clock.runFor(200);
            assertThat(questions).isEqualTo(call);
            answered = questions;
            script.rig.machines.get(1).use(_ -> {});
            script.rig.clock.runFor(200);
        }
    }
}
