package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.FromClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A turn or a request that breaks a rule gets a clear error, and none of it takes effect. */
class RulesTest {
    private static final Fingerprint ANY = new Fingerprint(0, 0, true);
    private static final Value MESSAGE = value("hello");

    private final Script script = new Script();
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 1);

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aVatCanUseOnlyWhatIsInItsCList() {
        assertIllegal(play -> play.tell(bob, "hello"));
        assertIllegal(play -> play.tell(play.self(), "hello", bob));
        assertIllegal(play -> play.act(new Act.Save(play.self(), value("", bob))));
        assertIllegal(play -> play.act(new Act.Put(play.self(), new byte[1], value("", bob))));
        assertIllegal(play -> play.await(bob, MESSAGE));
        assertIllegal(play -> play.await(play.self(), value("", bob)));
        assertIllegal(play -> play.act(new Act.Resolve(play.makePromise().resolver(), new Outcome.Reference(bob))));
        assertIllegal(play -> play.act(new Act.Resolve(Names.of(1, 99, Names.Kind.RESOLVER), Outcome.Data.NOTHING)));
        assertIllegal(play -> play.act(new Act.Resolve(play.self(), Outcome.Data.NOTHING)));
        assertIllegal(play -> play.act(new Act.Renew(bob)));
        assertIllegal(play -> play.act(new Act.AwaitRoom(bob, play.delivery.fresh(Names.Kind.PROMISE))));
        assertIllegal(play -> play.act(new Act.AwaitCut(play.delivery.fresh(Names.Kind.RECORD), ann, MESSAGE, bob)));
        assertIllegal(
                play -> play.act(new Act.AwaitCut(play.delivery.fresh(Names.Kind.RECORD), ann, value("", bob), ann)));
        assertIllegal(play -> play.returns(bob));
    }

    @Test
    void aVatCannotUseWhatItHasLetGoWhileItsEntryLingers() {
        long far = script.vat("far", 2);
        script.on("use", play -> play.tell(play.argument(0), "used"));
        script.rig.network.freeze(1, 2, 5000);
        client.ask(ann, "use", far);

        assertIllegal(play -> play.tell(far, "hello"));
    }

    @Test
    void aVatMakesOnlyFreshNamesOfTheRightKindAndEachOnce() {
        assertIllegal(play -> play.act(new Act.MakeObject(bob)));
        assertIllegal(play -> play.act(new Act.Await(Names.systemVat(1), ann, MESSAGE, new long[0], 1, 0)));
        assertIllegal(play -> play.act(new Act.AwaitCut(Names.systemVat(1), ann, MESSAGE, ann)));
        assertIllegal(play -> play.act(new Act.MakeObject(play.makeObject())));
        assertIllegal(play -> play.act(new Act.MakeObject(play.makeObject() + 4)));
        assertIllegal(play -> play.act(new Act.MakeObject(play.delivery.fresh(Names.Kind.OBJECT) + (1L << 48))));
        assertIllegal(play -> play.act(new Act.MakeObject(play.delivery.fresh(Names.Kind.PROMISE))));
        assertIllegal(play -> play.act(new Act.Send(play.self(), MESSAGE, play.delivery.fresh(Names.Kind.OBJECT))));
    }

    @Test
    void aTurnTouchesOneObjectAndHasNoSpecialPowers() {
        assertIllegal(play -> play.act(new Act.Save(bob, MESSAGE)));
        assertIllegal(play -> play.act(new Act.Put(bob, new byte[1], null)));
        assertIllegal(play ->
                play.act(new Act.Await(play.delivery.fresh(Names.Kind.RECORD), bob, MESSAGE, new long[0], 1, 0)));
        assertIllegal(play -> play.act(new Act.AwaitCut(play.delivery.fresh(Names.Kind.RECORD), bob, MESSAGE, ann)));
        assertIllegal(play -> play.act(new Act.EndVat(play.self())));
        assertIllegal(play -> play.act(new Act.MakeVat(play.delivery.fresh(Names.Kind.OBJECT), "x", "", new byte[0])));
        assertIllegal(play -> play.act(new Act.Keep(play.self())));
    }

    @Test
    void eachLimitAdmitsItsSizeAndNoMore() {
        script.on("key", play -> play.act(new Act.Put(play.self(), new byte[play.number()], MESSAGE)));
        script.on("value", play -> play.act(new Act.Save(play.self(), padded("", play.number()))));
        script.on("acts", play -> IntStream.range(0, play.number()).forEach(_ -> play.act(new Act.Cancel(0))));
        new TreeMap<>(Map.of("key ", Limits.KEY_BYTES, "value ", Limits.VALUE_BYTES, "acts ", Limits.TURN_ACTS))
                .forEach((word, limit) -> {
                    assertThat(client.ask(ann, word + limit)).isEqualTo(Outcome.Data.NOTHING);
                    assertThat(errorOf(client.ask(ann, word + (limit + 1)))).isEqualTo("TooLarge");
                });
        Value large = padded("", Limits.VALUE_BYTES);
        script.on("turn", play -> IntStream.range(0, 4).forEach(_ -> play.act(new Act.Save(play.self(), large))));
        assertThat(errorOf(client.ask(ann, "turn"))).isEqualTo("TooLarge");
        Act longKey = new Act.Put(ann, new byte[Limits.KEY_BYTES], null);
        script.on("keys", play -> IntStream.range(0, 13_000).forEach(_ -> play.act(longKey)));
        assertThat(errorOf(client.ask(ann, "keys"))).isEqualTo("TooLarge");
    }

    @Test
    void aClientCanUseOnlyWhatItKeepsAndNamesFromItsLeases() {
        Caller other = script.caller(0, "other", false);
        long own = other.export();
        long bobForOther = script.find(other, "bob");
        Stream.of(
                        new Act.Send(ann, MESSAGE, Names.NONE),
                        new Act.Keep(ann),
                        new Act.Send(own, value("hello", Names.host(0)), Names.NONE),
                        new Act.MakeObject(own),
                        new Act.MakeObject(client.line.fresh(Names.Kind.OBJECT)),
                        new Act.MakeObject(Names.of(0, 1L << 40, Names.Kind.OBJECT)),
                        new Act.Answer(Names.of(0, 20, Names.Kind.RECORD), Outcome.Data.NOTHING),
                        new Act.Publish("label", bobForOther))
                .forEach(act -> assertThat(errorOf(other.refusal(null, new Act.Send(bob, MESSAGE, Names.NONE), act)))
                        .as(act.toString())
                        .isEqualTo("IllegalAct"));
        assertThat(errorOf(other.refusal(null, new Act.Publish("x".repeat(Limits.KEY_BYTES + 1), own))))
                .isEqualTo("TooLarge");
        assertThat(other.refusal(null, new Act.Release(bob, 1))).isNull();
        assertThat(other.refusal(null, new Act.Send(bob, MESSAGE, Names.NONE))).isNotNull();
        script.settle();
        assertThat(script.seen).isEmpty();
    }

    @Test
    void aClientCannotAnswerWithWhatItDoesNotHold() {
        Caller other = script.caller(0, "other", false);
        other.tell(other.export(), "hello");
        script.settle();
        long call = other.events(Event.Deliver.class).getFirst().call();
        assertThat(other.refusal(null, new Act.Answer(call, new Outcome.Reference(bob)))
                        .message())
                .startsWith(Names.show(bob));
        assertThat(other.refusal(null, new Act.Answer(call, Outcome.Data.NOTHING)))
                .isNull();
    }

    @Test
    void aHostEndsOnlyTheVatsOfItsOwnKernel() {
        script.on("kill", play -> play.act(new Act.EndVat(play.argument(0))));
        assertThat(errorOf(client.ask(Names.host(2), "kill", bob))).isEqualTo("IllegalAct");
    }

    @Test
    void aHostsVatsKeepToTheLimitsAndEndOnlyThroughAReference() {
        long[] unlisted = new long[1];
        script.on("make", play -> {
            unlisted[0] = play.makeObject();
            play.act(new Act.Save(play.self(), value("", unlisted[0])));
        });
        script.on("guess", play -> play.act(new Act.EndVat(unlisted[0])));
        script.on(
                "large",
                play -> play.act(new Act.MakeVat(
                        play.delivery.fresh(Names.Kind.OBJECT), "x", "", new byte[Limits.VALUE_BYTES + 1])));
        client.ask(ann, "make");

        assertThat(errorOf(client.ask(Names.host(1), "guess"))).isEqualTo("IllegalAct");
        assertThat(errorOf(client.ask(Names.host(1), "large"))).isEqualTo("TooLarge");
    }

    @Test
    void anIdempotentRequestMustMakeItsResultAndKeepNothingElse() {
        long result = client.line.fresh(Names.Kind.PROMISE);
        assertThat(client.refusal(new FromClient.Once("key", result, ANY), new Act.Send(ann, MESSAGE, result)))
                .isNotNull();
        assertThat(client.refusal(new FromClient.Once("key", ann, ANY), new Act.Keep(ann)))
                .isNotNull();
        long earlier = client.makePromise().promise();
        assertThat(client.refusal(
                        new FromClient.Once("key", earlier, ANY),
                        new Act.Send(ann, MESSAGE, Names.NONE),
                        new Act.Keep(earlier)))
                .isNotNull();
        long next = client.line.fresh(Names.Kind.PROMISE);
        FromClient.Once tooLong = new FromClient.Once("k".repeat(Limits.KEY_BYTES + 1), next, ANY);
        assertThat(errorOf(client.refusal(tooLong, new Act.Send(ann, MESSAGE, next), new Act.Keep(next))))
                .isEqualTo("TooLarge");
        script.settle();
        assertThat(script.seen).isEmpty();
    }

    @Test
    void anotherRequestUnderAUsedKeyIsRefusedAsNotRun() {
        assertThat(once("plain", 1, ann)).isNull();
        assertThat(once("plain", 2, bob).certainty()).isEqualTo(Outcome.Certainty.NOT_RUN);
    }

    private Outcome.Failure once(String key, long hash, long argument) {
        long result = client.line.fresh(Names.Kind.PROMISE);
        return client.refusal(
                new FromClient.Once(key, result, new Fingerprint(hash, 0, true)),
                new Act.Send(ann, value("hello", argument), result),
                new Act.Keep(result));
    }

    @Test
    void onlyAClientsCallOnAHostCarriesItsGrant() {
        List<Boolean> granted = new ArrayList<>();
        script.on("look", play -> granted.add(play.delivery.grant() != null));
        script.on("relay", play -> play.returns(play.call(Names.host(2), value("look"))));
        client.ask(Names.host(2), "look");
        client.ask(ann, "look");
        client.ask(ann, "relay");
        assertThat(granted).containsExactly(true, false, false);
    }

    private void assertIllegal(Consumer<Play> misdeed) {
        script.on("try", play -> {
            play.tell(play.self(), "trace");
            misdeed.accept(play);
        });
        Outcome.Failure failure = (Outcome.Failure) client.ask(ann, "try");
        assertThat(failure.type()).isEqualTo("IllegalAct");
        assertThat(failure.certainty()).isEqualTo(Outcome.Certainty.THREW);
        assertThat(script.seen).isEmpty();
    }
}
