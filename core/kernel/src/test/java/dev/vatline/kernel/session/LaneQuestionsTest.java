package dev.vatline.kernel.session;

import static dev.vatline.kernel.rig.Wording.value;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.turn.NameUse;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Event;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Here a host answers a request for a lane with its argument, so a test decides when each answer comes. */
class LaneQuestionsTest {
    private static final Surroundings LANES = new Surroundings() {
        @Override
        public List<NameUse> namesIn(Value request) {
            String text = new String(request.bytes(), UTF_8);
            return text.startsWith("lane ") ? List.of(new NameUse("ledger", false, text)) : List.of();
        }
    };

    private final Script script = new Script(Settings.DEFAULT, 2, Versions.V7, LANES);
    private final long ledger = script.vat("ledger", 1);
    private final Act.MakePromise late = script.client.makePromise();

    LaneQuestionsTest() {
        script.on("lane", play -> play.returns(play.argument(0)));
        script.on("keep", play -> play.act(new Act.Save(play.self(), play.delivery.message())));
        script.on("late", play -> play.returns(play.delivery.state().references()[0]));
        script.client.ask(ledger, "keep", late.promise());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterProcessHearsOfALaneOnlyOnceAnEarlierOnesCalledPromiseHasSettled(boolean isReleased) {
        Caller first = script.caller(0, "teller", true);
        long promise = askSlowly(first);
        first.tell(promise, "book");
        if (isReleased) {
            first.send(new Act.Release(promise, 1));
        }
        script.settle();
        Caller second = script.caller(0, "teller", true);
        long same = ask(second, "ann");
        long other = ask(second, "bob");
        script.settle();
        assertThat(second.isTold(same)).isFalse();
        assertThat(second.isTold(other)).isTrue();

        script.client.resolve(late, ledger);
        script.settle();

        assertThat(second.events(Event.Told.class))
                .filteredOn(told -> told.promise() == same)
                .hasSize(1);
        assertThat(script.seen).containsExactly("book");
        script.finish();
    }

    @Test
    void anEarlierProcessThatMadeNoCallHoldsNothingUp() {
        askSlowly(script.caller(0, "teller", true));
        script.settle();
        Caller second = script.caller(0, "teller", true);
        long same = ask(second, "ann");
        script.settle();

        assertThat(second.isTold(same)).isTrue();
        script.finish();
    }

    private long askSlowly(Caller caller) {
        long answer = caller.call(script.find(caller, "ledger"), value("late"));
        return caller.call(Names.host(0), value("lane ann", answer));
    }

    private long ask(Caller caller, String lane) {
        return caller.call(Names.host(0), value("lane " + lane, script.find(caller, "ledger")));
    }
}
