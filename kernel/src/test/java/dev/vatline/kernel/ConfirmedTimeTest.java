package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Script;
import org.junit.jupiter.api.Test;

class ConfirmedTimeTest {
    private long questions;
    private long answered;

    @Test
    void anAnswerDoesNotCoverMailThatComesAfterTheVatHasRested() {
        Script script = new Script();
        long ann = script.vat("ann", 1);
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
        script.on("look", play -> play.delivery.readTime());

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
