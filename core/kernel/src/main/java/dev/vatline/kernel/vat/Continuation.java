package dev.vatline.kernel.vat;

import dev.vatline.base.CallId;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Context;
import dev.vatline.kernel.frame.Lineage;
import dev.vatline.kernel.frame.Parcel;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.order.Entry;
import dev.vatline.wire.Act;
import dev.vatline.wire.Requester;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message that a vat has saved for one of its objects. */
public final class Continuation {
    public static final int NO_CONNECTION = -1;

    private static final int IS_CALL = 1;
    private static final int IMPLIES_ENTRY = 2;
    private static final int HAS_MOVED = 4;
    private static final int SHARES_HOLD = 8;
    private static final int IS_CANCELLED = 16;
    private static final int HAS_REQUESTER = 32;
    private static final int FOLLOWS_TIMER = 64;

    public final long object;
    public Value message;

    /** Without repeats. If it waits for a cut, this is the reference whose connection that is. */
    public final long[] promises;

    public long deadlineMillis;
    final @Nullable Trace trace;

    @Nullable
    Requester requester;

    /** The object whose timer has led to this step, through steps alone, or {@link Names#NONE}. It keeps nothing alive. */
    long timerObject = Names.NONE;

    /** Whether it is really a call, kept because it failed and may be retried. */
    public final boolean isCall;

    /** How many more of its promises must settle. */
    public long missing;

    public long sinceMillis;

    /** Whether its one promise has no entry yet. See {@link ImpliedEntries}. */
    public boolean impliesEntry;

    /** Whether it has come from another kernel with such a promise. */
    boolean hasMoved;

    /** Whether it is among those that keep its object alive {@linkplain dev.vatline.kernel.store.StepCounts together}. */
    boolean sharesHold;

    /** Whether it is what a join has left that was {@linkplain Continuations#cancel cancelled}. */
    boolean isCancelled;

    /** The connection whose cut it waits for, or {@link #NO_CONNECTION}. */
    public int connection = NO_CONNECTION;

    /**
     * A kept call's whole chain, if it has more than one message or is for a client. The references in the first have been
     * adopted.
     */
    @Nullable
    Steps chain;

    /** The id under which a client was given this kept call. */
    public @Nullable CallId callId;

    public Continuation(
            long object, Value message, long[] promises, long deadlineMillis, @Nullable Trace trace, boolean isCall) {
        this.object = object;
        this.message = message;
        this.promises = promises;
        this.deadlineMillis = deadlineMillis;
        this.trace = trace;
        this.isCall = isCall;
    }

    /** Keeps the message of a turn that failed. */
    public static Continuation toRetry(long object, Value message, @Nullable Trace trace, boolean isCall) {
        return new Continuation(object, message, Value.EMPTY.references(), Act.Await.NEVER, trace, isCall);
    }

    Continuation askedBy(@Nullable Requester source) {
        requester = source;
        return this;
    }

    /** As {@link #timerObject}, for a step that is ready. If its own deadline has made it so, that is the timer. */
    long startingTimerObject() {
        return deadlineMillis != Act.Await.NEVER && missing > 0 ? object : timerObject;
    }

    Entry impliedEntry() {
        long mentions = 1;
        for (long name : message.references()) {
            mentions += name == promises[0] ? 1 : 0;
        }
        return Entry.ofAwaited(promises[0], ImpliedEntries.stepOf(promises[0]), mentions, sinceMillis, hasMoved);
    }

    /** The promises that it waits for. */
    public long[] awaited() {
        return connection == NO_CONNECTION ? promises : Value.EMPTY.references();
    }

    /** Whether it waits for a cut, and format 2 saved it without its reference. */
    public boolean isOldCutWait() {
        return connection != NO_CONNECTION && promises.length == 0;
    }

    /** The call that it keeps, which nobody is waiting for. */
    public Call asCall() {
        Steps steps = chain != null ? chain : Steps.of(List.of(new Parcel(message, List.of())));
        return new Call(
                object,
                Via.NONE,
                null,
                Lineage.NONE,
                steps,
                Reply.NONE,
                new Context(trace, null, null, null, requester, null, Stamp.NONE));
    }

    /** The messages of its chain after the first. */
    @Nullable
    public Steps rest() {
        return chain == null ? null : chain.rest();
    }

    public void write(Encoder out) {
        (chain == null ? message : Value.EMPTY).write(out.name(object));
        out.names(promises).number(deadlineMillis == Act.Await.NEVER ? 0 : deadlineMillis + 1);
        out.optional(trace, Trace::write)
                .tag((isCall ? IS_CALL : 0)
                        | (impliesEntry ? IMPLIES_ENTRY : 0)
                        | (hasMoved ? HAS_MOVED : 0)
                        | (sharesHold ? SHARES_HOLD : 0)
                        | (isCancelled ? IS_CANCELLED : 0)
                        | (requester == null ? 0 : HAS_REQUESTER)
                        | (timerObject == Names.NONE ? 0 : FOLLOWS_TIMER))
                .number(missing)
                .number(connection - NO_CONNECTION)
                .number(sinceMillis);
        if (requester != null) {
            requester.write(out);
        }
        if (timerObject != Names.NONE) {
            out.name(timerObject);
        }
        out.optional(chain, Steps::write);
        if (chain != null) {
            out.optional(callId, (id, to) -> to.id(id));
        }
    }

    public static Continuation read(Decoder in) {
        long object = in.name();
        Value message = Value.read(in);
        long[] promises = in.names();
        long deadlineMillis = readDeadline(in);
        Trace trace = in.optional(Trace::read);
        int flags = in.below(2 * FOLLOWS_TIMER);
        Continuation continuation =
                new Continuation(object, message, promises, deadlineMillis, trace, (flags & IS_CALL) != 0);
        continuation.impliesEntry = (flags & IMPLIES_ENTRY) != 0;
        continuation.hasMoved = (flags & HAS_MOVED) != 0;
        continuation.sharesHold = (flags & SHARES_HOLD) != 0;
        continuation.isCancelled = (flags & IS_CANCELLED) != 0;
        continuation.missing = in.number();
        continuation.connection = in.count() + NO_CONNECTION;
        continuation.sinceMillis = in.number();
        continuation.requester = (flags & HAS_REQUESTER) == 0 ? null : Requester.read(in);
        continuation.timerObject = (flags & FOLLOWS_TIMER) == 0 ? Names.NONE : in.name();
        if (in.flag()) {
            continuation.chain = Steps.read(in);
            continuation.message = continuation.chain.first().value();
            continuation.callId = in.optional(Decoder::id);
        }
        return continuation;
    }

    private static long readDeadline(Decoder in) {
        long stored = in.number();
        return stored == 0 ? Act.Await.NEVER : stored - 1;
    }
}
