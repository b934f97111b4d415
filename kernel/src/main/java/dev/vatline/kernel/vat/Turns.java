package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Observer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.order.Actor;
import dev.vatline.kernel.order.CLists;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.Replies;
import dev.vatline.kernel.order.Sending;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a program's turns: one message to one object, and then all of its effects or none. */
final class Turns {
    private static final long[] NO_PROMISES = {};

    private final Store store;
    private final Caps caps;
    private final Programs programs;
    private final Heap heap;
    private final Effects effects;
    private final Failures failures;
    private final Pacing pacing;
    private final CLists clists;
    private final Replies replies;
    private final Sending sending;
    Observer observer = Observer.NONE;

    Turns(
            Store store,
            Caps caps,
            Programs programs,
            Heap heap,
            Effects effects,
            Failures failures,
            Pacing pacing,
            Protocol protocol) {
        this.store = store;
        this.caps = caps;
        this.programs = programs;
        this.heap = heap;
        this.effects = effects;
        this.failures = failures;
        this.pacing = pacing;
        this.clists = protocol.clists;
        this.replies = protocol.replies;
        this.sending = protocol.sending;
    }

    /** Whether the vat's code is in memory, so that its turns would not hold up the others. */
    boolean isReady(Vat vat) {
        return vat.program.isEmpty()
                || programs.isReady(
                        new View(vat, Actor.ofTurn(vat.id, Names.NONE, null, null), Value.EMPTY, false, null));
    }

    /** Delivers the first message of a call, whose references the vat has adopted. */
    void deliver(Vat vat, Call call) {
        Value message = call.steps().first().value();
        byte[] grant = Names.isHost(call.target()) ? call.context().grant() : null;
        boolean isLast = call.steps().rest() == null;
        Actor actor = Actor.ofTurn(
                vat.id,
                call.target(),
                observer.turnStarted(
                        call.context().trace(),
                        call.via(),
                        call.reply().watcher() == null
                                ? Names.NONE
                                : call.reply().watcher().ticket()),
                isLast ? call.context().charge() : null);
        Turn turn = new View(vat, actor, message, false, grant).run();

        if (turn.outcome() instanceof Outcome.Failure failure
                && turn.acts().isEmpty()
                && isLast
                && grant == null
                && replies.stillWanted(call.reply()).equals(Reply.NONE)) {
            failures.record(vat, toRetry(actor, message, true), failure);
        } else if (!effects.apply(actor, turn.acts(), turn.outcome(), isLast ? call.reply() : null)) {
            sending.answer(vat.id, call, turn.outcome(), actor.trace());
        }
        pacing.credit(vat, actor);
        pacing.charge(actor, false);
    }

    void resume(Vat vat, Continuation continuation) {
        Actor actor = Actor.ofTurn(
                vat.id,
                continuation.object,
                observer.turnStarted(continuation.trace, continuation.promises, Names.NONE),
                null);
        Turn turn = new View(vat, actor, continuation.message, !continuation.isCall, null).run();
        effects.apply(actor, turn.acts(), turn.outcome(), Reply.NONE);
        pacing.charge(actor, true);
        if (turn.outcome() instanceof Outcome.Failure failure) {
            failures.record(vat, toRetry(actor, continuation.message, continuation.isCall), failure);
        }
    }

    private static Continuation toRetry(Actor actor, Value message, boolean isCall) {
        return new Continuation(actor.object(), message, NO_PROMISES, Act.Await.NEVER, actor.trace(), isCall);
    }

    /** What one turn can read, and what it may use. */
    private final class View implements Delivery, Rules.Rights {
        private final Vat vat;
        private final Actor actor;
        private final Value message;
        private final boolean isContinuation;
        private final byte @Nullable [] grant;
        private final long firstSerial = store.nextSerial();

        View(Vat vat, Actor actor, Value message, boolean isContinuation, byte @Nullable [] grant) {
            this.vat = vat;
            this.actor = actor;
            this.message = message;
            this.isContinuation = isContinuation;
            this.grant = grant;
        }

        Turn run() {
            Turn turn = programs.run(this);
            Outcome.Failure breach = Rules.check(caps, actor, this, turn.acts(), turn.outcome());
            Turn checked = breach == null ? turn : Turn.failed(breach.asRan());
            observer.turnEnded(this, checked.outcome());
            return checked;
        }

        @Override
        public String vatName() {
            return vat.name;
        }

        @Override
        public String program() {
            return vat.program;
        }

        @Override
        public long object() {
            return actor.object();
        }

        @Override
        public Value message() {
            return message;
        }

        @Override
        public boolean isContinuation() {
            return isContinuation;
        }

        @Override
        public byte @Nullable [] grant() {
            return grant;
        }

        @Override
        public long timeMillis() {
            return store.timeMillis();
        }

        @Override
        public @Nullable Value state() {
            return heap.state(vat.id, object());
        }

        @Override
        public @Nullable Value row(byte[] key) {
            return heap.row(object(), key);
        }

        @Override
        public @Nullable Value hostRow(byte[] key) {
            return heap.row(Names.host(store.kernel()), key);
        }

        @Override
        public List<SavedRow> rows(byte[] from, byte[] to, int limit, boolean descending) {
            return heap.page(object(), from, to, limit, descending);
        }

        @Override
        public @Nullable Outcome outcome(long promise) {
            Entry entry = clists.peek(vat.id, promise);
            return entry == null ? null : entry.outcome();
        }

        @Override
        public long fresh(Names.Kind kind) {
            return store.fresh(kind);
        }

        @Override
        public boolean isFresh(long name) {
            return Names.maker(name) == store.kernel()
                    && Names.serial(name) >= firstSerial
                    && Names.serial(name) < store.nextSerial();
        }

        @Override
        public boolean holds(long name) {
            Entry entry = name == object() ? null : clists.peek(vat.id, name);
            return name == object() || (entry != null && entry.isUsable());
        }

        @Override
        public String objection(Act.OfClient act) {
            return "a vat is not a client";
        }
    }
}
