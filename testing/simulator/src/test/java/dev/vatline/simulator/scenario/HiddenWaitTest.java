package dev.vatline.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Work takes the delays along its path, to the nanosecond. Any hidden round trip would show. */
class HiddenWaitTest extends Scenario {
    @Test
    void case12_makingAnObjectAndUsingItTakesOneRoundTrip() {
        a.does(turn -> {
            turn.note("sent");
            Ref made = turn.get("B").ask(atB -> atB.newObject("x"));
            Ref used = turn.get("B").ask(atB -> atB.argument(0), made);
            turn.when(used, told -> told.note("answered"));
        });

        assertThat(between("sent", "answered")).isEqualTo(stage.path(a, b, a));
    }

    @Test
    void case12_aChainOfTenCallsTakesElevenOneWayDelays() {
        a.does(turn -> {
            turn.note("sent");
            Ref next = turn.get("B");
            for (int hop = 1; hop <= 10; hop++) {
                String answer = hop % 2 == 1 ? "C" : "B";
                next = next.ask(callee -> callee.get(answer));
            }
            turn.when(next, told -> told.note("answered"));
        });

        assertThat(between("sent", "answered")).isEqualTo(stage.path(a, b, c, b, c, b, c, b, c, b, c, a));
    }

    @Test
    void case13_aThirdVatHearsOfAResolutionOneHopLater() {
        b.promises("p", a);
        a.passes("p", c);
        c.awaits("p");

        b.does(turn -> {
            turn.note("resolved");
            turn.resolver("p").resolve(turn.get("D").thing());
        });

        assertThat(between("resolved", "p fulfilled")).isEqualTo(stage.path(b, c));
    }

    @Test
    void case14_aPromiseThatWasNeverCalledLeavesNothingToWaitFor() {
        b.promises("p", a, d);
        d.passes("p", a);
        c.makes("x", b);
        stage.freeze(a, b);
        b.resolves("p", "x");
        stage.partition(a, b);

        a.does(turn -> {
            turn.note("sent");
            turn.get("p").value().say("m1");
        });

        assertThat(between("sent", "m1")).isEqualTo(stage.path(a, c));
    }

    @Test
    void case15_aGiverThatIsCutOffFromAnIdleObjectDelaysNobody() {
        c.makes("x", a);
        a.says("x", "long ago");
        stage.partition(a, c);

        a.does(turn -> {
            turn.note("passed");
            turn.get("B").tell(atB -> atB.argument(0).say("m1"), turn.get("x"));
        });

        assertThat(between("passed", "m1")).isEqualTo(stage.path(a, b, c));
    }

    @Test
    void case16_aStreamGoesOnWithoutTheForwarderOnceItsPromiseHasSettled() {
        b.promises("p", a);
        c.makes("x", b);
        List<String> words = messages(20);
        stage.together(() -> words.subList(0, 10).forEach(word -> {
            a.says("p", word);
            stage.waitMillis(15);
            if (word.equals("m3")) {
                b.resolves("p", "x");
            }
        }));
        stage.stop(b);

        for (String word : words.subList(10, 20)) {
            a.does(turn -> {
                turn.note("sent " + word);
                turn.get("p").say(word);
            });
            assertThat(between("sent " + word, word)).isEqualTo(stage.path(a, c));
        }
        assertThat(heardBy("x")).isEqualTo(words);
    }

    private Duration between(String earlier, String later) {
        return stage.diary().between(earlier, later);
    }
}
