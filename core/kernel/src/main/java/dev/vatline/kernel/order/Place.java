package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Lineage;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.store.Invariant;
import dev.vatline.kernel.store.Roster;
import dev.vatline.kernel.store.Span;
import dev.vatline.wire.Outcome;
import org.jspecify.annotations.Nullable;

/** A promise at its home: a queue until it is resolved, and then a forwarder or a plain value. */
final class Place {
    /** The place is to forward to {@code onward}, unless it is told its value before {@code untilMillis}. */
    record Halt(Resolution.Onward onward, long untilMillis) {
        void write(Encoder out) {
            onward.writeFields(out);
            out.number(untilMillis);
        }

        static Halt read(Decoder in) {
            return new Halt(Resolution.Onward.readFields(in), in.number());
        }
    }

    private static final int HAS_RARE_FIELDS = 1;
    private static final int IMPLIES_RESOLVER = 2;
    private static final int HAS_LOOKAHEAD = 4;

    /** Whether only a forwarder knows of it. */
    final boolean isHidden;

    /** Of the call whose result it is. */
    final Lineage lineage;

    /** How many handles there are to it. */
    long count = 1;

    /** What it waits for, as in {@link dev.vatline.kernel.examine.Fact.Home}. */
    long cause;

    long sinceMillis;
    long heldBytes;
    Span held = new Span();
    Roster<Watcher> watchers = new Roster<>();

    /** Set once it is resolved to an object or a promise. A forwarder never shortens. */
    @Nullable
    Handle forwarder;

    /** Set once it is resolved to data or a failure. The references in data are in a c-list of the place's own. */
    @Nullable
    Outcome value;

    /** Set if its value came with unresolved promises. A place from cluster version 4 has none, and follows them all. */
    @Nullable
    Lookahead lookahead;

    /** The settled promises that it was resolved through. */
    long[] via = Via.NONE;

    /** Whether it is the result of a call that ran. */
    boolean ran;

    boolean isScheduled;

    /** If it forwards to its call's next place: the messages in that call's {@linkplain Convoys convoy} so far. */
    int convoy;

    @Nullable
    Halt halt;

    /** The ticket of a cancelled watcher that ends here: the one inside its call, or one whose close is still to come. */
    long cancelledTicket = Names.NONE;

    /** If a call has returned it: how many such rounds have led here. See {@link StepResults}. */
    int tailCalls;

    /** At least this many of its handles are those of forwarders. */
    long forwarders;

    /** How many kernels had been abandoned when it was made, or zero if one of those losses may have touched its counts. */
    int losses;

    /** Whether a search for a cycle has come here before the resolution. */
    boolean wasSearched;

    /** Whether {@linkplain #resolverOf its resolver} is still as it was made, and so needs no row among the exports. */
    boolean impliesResolver;

    Place(boolean isHidden, Lineage lineage, int losses) {
        this.losses = losses;
        this.isHidden = isHidden;
        this.lineage = lineage;
    }

    /** The only resolver that a promise's place can imply. */
    static long resolverOf(long promise) {
        return Names.beside(promise, 1, Names.Kind.RESOLVER);
    }

    /** Where it leads, also while it has halted. */
    @Nullable
    Handle next() {
        return halt == null ? forwarder : Handle.of(halt.onward);
    }

    boolean isResolved() {
        return forwarder != null || value != null;
    }

    /** Whether nobody waits in it, and nobody can come. */
    boolean isUnwanted() {
        return count <= 0 && held.isEmpty() && watchers.isEmpty();
    }

    /**
     * Whether no program can still be waiting to be told of it. A forwarder gives its handle to nobody, so this stays true.
     * Counts that have been through a loss no longer say whose they are.
     */
    boolean isOnlyForwardedTo(int lossesSoFar) {
        return count <= forwarders && losses == lossesSoFar;
    }

    /** A forwarder takes and gives up its handle by a count. A program gives its own up so too, once it has been told. */
    void applyCount(long change) {
        count += change;
        forwarders = Math.max(0, forwarders + change);
    }

    void write(Encoder out) {
        if (forwarder != null && value != null) {
            throw Invariant.broken("a promise has been decided twice");
        }
        lineage.write(out.flag(isHidden));
        held.write(out.number(count));
        watchers.write(out, Watcher::write);
        out.optional(forwarder, Handle::write)
                .optional(value, Outcome::write)
                .names(via)
                .flag(ran)
                .flag(isScheduled)
                .name(cause)
                .number(sinceMillis)
                .number(heldBytes)
                .number(convoy)
                .optional(halt, Halt::write);
        boolean hasRareFields =
                cancelledTicket != Names.NONE || tailCalls > 0 || forwarders > 0 || losses > 0 || wasSearched;
        out.tag((hasRareFields ? HAS_RARE_FIELDS : 0)
                | (impliesResolver ? IMPLIES_RESOLVER : 0)
                | (lookahead != null ? HAS_LOOKAHEAD : 0));
        if (hasRareFields) {
            out.name(cancelledTicket).number(tailCalls).number(forwarders);
            out.number(losses).flag(wasSearched);
        }
        if (lookahead != null) {
            lookahead.write(out);
        }
    }

    static Place read(Decoder in) {
        Place place = new Place(in.flag(), Lineage.read(in), 0);
        place.count = in.number();
        place.held = Span.read(in);
        place.watchers = Roster.read(in, Watcher::read);
        place.forwarder = in.optional(Handle::read);
        place.value = in.optional(Outcome::read);
        place.via = in.names();
        place.ran = in.flag();
        place.isScheduled = in.flag();
        place.cause = in.name();
        place.sinceMillis = in.number();
        place.heldBytes = in.number();
        place.convoy = in.count();
        place.halt = in.optional(Halt::read);
        int flags = in.below(2 * HAS_LOOKAHEAD);
        place.impliesResolver = (flags & IMPLIES_RESOLVER) != 0;
        if ((flags & HAS_RARE_FIELDS) != 0) {
            place.cancelledTicket = in.name();
            place.tailCalls = in.count();
            place.forwarders = in.amount();
            place.losses = in.count();
            place.wasSearched = in.flag();
        }
        place.lookahead = (flags & HAS_LOOKAHEAD) != 0 ? Lookahead.read(in) : null;
        return place;
    }
}
