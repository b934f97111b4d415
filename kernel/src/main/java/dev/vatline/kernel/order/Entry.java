package dev.vatline.kernel.order;

import dev.vatline.kernel.bytes.Decoder;
import dev.vatline.kernel.bytes.Encoder;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.store.Roster;
import dev.vatline.kernel.turn.Names;
import dev.vatline.kernel.turn.Outcome;
import org.jspecify.annotations.Nullable;

/** One line of a c-list: what one holder knows of one object, resolver or promise. */
public final class Entry {
    /** Whether the holder's calls on a promise must follow anyone else's, and what will show that those have arrived. */
    enum Follows {
        NOBODY,
        /** The answer to the entry's own watch comes behind those calls. */
        UNTIL_ANSWER,
        /** Only its close will. */
        UNTIL_CLOSE
    }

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

    final Handle handle;

    /** How many saved values, continuations and settled entries of the holder name it. */
    long mentions;

    /** The sequence number of the frame that let it go, which must pass before the entry may. */
    long lastFrame;

    boolean isLingering;

    /** How many times a client holds it, and which of its incarnations does. */
    public long kept;

    public long keeper;

    /** Set once a send on it has been refused, so that no later one can run in its place. */
    Outcome.@Nullable Failure cut;

    long ticket = Names.NONE;
    long sinceMillis;
    long calls;
    Follows follows = Follows.NOBODY;

    /** Whether an unresolved copy of the promise may exist anywhere else. */
    boolean isShared;

    @Nullable
    Outcome outcome;

    long[] via = Via.NONE;

    /** The sequence number of the last call that went straight to its value. */
    long lastDirectCall;

    /** Whether its value may lead back to it, through other settled promises. */
    boolean mayLoop;

    private Roster<Waiter> waiters = new Roster<>();

    Entry(Handle handle) {
        this.handle = handle;
    }

    public @Nullable Outcome outcome() {
        return outcome;
    }

    /** Whether it has settled to an object by way of promises that other vats may hold. */
    public boolean isThroughOthers() {
        return outcome instanceof Outcome.Reference && via.length > (Via.contains(via, handle.name) ? 1 : 0);
    }

    public Roster<Waiter> waiters() {
        return waiters;
    }

    /** Whether its holder can send on it and pass it. */
    public boolean isUsable() {
        return outcome != null || handle.weight > 0;
    }

    public boolean isUnresolved() {
        return outcome == null && Names.isPromise(handle.name);
    }

    /** A resolver never breaks, as resolutions always flow. */
    void breakWith(Outcome.Failure failure) {
        if (Names.kind(handle.name) != Names.Kind.RESOLVER) {
            cut = failure;
        }
    }

    void write(Encoder out) {
        handle.write(out);
        out.number(mentions)
                .number(lastFrame)
                .flag(isLingering)
                .number(kept)
                .number(keeper)
                .optional(cut, Outcome::write);
        if (Names.isPromise(handle.name)) {
            out.name(ticket).number(calls).choice(follows).flag(isShared).optional(outcome, Outcome::write);
            out.names(via).number(lastDirectCall).flag(mayLoop).number(isUnresolved() ? sinceMillis : 0);
            waiters.write(out, Waiter::write);
        }
    }

    static Entry read(Decoder in) {
        Entry entry = new Entry(Handle.read(in));
        entry.mentions = in.number();
        entry.lastFrame = in.number();
        entry.isLingering = in.flag();
        entry.kept = in.number();
        entry.keeper = in.number();
        entry.cut = in.optional(Outcome::readFailure);
        if (Names.isPromise(entry.handle.name)) {
            entry.ticket = in.name();
            entry.calls = in.number();
            entry.follows = in.choice(Follows.values());
            entry.isShared = in.flag();
            entry.outcome = in.optional(Outcome::read);
            entry.via = in.names();
            entry.lastDirectCall = in.number();
            entry.mayLoop = in.flag();
            entry.sinceMillis = in.number();
            entry.waiters = Roster.read(in, Waiter::read);
        }
        return entry;
    }
}
