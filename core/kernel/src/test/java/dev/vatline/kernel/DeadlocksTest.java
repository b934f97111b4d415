package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Deadlocks;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A search breaks the promises that wait for themselves, and none that anything could still settle. */
class DeadlocksTest {
    private final Script script = new Script();
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);

    DeadlocksTest() {
        script.on("resolve", play -> play.act(new Act.Resolve(play.argument(0), new Outcome.Reference(play.self()))));
        script.on("await", play -> play.await(play.argument(0), value("resolve", play.argument(1))));
        script.on("return", play -> play.returns(play.argument(0)));
    }

    @Test
    void promisesThatWaitForEachOtherThroughStepsFail() {
        script.on("knot", play -> {
            Act.MakePromise one = play.makePromise();
            Act.MakePromise other = play.makePromise();
            play.await(one.promise(), value("resolve", other.resolver()));
            play.await(other.promise(), value("resolve", one.resolver()));
            play.returns(one.promise());
        });

        assertBreaks(client.call(ann, value("knot")));
    }

    @Test
    void onePromiseOfARingOfVatsBreaksAndTheStepsDecideAllTheOthers() {
        Act.MakePromise bystander = client.makePromise();
        Act.MakePromise one = client.makePromise();
        Act.MakePromise other = client.makePromise();
        client.tell(ann, "await", one.promise(), bystander.resolver());
        client.tell(ann, "await", one.promise(), other.resolver());
        client.tell(bob, "await", other.promise(), one.resolver());
        assertThat(search()).as("while the client has the resolvers too").isZero();
        Stream.of(bystander, one, other).forEach(made -> client.send(new Act.Release(made.resolver(), 1)));

        assertThat(search()).isOne();

        assertThat(errorOf(client.await(one.promise()))).isEqualTo("Cycle");
        assertThat(List.of(client.await(other.promise()), client.await(bystander.promise())))
                .containsOnly(new Outcome.Reference(ann));
        script.finish();
    }

    /** Neither result has a place. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRingCanPassThroughAResultThatIsOnlyAwaited(boolean isQueued) {
        script.on("knot", play -> {
            Act.MakePromise own = play.makePromise();
            long result = play.call(isQueued ? own.promise() : play.argument(0), value("return", own.promise()));
            play.await(result, value("resolve", own.resolver()));
            play.returns(own.promise());
        });

        assertBreaks(client.call(ann, value("knot", bob)));
    }

    @Test
    void aPromiseBreaksIfItsResolverIsInACallBehindIt() {
        Act.MakePromise own = client.makePromise();
        client.tell(client.call(own.promise(), value("first")), "resolve", own.resolver());
        client.send(new Act.Release(own.resolver(), 1));

        assertBreaks(own.promise());
    }

    @Test
    void twoLongRunsOfTailCallsThatReturnEachOthersResultsFail() {
        script.on(
                "go",
                play -> play.returns(
                        play.number() == 0
                                ? play.argument(1)
                                : play.call(
                                        play.argument(0),
                                        value("go " + (play.number() - 1), play.self(), play.argument(1)))));
        Act.MakePromise loop = client.makePromise();
        long one = client.call(ann, value("go 300", bob, loop.promise()));
        client.resolve(loop, client.call(ann, value("go 300", bob, one)));
        script.rig.clock.runFor(60_000);

        assertBreaks(one);
    }

    @ParameterizedTest
    @CsvSource({"1,0", "2,0", "3,1"})
    void aJoinIsStuckOnlyIfItsOtherPromisesAreTooFew(int needed, int broken) {
        script.on("knot", play -> {
            Act.MakePromise own = play.makePromise();
            await(play, own, Act.Await.NEVER, needed, own.promise(), play.argument(0), play.argument(0));
        });
        client.tell(ann, "knot", client.makePromise().promise());

        assertThat(search()).isEqualTo(broken);
    }

    @ParameterizedTest
    @ValueSource(strings = {"timeout", "field", "message"})
    void nothingBreaksWhileItsResolverCanStillBeUsed(String way) {
        script.on("knot", play -> {
            Act.MakePromise own = play.makePromise();
            await(
                    play,
                    own,
                    way.equals("timeout") ? play.delivery.timeMillis() + 60_000 : Act.Await.NEVER,
                    1,
                    own.promise());
            if (way.equals("field")) {
                play.act(new Act.Save(play.self(), value("", own.resolver())));
            } else if (way.equals("message")) {
                play.tell(play.argument(0), "resolve", own.resolver());
            }
        });
        script.rig.network.freeze(1, 2, 60_000);
        client.tell(ann, "knot", bob);

        assertThat(search()).isZero();
    }

    @Test
    void nothingBreaksWhileItsResolutionIsOnItsWay() {
        Act.MakePromise own = client.makePromise();
        client.ask(ann, "await", own.promise(), own.resolver());
        script.settle();
        script.rig.network.freeze(1, 0, 60_000);
        client.tell(ann, "resolve", own.resolver());
        client.send(new Act.Release(own.resolver(), 1));

        assertThat(search()).isZero();
        assertThat(client.await(own.promise())).isEqualTo(new Outcome.Reference(ann));
    }

    private static void await(Play play, Act.MakePromise decided, long deadline, int needed, long... promises) {
        long id = play.delivery.fresh(Names.Kind.RECORD);
        play.act(new Act.Await(id, play.self(), value("resolve", decided.resolver()), promises, needed, deadline));
    }

    private void assertBreaks(long promise) {
        assertThat(search()).isOne();
        assertThat(errorOf(client.await(promise))).isEqualTo("Cycle");
        script.finish();
    }

    private int search() {
        script.rig.clock.runFor(5000);
        return Deadlocks.breakAll(script.rig);
    }
}
