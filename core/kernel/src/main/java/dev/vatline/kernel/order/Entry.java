package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Past;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Roster;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import org.jspecify.annotations.Nullable;

/** One line of a c-list: what one holder knows of one object, resolver or promise. */
public final class Entry extends Noted {
    /**
     * A continuation that waits for the promise.
     *
     * @param times how often it listed the promise
     */
    public record Waiter(long continuation, int times) {
        public void write(Encoder out) {
            out.name(continuation).number(times);
        }

        public static Waiter read(Decoder in) {
            return new Waiter(in.name(), in.count());
        }
    }

    /** Whether a failure of the promise would be lost if its maker let it go now. See {@link UnseenResults}. */
    enum Attention {
        /** It has been used or looked at, or somebody else made it. */
        NONE,
        /** It was made with a resolver and has not been used. It may yet prove to be a step's result. */
        UNUSED,
        OWED
    }

    private static final Attention[] ATTENTIONS = Attention.values();

    /** Stands where a count would, so an entry with no label has the form that it had before version 6. */
    private static final long LABEL_FOLLOWS = -1;

    final Handle handle;

    /** How many saved values, continuations and settled entries of the holder name it. */
    long mentions;

    /** The sequence number of the frame that let it go, which must pass before the entry may. */
    long lastFrame;

    boolean isLingering;

    /** If its vat has moved since it was added: the kernel where that was, which keeps its ticket. */
    int origin = Homes.NOWHERE;

    /** How many times a client holds it, and which of its incarnations does. A vat's is held once by its {@link #labelBreak}. */
    public long kept;

    public long keeper;

    /** Set once a send on it has been refused, so that no later one can run in its place. */
    Outcome.@Nullable Failure cut;

    long ticket = Names.NONE;
    long sinceMillis;
    long calls;

    @Nullable
    Inheritance inheritance;

    /** Whether an unresolved copy of the promise may exist anywhere else. */
    boolean isShared;

    @Nullable
    Outcome outcome;

    /** The promises that it settled through. For a failure that is yet to be seen: where its undone call is kept, if anywhere. */
    long[] via = Via.NONE;

    /**
     * The sequence number of its last call that went straight to its value, or of the splice behind those that did not. In
     * place of a sender, it has one more than the kernel that it went to, or zero for the value's maker.
     */
    private long lastDirectCall;

    /** Whether its value may lead back to it, through other settled promises. */
    boolean mayLoop;

    Attention attention = Attention.NONE;

    /**
     * Whether a repair has failed the promise for this holder alone, so that its calls may still be delivered. If the entry
     * went before they were, a new copy could bring the value, and calls on that would overtake them.
     */
    boolean isPinned;

    /** For the resolver of a step's result: its place's {@link Place#tailCalls}, which stays behind if the vat moves. */
    int tailCalls;

    /** See {@link Labels}. */
    @Nullable
    LabelId label;

    /** Why a labelled reference is broken, as far as its vat has heard. */
    Outcome.@Nullable Failure labelBreak;

    /** For an object with a kin, if the holder keeps an order. */
    Kin.@Nullable Member member;

    /** Most entries are of objects, and never need one. */
    private @Nullable Roster<Waiter> waiters;

    Entry(Handle handle) {
        this.handle = handle;
    }

    /** The entry of a result that has no place, as it would be if it had been made with the one step that awaits it. */
    public static Entry ofAwaited(long promise, long step, long mentions, long sinceMillis, boolean hasMoved) {
        Entry entry = new Entry(new Handle(promise, Names.maker(promise), Fence.NONE, 0));
        entry.ticket = promise;
        entry.mentions = mentions;
        entry.sinceMillis = sinceMillis;
        entry.origin = hasMoved ? Names.maker(promise) : Homes.NOWHERE;
        entry.waiters = Roster.of(new Waiter(step, 1));
        return entry;
    }

    public byte[] encode() {
        Encoder out = new Encoder();
        write(out);
        return out.finish();
    }

    public @Nullable Outcome outcome() {
        return outcome;
    }

    /** Whether it has settled to an object by way of promises that other vats may hold. */
    public boolean isThroughOthers() {
        return outcome instanceof Outcome.Reference && Via.count(via) > (Via.contains(via, handle.name) ? 1 : 0);
    }

    public boolean isShared() {
        return isShared;
    }

    /** Whether its holder has called it and does not know its value yet, so that no other reference can follow those calls. */
    public boolean isCalledUnresolved() {
        return isUnresolved() && calls > 0;
    }

    /** Whether it has failed, and its holder has yet to look. */
    public boolean isUnseenFailure() {
        return outcome != null && attention == Attention.OWED;
    }

    public long mentions() {
        return mentions;
    }

    /** Whether more than one thing of its holder's mentions it. */
    public boolean hasSeveralMentions() {
        return mentions > 1;
    }

    public Roster<Waiter> waiters() {
        if (waiters == null) {
            waiters = new Roster<>();
        }
        return waiters;
    }

    /** Whether its holder can send on it and pass it. */
    public boolean isUsable() {
        return outcome != null || handle.weight > 0;
    }

    public boolean isUnresolved() {
        return outcome == null && Names.isPromise(handle.name);
    }

    /** Whether the promise has settled, and its holder, a place, has left the outcome at its home. See {@link Lookahead}. */
    boolean isUnwatched() {
        return isUnresolved() && ticket == Names.NONE;
    }

    void noteDirectCall(Handle value, long position) {
        int away = value.home == Names.maker(value.name) ? 0 : value.home + 1;
        lastDirectCall = Position.of(away, Position.sequence(position));
    }

    long lastDirectSequence() {
        return Position.sequence(lastDirectCall);
    }

    int lastDirectKernel(long object) {
        int away = Position.sender(lastDirectCall);
        return away == 0 ? Names.maker(object) : away - 1;
    }

    /** Drops the sequence numbers of the kernel that it has come from. It stays until all of those have passed instead. */
    void arriveFrom(int source) {
        origin = origin == Homes.NOWHERE ? source : origin;
        lastFrame = 0;
        lastDirectCall = 0;
        isLingering = false;
    }

    /** What a copy of this unresolved promise follows. */
    @Nullable
    Past past(long holder) {
        if (inheritance != null && inheritance.ownCalls() == calls) {
            return calls == 0 ? inheritance.past() : Past.SEVERAL;
        }
        return calls == 0 ? null : new Past(holder, new Call.Tag(ticket, calls));
    }

    /**
     * Notes what a copy follows, and returns false if the holder was behind all of it already. It always is behind its
     * own calls, since an entry stays until they have reached their object.
     */
    boolean inherit(long holder, @Nullable Past past, boolean isFirstCopy) {
        if (past == null
                || past.caller() == holder
                || (inheritance != null && inheritance.past().includes(past))) {
            return false;
        }
        inheritance =
                new Inheritance(inheritance == null ? past : inheritance.past().and(past), calls, isFirstCopy);
        return true;
    }

    /** A resolver never breaks, as resolutions always flow. */
    void breakWith(Outcome.Failure failure) {
        if (Names.kind(handle.name) != Names.Kind.RESOLVER) {
            cut = failure;
        }
    }

    void write(Encoder out) {
        write(out, true);
    }

    void write(Encoder out, boolean hasFence) {
        handle.write(out, hasFence);
        if (handle.kin != null) {
            out.optional(member, Kin.Member::write);
        }
        out.number(mentions).number(lastFrame).number(2L * (origin - Homes.NOWHERE) + (isLingering ? 1 : 0));
        if (label != null) {
            label.write(out.number(LABEL_FOLLOWS));
            out.optional(labelBreak, Outcome::write);
        }
        out.number(kept).number(keeper).optional(cut, Outcome::write);
        if (Names.isPromise(handle.name)) {
            out.name(ticket)
                    .number(calls)
                    .optional(inheritance, Inheritance::write)
                    .flag(isShared)
                    .optional(outcome, Outcome::write);
            out.names(via).number(lastDirectCall).flag(mayLoop).number(isUnresolved() ? sinceMillis : 0);
            waiters().write(out, Waiter::write);
            out.choice(attention).flag(isPinned);
        } else {
            out.number(tailCalls);
        }
    }

    static Entry read(Decoder in) {
        Entry entry = new Entry(Handle.read(in));
        entry.member = entry.handle.kin == null ? null : in.optional(Kin.Member::read);
        entry.mentions = in.number();
        entry.lastFrame = in.number();
        int originAndLingering = in.count();
        entry.origin = originAndLingering / 2 + Homes.NOWHERE;
        entry.isLingering = originAndLingering % 2 == 1;
        entry.kept = in.number();
        if (entry.kept == LABEL_FOLLOWS) {
            entry.label = LabelId.read(in);
            entry.labelBreak = in.optional(Outcome::readFailure);
            entry.kept = in.number();
        }
        entry.keeper = in.number();
        entry.cut = in.optional(Outcome::readFailure);
        if (Names.isPromise(entry.handle.name)) {
            entry.ticket = in.name();
            entry.calls = in.number();
            entry.inheritance = in.optional(Inheritance::read);
            entry.isShared = in.flag();
            entry.outcome = in.optional(Outcome::read);
            entry.via = in.names();
            entry.lastDirectCall = in.number();
            entry.mayLoop = in.flag();
            entry.sinceMillis = in.number();
            entry.waiters = Roster.read(in, Waiter::read);
            entry.attention = in.choice(ATTENTIONS);
            entry.isPinned = in.flag();
        } else {
            entry.tailCalls = in.count();
        }
        return entry;
    }
}
