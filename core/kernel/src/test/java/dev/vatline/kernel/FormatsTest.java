package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.vatline.base.CallId;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Frames;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.frame.Context;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Lineage;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Parcel;
import dev.vatline.kernel.frame.Past;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.KeyUse;
import dev.vatline.wire.session.OpenSum;
import dev.vatline.wire.session.ToClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Everything that kernels and clients say, with each field set to a value that no other has. */
class FormatsTest {
    private static final long OBJECT = largest(Names.Kind.OBJECT, 1);
    private static final long RESOLVER = largest(Names.Kind.RESOLVER, 2);
    private static final long PROMISE = largest(Names.Kind.PROMISE, 3);
    private static final long SETTLED = largest(Names.Kind.PROMISE, 4);
    private static final long TICKET = largest(Names.Kind.RECORD, 5);
    private static final long VAT = largest(Names.Kind.RECORD, 6);
    private static final long POSITION = largest(Names.Kind.RECORD, 7);
    private static final long[] VIA = {PROMISE, SETTLED};
    private static final Outcome.Failure FAILURE = new Outcome.Failure(Outcome.Certainty.THREW, "type", "why", "where");
    private static final Trace TRACE = new Trace(-1, 2, 3, 0x81, 5);
    private static final Watcher WATCHER = new Watcher(7, VAT, TICKET, POSITION, true, VIA, true);
    private static final Charge CHARGE = new Charge(Names.maker(VAT), VAT, Charge.SESSION, 8);
    private static final Copy OF_OBJECT =
            new Copy.OfObject(OBJECT, Names.maker(OBJECT), 9, new long[] {POSITION, POSITION - 1});
    private static final Copy OF_PROMISE = new Copy.OfPromise(
            PROMISE,
            Names.MAX_KERNELS - 1,
            POSITION,
            new long[] {POSITION - 1},
            TICKET,
            new Past(VAT, new Call.Tag(TICKET - 4, Long.MAX_VALUE)));
    private static final Copy OF_SETTLED = new Copy.Settled(SETTLED, VIA, new Outcome.Reference(OBJECT));
    private static final Parcel PARCEL =
            new Parcel(value("m", SETTLED, PROMISE), List.of(OF_OBJECT, OF_PROMISE, OF_SETTLED));
    private static final Answer ANSWER = new Answer(new Outcome.Data(PARCEL.value()), PARCEL.copies(), VIA);

    static Stream<Frame> frames() {
        return Stream.of(
                new Call(
                        PROMISE,
                        VIA,
                        new Call.Tag(TICKET, 11),
                        new Lineage(PROMISE, SETTLED, 12),
                        Steps.of(List.of(PARCEL, new Parcel(value("next"), List.of()))),
                        new Reply(SETTLED, true, 13, WATCHER),
                        new Context(TRACE, new byte[] {14}, CHARGE)),
                call(PARCEL, Reply.NONE),
                new Frame.Count(OBJECT, 0),
                new Frame.Count(OBJECT, -15),
                new Frame.Watch(PROMISE, true, WATCHER),
                new Frame.SpareWatch(PROMISE, POSITION, WATCHER),
                new Frame.Resolved(VAT, TICKET, ANSWER),
                new Frame.Resolved(VAT, TICKET, Answer.of(FAILURE)),
                new Frame.Close(PROMISE, true, TICKET, Frame.Reach.MARKER, VIA),
                new Frame.Splice(OBJECT, TICKET, Frame.Splice.UNTIL_CLOSED),
                new Frame.Resolve(
                        RESOLVER, new Resolution.Onward(PROMISE, 16, POSITION, new long[] {POSITION - 1}, true)),
                new Frame.Resolve(RESOLVER, new Answer(new Outcome.Reference(OBJECT), List.of(OF_OBJECT), VIA)),
                new Frame.Credit(CHARGE, true),
                new Frame.Unseen(PROMISE, Frame.Look.NOT_YET, VIA),
                new Frame.Verdict(PROMISE, FAILURE));
    }

    @ParameterizedTest
    @MethodSource({"frames", "framesOfMoves"})
    void aFrameComesBackWholeOrNotAtAll(Frame frame) {
        assertComesBack(frame, FormatsTest::encode, bytes -> Decoder.whole(bytes, Frame::read));
    }

    static Stream<Frame> framesOfMoves() {
        List<MoveFrame.CopiedRow> rows = List.of(
                new MoveFrame.CopiedRow(new byte[] {1}, new byte[] {2}), new MoveFrame.CopiedRow(new byte[] {3}, null));
        Frame told = new MoveFrame.Told(VAT, PROMISE, TICKET, ANSWER);
        return Stream.of(
                new Frame.Credit(new Charge(Names.MAX_KERNELS - 2, VAT, Charge.SESSION, 8), false),
                new Frame.Debit(CHARGE.of(0).onTab(TICKET, 9), 7),
                new Frame.Debited(CHARGE.onTab(TICKET, 0)),
                resolved(new Outcome.Reference(OBJECT), new Copy.OfObject(OBJECT, 0, 9, VIA)),
                new MoveFrame.Detour(VAT, POSITION, false, call(PARCEL, Reply.NONE)),
                new MoveFrame.Detour(VAT, POSITION, true, told),
                new MoveFrame.Relayed(4, POSITION, POSITION - 1),
                new MoveFrame.Reached(POSITION, OBJECT, 5, true),
                told,
                new MoveFrame.Undone(VAT, TICKET, new byte[] {6}),
                new MoveFrame.Failed(VAT, Errors.stranded(), 3),
                new MoveFrame.Observe(TICKET, VAT),
                new Frame.Unseen(PROMISE, Frame.Look.NEVER, VIA, 2, VAT),
                new Frame.Renew(OBJECT, 0),
                new Frame.Renew(OBJECT, 2),
                new MoveFrame.Forget(OBJECT),
                new MoveFrame.Observe(RESOLVER, Names.NONE),
                new MoveFrame.Signal(MoveFrame.Step.SETTLED, VAT, TICKET, 7, 8),
                new MoveFrame.Copied(VAT, rows),
                new MoveFrame.Queued(new byte[] {9}, told),
                new MoveFrame.Answered(TICKET, ANSWER),
                new MoveFrame.Cut(VAT, 10, rows, "version"));
    }

    @Test
    void aWatcherThatWasSavedWithOneFlagIsRead() {
        for (boolean ran : List.of(false, true)) {
            Encoder saved = new Encoder().number(7).name(VAT).name(TICKET).name(POSITION);

            assertThat(Decoder.whole(saved.flag(ran).names(VIA).finish(), Watcher::read))
                    .usingRecursiveComparison()
                    .isEqualTo(new Watcher(7, VAT, TICKET, POSITION, ran, VIA, false));
        }
    }

    @Test
    void anOperatorSeesEachFramesKindAndWhatItCarries() {
        assertThat(frames().map(frame -> Frames.at(Space.PARKED, 1, 2, frame)))
                .extracting(
                        it -> it.kind().name(),
                        Fact.Resting::target,
                        Fact.Resting::ticket,
                        Fact.Resting::seam,
                        it -> it.references().length)
                .containsExactly(
                        tuple("CALL", PROMISE, TICKET, TICKET, 3),
                        tuple("CALL", OBJECT, 0L, 0L, 3),
                        tuple("COUNT", OBJECT, 0L, 0L, 0),
                        tuple("COUNT", OBJECT, 0L, 0L, 0),
                        tuple("WATCH", PROMISE, TICKET, 0L, 0),
                        tuple("WATCH", PROMISE, TICKET, 0L, 0),
                        tuple("ANSWER", VAT, TICKET, 0L, 3),
                        tuple("ANSWER", VAT, TICKET, 0L, 0),
                        tuple("CLOSE", PROMISE, 0L, TICKET, 0),
                        tuple("SPLICE", OBJECT, 0L, 0L, 0),
                        tuple("RESOLVE", RESOLVER, 0L, 0L, 2),
                        tuple("RESOLVE", RESOLVER, 0L, 0L, 2),
                        tuple("CREDIT", 0L, 0L, 0L, 0),
                        tuple("CLOSE", PROMISE, 0L, 0L, 0),
                        tuple("CLOSE", 0L, 0L, 0L, 0));
    }

    @Test
    void whatAClientSaysComesBackWholeOrNotAtAll() {
        List<Act> acts = List.of(
                new Act.Send(OBJECT, PARCEL.value(), PROMISE),
                new Act.MakeObject(OBJECT),
                new Act.MakePromise(PROMISE, RESOLVER),
                new Act.Resolve(RESOLVER, FAILURE),
                new Act.Keep(PROMISE),
                new Act.Release(PROMISE, 2),
                new Act.Answer(TICKET, new Outcome.Reference(PROMISE)),
                new Act.Publish("label", OBJECT),
                new Act.AwaitRoom(OBJECT, PROMISE));
        var item = new OpenSum(-1, List.of(new OpenSum.Term(-2, PROMISE, 3)), List.of());
        var open = new OpenSum(4, item.terms(), List.of(new OpenSum.Group(5, item)));
        List<FromClient> messages = List.of(
                new FromClient.Attach("session", true, -3, false, 4, 5, true),
                new FromClient.Request(
                        5, acts, new FromClient.Once("key", PROMISE, new Fingerprint(-5, 6, true)), TRACE),
                new FromClient.Request(5, List.of(), FromClient.Once.asking("key"), null),
                new FromClient.Request(5, acts, new FromClient.Once("key", PROMISE, Fingerprint.of(open)), null),
                new FromClient.Request(5, acts, null, TRACE, 1_800_000_000_000L),
                new FromClient.AskTime(),
                new FromClient.Acknowledge(6),
                new FromClient.AskOpenKeys(),
                new FromClient.AskDependents(TICKET),
                new FromClient.Leave());

        assertComesBack(messages, FromClient::encode, FromClient::decode);
        assertThatThrownBy(() -> FromClient.encode(
                        List.of(new FromClient.Request(1, List.of(new Act.Renew(OBJECT)), null, null))))
                .hasMessageContaining("a client cannot");
    }

    @Test
    void whatAClientHearsComesBackWholeOrNotAtAll() {
        List<ToClient> messages = new ArrayList<>(List.of(
                new ToClient.Attached(1),
                new ToClient.Saved(2),
                new ToClient.Ended(ToClient.Cause.EXPIRED, "why"),
                new ToClient.Displaced(),
                new ToClient.Time(1_800_000_000_000L),
                new ToClient.Dependents(TICKET, List.of(PROMISE)),
                new ToClient.OpenKeys(List.of(-8L)),
                new ToClient.Allowed(7)));
        Stream.of(
                        new Event.Lease(3, 4),
                        new Event.Published("label", OBJECT),
                        new Event.Told(PROMISE, FAILURE, 5, true),
                        new Event.Deliver(TICKET, OBJECT, PARCEL.value(), 6, new CallId(-2, TICKET)),
                        new Event.Collected(OBJECT),
                        new Event.KeyFound(8, KeyUse.SENT),
                        new Event.Refused(7, FAILURE))
                .forEach(event -> messages.add(new ToClient.Numbered(messages.size(), event)));

        assertComesBack(messages, ToClient::encode, ToClient::decode);
    }

    @Test
    void anUnknownKindIsRefusedByName() {
        assertRefused(new byte[] {99}, in -> Frame.read(new Decoder(in)), "frame: 99");
        assertRefused(new byte[] {99}, in -> Outcome.read(new Decoder(in)), "outcome: 99");
        assertRefused(new byte[] {1, 99}, FromClient::decode, "client message: 99");
        assertRefused(new byte[] {1, 1, 1, 1, 99}, FromClient::decode, "act: 99");
        assertRefused(new byte[] {1, 99}, ToClient::decode, "kernel message: 99");
        assertRefused(new byte[] {1, 2, 1, 99}, ToClient::decode, "event: 99");
        assertRefused(new byte[] {1, 0, 0}, in -> Outcome.readFailure(new Decoder(in)), "expected a failure");
    }

    @Test
    void aFrameThatWouldMisleadItsKernelIsRefused() {
        assertRefused(value("m", OBJECT), List.of(), "did not come with it");
        assertRefused(value("m", SETTLED), List.of(OF_SETTLED), "did not come with it");
        assertRefused(value("m"), List.of(OF_SETTLED), "did not come with it");
        assertRefused(value("m", OBJECT), List.of(new Copy.OfObject(OBJECT, 7, 0, Via.NONE)), "no weight");
        assertRefused(
                value("m", VAT), List.of(new Copy.OfObject(VAT, Names.maker(VAT), 1, Via.NONE)), "cannot be passed");
        assertRefused(call(PARCEL, Reply.to(Watcher.PROBE)), "no ticket");
        assertRefused(resolved(new Outcome.Reference(PROMISE), OF_PROMISE), "is a promise");
        assertRefused(resolved(new Outcome.Reference(OBJECT), OF_OBJECT, OF_PROMISE), "came with 2 copies");
    }

    /** Frames are kept to half a packet by these figures, before they are encoded. A name counts as 8 bytes, and takes up to 10. */
    @Test
    void aCopyTakesAboutWhatItsSizeSays() {
        long[] many = LongStream.range(0, 10).map(i -> PROMISE - 4 * i).toArray();
        for (Copy copy : List.of(
                OF_PROMISE,
                new Copy.OfObject(OBJECT, Names.maker(OBJECT), Integer.MAX_VALUE, many),
                new Copy.Settled(SETTLED, many, new Outcome.Data(new Value(new byte[300], many))),
                new Copy.Settled(
                        SETTLED,
                        many,
                        new Outcome.Failure(
                                Outcome.Certainty.THREW, "t".repeat(99), "語".repeat(999), "o".repeat(99))))) {
            Encoder out = new Encoder();
            copy.write(out);

            assertThat(Copy.sizeBytes(List.of(copy, copy)) / 2).isBetween(out.size() * 4L / 5, out.size() * 2L);
        }
    }

    @Test
    void theSizeOfAChainOrAnEventFollowsWhatIsInIt() {
        Parcel large = new Parcel(padded("", 1000), PARCEL.copies());
        long copies = Copy.sizeBytes(PARCEL.copies());

        assertThat(Steps.of(List.of(large, large)).sizeBytes()).isBetween(2 * (1000 + copies), 2 * (1020 + copies));
        assertThat(new Answer(new Outcome.Data(large.value()), large.copies(), Via.NONE).sizeBytes())
                .isEqualTo(1000 + copies);
        assertThat(new Event.Deliver(TICKET, OBJECT, large.value(), 0, new CallId(0, TICKET)).sizeBytes())
                .isEqualTo(1000);
        assertThat(new Event.Told(PROMISE, new Outcome.Data(large.value()), 0, false).sizeBytes())
                .isEqualTo(1000);
    }

    private static <T> void assertComesBack(T item, Function<T, byte[]> writer, Function<byte[], T> reader) {
        byte[] bytes = writer.apply(item);
        assertThat(reader.apply(bytes)).usingRecursiveComparison().isEqualTo(item);
        for (int length = 0; length < bytes.length; length++) {
            assertRefused(Arrays.copyOf(bytes, length), reader, "");
        }
    }

    private static void assertRefused(Value message, List<Copy> copies, String why) {
        assertRefused(call(new Parcel(message, copies), Reply.NONE), why);
    }

    private static void assertRefused(Frame frame, String why) {
        assertRefused(encode(frame), bytes -> Decoder.whole(bytes, Frame::read), why);
    }

    private static void assertRefused(byte[] bytes, Function<byte[], ?> reader, String why) {
        assertThatThrownBy(() -> reader.apply(bytes))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(why);
    }

    private static Frame call(Parcel parcel, Reply reply) {
        return new Call(
                OBJECT, Via.NONE, null, Lineage.NONE, Steps.of(List.of(parcel)), reply, new Context(null, null, null));
    }

    private static Frame resolved(Outcome outcome, Copy... copies) {
        return new Frame.Resolved(VAT, TICKET, new Answer(outcome, List.of(copies), Via.NONE));
    }

    private static byte[] encode(Frame frame) {
        Encoder out = new Encoder();
        frame.write(out);
        return out.finish();
    }

    private static long largest(Names.Kind kind, int less) {
        return Names.of(Names.MAX_KERNELS - 1, Names.SERIALS - less, kind);
    }
}
