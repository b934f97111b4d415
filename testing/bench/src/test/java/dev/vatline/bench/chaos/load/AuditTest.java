package dev.vatline.bench.chaos.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.bench.chaos.program.Sighting;
import dev.vatline.oracle.Oracle;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Step;
import dev.vatline.oracle.Violation;
import dev.vatline.oracle.Violation.Rule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The record is rich enough to convict. A client deposits with Bob, and then has Ann pay him. */
class AuditTest {
    private static final String OWN = "client.0";
    private static final String ANNS = "client.1/deposit";

    @Test
    void theRightOrderPasses() {
        assertThat(judge(OWN, ANNS)).isEmpty();
    }

    @Test
    void aThirdPartyThatOvertakesIsCaught() {
        assertThat(judge(ANNS, OWN)).contains(Rule.ORDER);
    }

    @Test
    void aLostOrRepeatedDepositIsCaught() {
        assertThat(judge(ANNS)).contains(Rule.EXACTLY_ONCE, Rule.RIGHT_RESULT);
        assertThat(judge(OWN, OWN, ANNS)).contains(Rule.EXACTLY_ONCE);
    }

    private static List<Rule> judge(String... seenByBob) {
        Ref ann = Ref.object("ann");
        Ref bob = Ref.object("bob");
        var diary = new Diary("client");
        Ref deposited = diary.send(new Named<>("", bob), String::concat).ref();
        Ref paid = diary.send(new Named<>("", ann), String::concat, bob).ref();
        diary.told(deposited, 1L, null);
        diary.told(paid, 2L, null);
        List<Step> history = new ArrayList<>(diary.steps());
        history.add(step(ann, Sighting.Kind.PAID, "client.1", "bob", 0));
        history.add(step(ann, Sighting.Kind.SETTLED, "client.1", "", 2));
        for (int index = 0; index < seenByBob.length; index++) {
            history.add(step(bob, Sighting.Kind.CREDITED, seenByBob[index], "", index + 1));
        }
        return Oracle.check(history).stream().map(Violation::rule).toList();
    }

    private static Step step(Ref object, Sighting.Kind kind, String message, String other, long cents) {
        return new Step(object.name(), 0, Audit.events(object, new Sighting(kind, 0, message, other, cents)));
    }
}
