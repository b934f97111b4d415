package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.numbered;
import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pacing and cuts, with caps of a few messages. Each message counts as 1,000 bytes. */
class CapsTest {
    private static final int MESSAGE_BYTES = 872;
    private static final Caps CAPS = new Caps(10_000, 50_000, 1_000_000, 10_000, 100);

    private final Script script = new Script(Settings.DEFAULT.with(CAPS));
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long sink = script.vat("sink", 2);
    private final Act.MakePromise later = client.makePromise();

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void aSourceIsSlowedToTheSlowestRateWhileItsVatGoesOn() {
        script.on("flood", play -> {
            play.act(new Act.Send(play.argument(0), padded("m " + play.number(), MESSAGE_BYTES), Names.NONE));
            if (play.number() < 44) {
                play.await(play.self(), value("flood " + (play.number() + 1), play.argument(0)));
            }
        });
        script.on("make", play -> play.returns(play.makeObject()));
        long bystander = client.ask(ann, "make").references()[0];
        client.tell(ann, "flood 0", later.promise());
        script.rig.clock.runFor(1000);
        Backlog backlog = script.kernel(1).backlogs(1).getFirst();
        assertThat(backlog).isEqualTo(new Backlog("ann", 0, backlog.undeliveredBytes(), true, false));
        client.tell(bystander, "unhindered");
        script.rig.clock.runFor(40);
        assertThat(script.seen).containsExactly("unhindered");
        script.rig.clock.runFor(960);
        assertThat(script.kernel(1).backlogs(1).getFirst().undeliveredBytes() - backlog.undeliveredBytes())
                .isBetween(9000L, 11_000L);

        script.seen.clear();
        client.resolve(later, sink);
        script.settle();
        assertThat(script.seen).isEqualTo(numbered("m", 45));
    }

    @Test
    void aSourceTakesItsCountAndItsWaitForRoomAlongWhenItMoves() {
        script.on("flood", play -> {
            play.act(new Act.Save(play.self(), value("", play.argument(0))));
            numbered("m", 30)
                    .forEach(text -> play.act(new Act.Send(play.argument(0), padded(text, MESSAGE_BYTES), Names.NONE)));
            long room = play.delivery.fresh(Names.Kind.PROMISE);
            play.act(new Act.AwaitRoom(play.argument(0), room));
            play.await(room, value("room"));
        });
        client.ask(ann, "flood", later.promise());
        client.await(script.move(ann, 1, 2));
        client.ask(ann, "flood", later.promise());
        client.await(script.move(ann, 2, 1));

        assertThat(script.kernel(1).backlogs(1)).containsExactly(new Backlog("ann", 0, 51_000, true, true));
        assertThat(script.seen).isEmpty();
        client.resolve(later, sink);
        script.settle();
        assertThat(script.seen).hasSize(51 + 2).endsWith("room", "room");
    }

    @Test
    void aCutRefusesLaterSendsUntilTheReferenceIsRenewedAndLosesNoSavedOne() {
        script.on("flood", play -> {
            play.act(new Act.Save(play.self(), value("", play.argument(0))));
            play.act(new Act.AwaitCut(
                    play.delivery.fresh(Names.Kind.RECORD), play.self(), value("cut"), play.argument(0)));
            numbered("m", 60)
                    .forEach(text -> play.act(new Act.Send(play.argument(0), padded(text, MESSAGE_BYTES), Names.NONE)));
            long room = play.delivery.fresh(Names.Kind.PROMISE);
            play.act(new Act.AwaitRoom(play.argument(0), room));
            play.await(room, value("room"));
        });
        script.on("again", play -> play.returns(play.call(play.delivery.state().references()[0], value("late"))));
        script.on("pass", play -> play.returns(play.delivery.state().references()[0]));
        script.on("renew", play -> play.act(new Act.Renew(play.delivery.state().references()[0])));
        client.tell(ann, "flood", later.promise());
        script.rig.clock.runFor(10_000);
        assertThat(script.seen).containsExactly("cut");
        assertThat(script.kernel(1).backlogs(1).getFirst().isCut()).isTrue();
        assertThat(script.kernel(1).failures().stream()
                        .mapToLong(Unobserved::times)
                        .sum())
                .isEqualTo(9);

        script.seen.clear();
        client.resolve(later, sink);
        script.settle();
        assertThat(script.seen)
                .startsWith(numbered("m", 51).toArray(String[]::new))
                .endsWith("room")
                .hasSize(52);
        assertThat(errorOf(client.ask(ann, "again"))).isEqualTo("ConnectionCut");
        assertThat(errorOf(client.ask(ann, "pass"))).isEqualTo("ConnectionCut");
        client.tell(ann, "renew");
        assertThat(client.ask(ann, "again")).isEqualTo(Outcome.Data.NOTHING);
    }

    @ParameterizedTest
    @ValueSource(strings = {"field", "row"})
    void aReferenceThatAnObjectSavesToItselfStaysBrokenUntilItIsRenewed(String where) {
        long object = refuseASendToItself(where);
        assertThat(errorOf(client.ask(object, "again"))).isEqualTo("ConnectionCut");
        client.await(script.move(ann, 1, 2));
        script.settle();
        assertThat(errorOf(client.ask(object, "again"))).isEqualTo("ConnectionCut");
        assertThat(script.seen).doesNotContain("late");

        client.await(script.move(ann, 2, 1));
        client.tell(object, "renew");
        script.settle();
        assertThat(client.ask(object, "again")).isEqualTo(Outcome.Data.NOTHING);
    }

    @Test
    void anObjectThatLetsGoOfItselfIsWholeAgain() {
        long object = refuseASendToItself("field");
        client.ask(object, "forget");
        client.ask(object, "field");
        assertThat(client.ask(object, "again")).isEqualTo(Outcome.Data.NOTHING);
    }

    /** A turn's own fields are saved before its rows, its steps and the objects that it made. */
    @ParameterizedTest
    @ValueSource(strings = {"row", "step", "child"})
    void aCutReferenceStaysBrokenIfOneTurnMovesItOutOfItsField(String where) {
        long object = refuseASendToItself("field");
        script.on("shift", play -> {
            play.act(new Act.Save(play.self(), value("")));
            switch (where) {
                case "row" -> play.act(new Act.Put(play.self(), new byte[] {1}, value("", play.self())));
                case "step" -> play.await(play.argument(0), value("woken", play.self()));
                default -> {
                    long child = play.makeObject();
                    play.act(new Act.Save(child, value("", play.self())));
                    play.returns(child);
                }
            }
        });
        client.ask(object, "shift", later.promise());
        script.settle();
        assertThat(errorOf(client.ask(object, "again"))).isEqualTo("ConnectionCut");
        assertThat(script.seen).doesNotContain("late");

        client.ask(object, "renew");
        assertThat(client.ask(object, "again")).isEqualTo(Outcome.Data.NOTHING);
        client.resolve(later, sink);
    }

    @Test
    void aCutReferenceIsPassedOnAsBrokenByTheTurnThatLetsGoOfIt() {
        long object = refuseASendToItself("field");
        script.on("give", play -> {
            play.act(new Act.Save(play.self(), value("")));
            play.returns(play.self());
        });
        assertThat(errorOf(client.ask(object, "give"))).isEqualTo("ConnectionCut");
        assertThat(client.ask(object, "again")).isEqualTo(Outcome.Data.NOTHING);
    }

    @Test
    void anObjectThatNeverSavedItselfIsWhole() {
        assertThat(client.ask(refuseASendToItself("forget"), "again")).isEqualTo(Outcome.Data.NOTHING);
    }

    @Test
    void anObjectWhoseRowsMentionOnlyOthersIsWhole() {
        long object = refuseASendToItself("forget", made -> putOtherRows(made, 12_000));
        assertThat(client.ask(object, "again")).isEqualTo(Outcome.Data.NOTHING);
    }

    private void putOtherRows(long object, int count) {
        script.on("others", play -> {
            for (int i = 0; i < count; i++) {
                byte[] key = {0, (byte) (i >> 8), (byte) i};
                play.act(new Act.Put(play.self(), key, i == 0 ? value("", play.argument(0)) : value("")));
            }
        });
        client.ask(object, "others", sink);
    }

    private long refuseASendToItself(String first) {
        return refuseASendToItself(first, _ -> {});
    }

    /** Returns the object, once the cut is over. */
    private long refuseASendToItself(String first, LongConsumer beforeCut) {
        script.on("make", play -> play.returns(play.makeObject()));
        script.on("field", play -> play.act(new Act.Save(play.self(), value("", play.self()))));
        script.on("row", play -> play.act(new Act.Put(play.self(), new byte[] {1}, value("", play.self()))));
        script.on("forget", play -> play.act(new Act.Save(play.self(), value(""))));
        script.on("again", play -> play.returns(play.call(play.self(), value("late"))));
        script.on("renew", play -> play.act(new Act.Renew(play.self())));
        script.on("flood", play -> {
            Act.MakePromise made = play.makePromise();
            numbered("m", 60)
                    .forEach(text -> play.act(new Act.Send(made.promise(), padded(text, MESSAGE_BYTES), Names.NONE)));
            play.act(new Act.Save(play.self(), value("", made.resolver())));
        });
        script.on(
                "release",
                play -> play.act(
                        new Act.Resolve(play.delivery.state().references()[0], new Outcome.Reference(play.self()))));
        long object = client.ask(ann, "make").references()[0];
        client.ask(object, first);
        beforeCut.accept(object);
        client.ask(ann, "flood");
        assertThat(errorOf(client.ask(object, "again"))).isEqualTo("ConnectionCut");
        client.tell(ann, "release");
        script.rig.clock.runFor(60_000);
        assertThat(script.kernel(1).backlogs(1)).isEmpty();
        return object;
    }

    @Test
    void aHolderThatFearsACutIsToldOfItAndItsPromiseBreaksTheValueToo() {
        script.on("fear", play -> {
            play.act(new Act.Save(play.self(), play.delivery.message()));
            play.act(new Act.AwaitCut(
                    play.delivery.fresh(Names.Kind.RECORD), play.self(), value("cut"), play.argument(0)));
        });
        script.on(
                "flood",
                play -> numbered("m", 60)
                        .forEach(text ->
                                play.act(new Act.Send(play.argument(0), padded(text, MESSAGE_BYTES), Names.NONE))));
        script.on("direct", play -> play.returns(play.call(play.argument(0), value("late"))));
        client.tell(ann, "fear", later.promise());
        script.settle();
        assertThat(script.seen).isEmpty();
        client.tell(ann, "flood", later.promise());
        script.rig.clock.runFor(10_000);
        assertThat(script.seen).containsExactly("cut");
        client.resolve(later, sink);
        script.settle();
        assertThat(errorOf(client.ask(ann, "direct", sink))).isEqualTo("ConnectionCut");
    }

    /** The promise's home is kernel 0, but its calls now go to kernel 2. The cut comes before the waits. */
    @Test
    void waitsOnASettledPromiseConcernTheConnectionToItsValue() {
        script.on("flood", play -> {
            numbered("m", 60)
                    .forEach(text -> play.act(new Act.Send(play.argument(0), padded(text, MESSAGE_BYTES), Names.NONE)));
            long room = play.delivery.fresh(Names.Kind.PROMISE);
            play.act(new Act.AwaitRoom(play.argument(1), room));
            play.await(room, value("room"));
        });
        script.on(
                "fear",
                play -> play.act(new Act.AwaitCut(
                        play.delivery.fresh(Names.Kind.RECORD), play.self(), value("cut"), play.argument(0))));
        script.on("make", play -> play.returns(play.makeObject()));
        client.resolve(later, client.ask(sink, "make").references()[0]);
        script.settle();
        script.rig.network.freeze(1, 2, 11_000);
        client.tell(ann, "flood", sink, later.promise());
        client.tell(ann, "fear", later.promise());
        script.rig.clock.runFor(10_000);
        assertThat(script.seen).containsExactly("cut");

        script.rig.clock.runFor(5000);
        assertThat(script.seen).endsWith("room");
    }

    @Test
    void aLinkThatIsFullCutsEveryConnectionOnItUntilItClears() {
        script.on("large", play -> play.act(new Act.Send(play.argument(0), padded("m", 1_100_000), Names.NONE)));
        script.on("small", play -> play.returns(play.call(play.argument(0), value("hello"))));
        long bystander = script.vat("bystander", 1);
        script.rig.network.freeze(1, 2, 5000);
        client.tell(ann, "large", sink);
        script.rig.clock.runFor(100);
        assertThat(((Outcome.Failure) client.ask(bystander, "small", sink)).message())
                .contains("bystander", "link's backlog");
        script.rig.clock.runFor(10_000);
        assertThat(client.ask(bystander, "small", sink)).isEqualTo(Outcome.Data.NOTHING);
    }

    @Test
    void aClientIsToldToWaitAndThenCutWithItsSavedSendsIntact() {
        Caller flooder = script.caller(0, "flooder", false);
        script.on("promise", play -> {
            Act.MakePromise made = play.makePromise();
            play.act(new Act.Save(play.self(), value("", made.resolver())));
            play.returns(made.promise());
        });
        script.on(
                "open",
                play -> play.act(
                        new Act.Resolve(play.delivery.state().references()[0], new Outcome.Reference(play.self()))));
        long target = flooder.call(script.find(flooder, "ann"), value("promise"));
        script.settle();
        List<String> calls = numbered("m", 60);
        calls.subList(0, 30)
                .forEach(text -> flooder.send(new Act.Send(target, padded(text, MESSAGE_BYTES), Names.NONE)));
        script.rig.clock.runFor(1000);
        assertThat(flooder.line.allowedBytes()).isZero();
        script.rig.clock.runFor(1100);
        assertThat(flooder.line.allowedBytes())
                .as("a tenth of a second at the slowest pace")
                .isEqualTo(1000);

        calls.subList(30, 60)
                .forEach(text -> flooder.send(new Act.Send(target, padded(text, MESSAGE_BYTES), Names.NONE)));
        script.settle();
        assertThat(flooder.line.ending()).startsWith("CUT: ").contains("50000");
        client.tell(ann, "open");
        script.settle();
        assertThat(script.seen).isEqualTo(calls.subList(0, 51));
    }

    @Test
    void aClientThatPilesUpReferencesIsCut() {
        Caller hoarder = script.caller(0, "hoarder", false);
        for (int i = 0; i < 300; i++) {
            hoarder.send(new Act.Release(hoarder.export(), 1));
        }
        IntStream.rangeClosed(0, 100).forEach(_ -> hoarder.export());
        script.settle();
        assertThat(hoarder.line.ending()).isNull();
        hoarder.export();
        script.settle();
        assertThat(hoarder.line.ending()).startsWith("CUT: ");
    }
}
