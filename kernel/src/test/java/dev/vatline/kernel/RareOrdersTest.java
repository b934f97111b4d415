package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.numbered;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.turn.Act;
import dev.vatline.kernel.turn.Names;
import dev.vatline.kernel.turn.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Meetings of events that random runs reach too seldom to rely on. */
class RareOrdersTest {
    private final Script script = new Script();
    private final Caller client = script.client;
    private final long bob = script.vat("bob", 1);
    private final long cy = script.vat("cy", 2);

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aSettledPromiseLingersUntilItsDirectCallsHavePassed() {
        script.on("use", play -> play.tell(play.argument(0), "m " + play.number()));
        script.on("pass", play -> play.tell(play.argument(0), "use 1", play.argument(1)));
        script.rig.network.freeze(2, 1, 500);
        script.rig.network.freeze(1, 2, 3000);
        Act.MakePromise made = client.makePromise();
        client.tell(cy, "pass", bob, made.promise());
        script.rig.clock.runFor(50);
        client.resolve(made, cy);
        client.await(made.promise());
        client.tell(bob, "use 0", made.promise());
        script.settle();
        assertThat(script.seen).isEqualTo(numbered("m", 2));
    }

    @Test
    void aCycleThatNobodyWatchesIsStillBroken() {
        script.on("knot", play -> {
            Act.MakePromise made = play.makePromise();
            play.act(new Act.Resolve(made.resolver(), new Outcome.Reference(made.promise())));
        });
        script.on("lend", play -> {
            Act.MakePromise made = play.makePromise();
            play.tell(play.argument(0), "tie", made.resolver(), made.promise());
        });
        script.on("tie", play -> play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(play.argument(1)))));
        client.tell(bob, "knot");
        client.tell(bob, "lend", cy);
        script.settle();
        assertThat(script.rig.total(Census::promiseEntries)).isZero();
    }

    @Test
    void aValueThatContainsItsOwnPromiseComesToRest() {
        script.on("nest", play -> {
            Act.MakePromise made = play.makePromise();
            play.act(new Act.Resolve(made.resolver(), new Outcome.Data(value("list", made.promise()))));
            play.tell(play.self(), "inside", made.promise());
        });
        client.tell(bob, "nest");
        script.settle();
        assertThat(script.seen).containsExactly("inside");
        Census census = script.kernel(1).census();
        assertThat(census.promiseEntries() + census.settledPromises()).isZero();
    }

    @Test
    void aWatchIsWithdrawnAlongThePathThatItTook() {
        script.on("defer", play -> {
            Act.MakePromise made = play.makePromise();
            play.act(new Act.Save(play.self(), value("", made.resolver())));
            play.returns(made.promise());
        });
        script.on(
                "finish",
                play -> play.act(new Act.Resolve(play.delivery.state().references()[0], Outcome.Data.NOTHING)));
        long result = client.call(cy, value("defer"));
        script.settle();
        numbered("ignore", 100).forEach(text -> client.tell(bob, text, result));
        client.send(new Act.Release(result, 1));
        script.settle();
        long before = script.rig.network.bytes();
        client.tell(cy, "finish");
        script.settle();
        assertThat(script.rig.network.bytes() - before)
                .as("no answers for holders that have gone")
                .isLessThan(200);
    }

    @Test
    void aClientsPromiseThatItResolvesAtOnceIsOneReferenceWithItsValue() {
        Act.MakePromise made =
                new Act.MakePromise(client.line.fresh(Names.Kind.PROMISE), client.line.fresh(Names.Kind.RESOLVER));
        client.send(made, new Act.Keep(made.promise()), new Act.Resolve(made.resolver(), new Outcome.Reference(cy)));
        List<String> calls = numbered("m", 4);
        IntStream.range(0, 4).forEach(i -> client.tell(i % 2 == 0 ? made.promise() : cy, calls.get(i)));
        script.settle();
        assertThat(script.seen).isEqualTo(calls);
    }

    @Test
    void aResolverCannotBeCalled() {
        assertThat(errorOf(client.ask(client.makePromise().resolver(), "hello")))
                .isEqualTo("NotCallable");
    }
}
