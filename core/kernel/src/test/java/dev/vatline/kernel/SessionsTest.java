package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.numbered;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Encoder;
import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Line;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.ToClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionsTest {
    private static final Settings SETTINGS = Settings.DEFAULT;

    private final Script script = new Script();
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aSessionOutlivesItsConnectionByItsTimeAndThenSaysWhatBecameOfEachCall() {
        Caller brief = script.caller(0, "brief", false);
        script.on("keep", play -> play.act(new Act.Save(play.self(), play.delivery.message())));
        script.on("use", play -> play.returns(play.call(play.delivery.state().references()[0], value("hello"))));
        brief.ask(script.find(brief, "ann"), "keep", brief.export());
        long unanswered = client.call(ann, value("use"));
        script.settle();
        assertThat(brief.events(Event.Deliver.class)).hasSize(1);

        brief.line.die();
        script.rig.clock.runFor(SETTINGS.sessionMillis() - 1);
        assertThat(client.isTold(unanswered)).isFalse();
        script.rig.clock.runFor(200);
        assertThat(((Outcome.Failure) client.await(unanswered)).certainty()).isEqualTo(Outcome.Certainty.UNKNOWN);
        assertThat(script.kernel(0).census().sessions()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.9, 3})
    void aSessionThatDiesWithItsLeaderHasOneLifetimeFromWhenTheNextBegins(double lifetimesDown) {
        Caller brief = script.caller(1, "brief", false);
        script.settle();
        long downMillis = (long) (lifetimesDown * SETTINGS.sessionMillis());
        brief.line.die();
        script.rig.machines.get(1).crash(downMillis);

        script.rig.clock.runFor(downMillis + SETTINGS.sessionMillis() - 1);
        assertThat(script.kernel(1).census().sessions()).isEqualTo(1);
        script.rig.clock.runFor(200);
        assertThat(script.kernel(1).census().sessions()).isZero();
    }

    @Test
    void aSuccessorGetsEveryUnansweredCallAgainInOrderAndUnderTheSameId() {
        Caller first = script.caller(0, "worker", true);
        long object = first.export();
        first.send(new Act.Publish("inbox", object));
        script.on("flood", play -> numbered("m", 5000).forEach(text -> play.tell(play.argument(0), text)));
        first.tell(script.find(first, "ann"), "flood", object);
        script.settle();
        List<Event.Deliver> given = first.events(Event.Deliver.class);
        assertThat(given.size()).as("a window of calls").isBetween(1000, 4999);
        first.refusal(null, new Act.Answer(given.getFirst().call(), Outcome.Data.NOTHING));

        Caller second = script.caller(0, "worker", true);
        script.settle();
        assertThat(first.line.ending()).contains("taken the session over");
        assertThat(second.events(Event.Published.class)).containsExactly(new Event.Published("inbox", object));
        assertThat(second.events(Event.Deliver.class)).isEmpty();
        second.send(new Act.Publish("inbox", object));
        script.settle();
        List<Event.Deliver> again = second.events(Event.Deliver.class);
        assertThat(again.subList(0, given.size() - 1).equals(given.subList(1, given.size())))
                .isTrue();
        second.send(again.stream()
                .map(call -> new Act.Answer(call.call(), Outcome.Data.NOTHING))
                .toArray(Act[]::new));
        script.settle();
        assertThat(second.events(Event.Deliver.class)).hasSize(4999);
    }

    /** The first two releases saved none. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailedCallWithNoSavedIdCannotBeRetried(boolean hasId) {
        Caller worker = script.caller(0, "worker", true);
        script.on("use", play -> play.tell(play.argument(0), "hello"));
        worker.tell(script.find(worker, "ann"), "use", worker.export());
        script.settle();
        long call = worker.events(Event.Deliver.class).getFirst().call();
        worker.send(new Act.Answer(call, new Outcome.Failure(Outcome.Certainty.THREW, "Down", "", "client")));
        script.settle();
        MemoryRows saved = script.rig.machines.getFirst().rows;
        MemoryRows rows = saved.copy();
        Space.CONTINUATIONS.forEach(saved, (key, in) -> {
            Continuation kept = Continuation.read(in);
            kept.callId = hasId ? kept.callId : null;
            var out = new Encoder();
            kept.write(out);
            rows.put(Key.toBytes(Space.CONTINUATIONS, key.major(), key.minor()), out.finish());
        });
        long id = script.kernel(0).failures().getFirst().id();

        assertThat(Kernel.open(0, rows, _ -> null, SETTINGS).retry(id)).isEqualTo(hasId);
        script.rig.machines.getFirst().use(kernel -> kernel.dismiss(id));
    }

    @Test
    void aSuccessorDoesNotInheritWhatItsPredecessorKept() {
        Caller first = script.caller(0, "worker", true);
        IntStream.range(0, 200).forEach(_ -> first.export());
        script.settle();
        script.caller(0, "worker", true);
        script.settle();
        assertThat(script.kernel(0).census().objects()).isZero();
    }

    @Test
    void aClientHearsWhenItsObjectIsCollectedUnlessItIsPublished() {
        long object = client.export();
        client.send(new Act.Publish("label", object), new Act.Release(object, 1));
        script.settle();
        assertThat(client.events(Event.Collected.class)).isEmpty();
        client.send(new Act.Publish("label", Names.NONE));
        script.settle();
        assertThat(client.events(Event.Collected.class)).containsExactly(new Event.Collected(object));
    }

    @Test
    void anIdempotencyKeyIsRememberedForItsTimeAfterItsAnswerAndAfterEachRepeat() {
        callOnce();
        for (int repeat = 0; repeat < 3; repeat++) {
            script.rig.clock.runFor(SETTINGS.idempotencyMillis() - 1000);
            callOnce();
        }
        assertThat(script.seen).hasSize(1);
        script.rig.clock.runFor(SETTINGS.idempotencyMillis());
        callOnce();
        assertThat(script.seen).hasSize(2);
        script.rig.clock.runFor(SETTINGS.idempotencyMillis());
        callOnce();
        assertThat(script.seen).hasSize(3);
    }

    @Test
    void aOneWayCallInARequestThatIsRefusedIsListed() {
        Outcome.Failure refusal = client.refusal(
                null,
                new Act.Send(ann, value("pay"), Names.NONE),
                new Act.Keep(Names.of(1, 1 << 20, Names.Kind.OBJECT)));

        List<Unobserved> listed = new ArrayList<>();
        script.rig.machines.get(0).use(kernel -> listed.addAll(kernel.failures()));
        assertThat(listed).extracting(Unobserved::failure).containsExactly(refusal);
        assertThat(script.seen).isEmpty();
    }

    @Test
    void aClientThatStartsOnItsNextLeaseGetsAnother() {
        // A request that is refused uses its names up too.
        for (int left = client.events(Event.Lease.class).getFirst().serials() - 32; left > 0; left -= 50_000) {
            Act[] acts = new Act[Math.min(left, 50_000)];
            Arrays.setAll(acts, _ -> new Act.MakeObject(client.line.fresh(Names.Kind.RECORD)));
            client.send(acts);
        }
        script.settle();
        assertThat(client.events(Event.Lease.class)).hasSize(2);
        Event.Lease second = client.events(Event.Lease.class).getLast();
        assertThat(client.refusal(null, new Act.MakeObject(Names.of(0, second.firstSerial(), Names.Kind.OBJECT))))
                .isNull();
        assertThat(client.events(Event.Lease.class)).hasSize(3);
    }

    @Test
    void aConnectionThatBreaksTheProtocolIsEndedWithTheReason() {
        FromClient.Attach attach = new FromClient.Attach("s", false, 1, false, 0);
        assertThat(ending(new FromClient.Acknowledge(0))).contains("must attach once");
        assertThat(ending(attach, attach)).contains("must attach once");
        assertThat(ending(attach, new FromClient.Request(2, List.of(), null, null)))
                .contains("request 2 came after 0");
        assertThat(ending(new FromClient.Attach("s", false, 1, true, 0))).contains("expired");
        assertThat(ending(new FromClient.Attach("s".repeat(Limits.KEY_BYTES + 1), false, 1, false, 0)))
                .contains("at most");
    }

    /** Format 2 added one to the depth that a client gave, and saved the frame. */
    @Test
    void aFrameWhoseTraceHasOverflowedIsDeliveredAfterARestart() {
        Trace overflowed = new Trace(1, 1, 1, Trace.SAMPLED, Integer.MIN_VALUE);
        script.kernel(0).observe(new Observer() {
            @Override
            public Trace requested(String session, Trace trace) {
                return overflowed;
            }
        });
        script.rig.machines.get(1).crash(2000);
        long result = client.call(ann, value("hello"));
        script.rig.clock.runFor(500);
        script.rig.machines.get(0).crash(100);

        assertThat(client.await(result)).isNotInstanceOf(Outcome.Failure.class);
        assertThat(script.seen).hasSize(1);
    }

    private void callOnce() {
        long result = client.line.fresh(Names.Kind.PROMISE);
        client.refusal(
                new FromClient.Once("key", result, new Fingerprint(0, 0, true)),
                new Act.Send(ann, value("pay"), result),
                new Act.Keep(result));
        assertThat(client.await(result)).isEqualTo(Outcome.Data.NOTHING);
    }

    @Test
    void aDeadProcessWhoseSecondAttachIsLateDoesNotShutOutANewerOne() {
        Kernel kernel = Kernel.open(0, new MemoryRows(), _ -> null, SETTINGS);
        kernel.setTime(0, 0);
        kernel.clientConnected(1, Line.PRINCIPAL);
        kernel.setTime(10_000, 10_000);
        var sentAtZero = new FromClient.Attach("teller", false, 1, false, 0, 0, true);
        kernel.receiveFromClient(1, FromClient.encode(List.of(sentAtZero)));
        var _ = kernel.seal();

        kernel.clientConnected(2, Line.PRINCIPAL);
        var begunAtFive = new FromClient.Attach("teller", false, 2, false, 0, 5000, false);
        kernel.receiveFromClient(2, FromClient.encode(List.of(begunAtFive)));

        assertThat(kernel.seal().stream()
                        .flatMap(output -> output instanceof Output.ForClient sent
                                ? ToClient.decode(sent.packet()).stream()
                                : Stream.empty()))
                .hasAtLeastOneElementOfType(ToClient.Attached.class);
    }

    private static String ending(FromClient... messages) {
        Kernel kernel = Kernel.open(0, new MemoryRows(), _ -> null, SETTINGS);
        kernel.setTime(0, 0);
        kernel.clientConnected(1, Line.PRINCIPAL);
        kernel.receiveFromClient(1, FromClient.encode(List.of(messages)));
        Output.ForClient last = (Output.ForClient) kernel.seal().getLast();
        return ((ToClient.Ended) ToClient.decode(last.packet()).getLast()).reason();
    }
}
