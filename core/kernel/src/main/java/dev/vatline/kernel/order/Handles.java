package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.Abandonments;
import dev.vatline.kernel.link.Aliases;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import java.util.Arrays;

/**
 * Sends frames through handles, and splits and joins their weights.
 *
 * <p>An object's count is the sum of its handles' weights. A giver parts with some of its own, so passing an idle object
 * sends nothing to its home, and a giver that is cut off from there delays nobody.
 */
public final class Handles {
    /** How a frame relates to the handle's fence. Every kind follows the fence. */
    enum Order {
        /** It becomes the fence. */
        FENCED,
        /** Only the holder's own later frames follow it. */
        ASIDE,
        /** As {@link #ASIDE}, and it can wait for other traffic to ride on. */
        LAZY
    }

    /** What a handle asks its home for when it runs low. */
    static final long REFILL_WEIGHT = 1L << 32;

    static final long MINTED_WEIGHT = 1L << 24;
    private static final long LOW_WEIGHT = 1L << 10;
    private static final long EXCESS_WEIGHT = 1L << 36;
    private static final int WIDEST_FENCE = 8;

    private final int self;
    private final Store store;
    private final Homes homes;
    private final Links links;
    private final Abandonments abandonments;
    private final Aliases aliases;
    private final Exports exports;

    public Handles(Store store, Links links, Abandonments abandonments, Aliases aliases, Homes homes, Exports exports) {
        this.aliases = aliases;
        this.store = store;
        this.homes = homes;
        this.abandonments = abandonments;
        this.self = store.kernel();
        this.links = links;
        this.exports = exports;
    }

    /** Takes the next position through a handle. */
    Envelope post(Handle handle, Order order) {
        handle.prune(links);
        Envelope envelope = links.post(handle.home, handle.followed(), order != Order.LAZY);
        if (order == Order.FENCED) {
            // In a stream the latest frame is never known to be stranded yet, so an earlier one is kept to hear of.
            long earlier = abandonments.isAnyStranded() ? handle.firstFrom(self) : Position.NONE;
            handle.fenceAt(envelope.position());
            if (earlier != Position.NONE) {
                handle.setFence(Fence.with(handle.fence(), earlier));
            }
        } else {
            handle.aside = envelope.position();
        }
        return envelope;
    }

    long emit(Handle handle, Order order, Frame frame) {
        return post(handle, order).fill(frame);
    }

    /** The positions in a handle's fence that are not known to have passed. */
    long[] unpassed(Handle handle) {
        handle.prune(links);
        return handle.fence();
    }

    boolean isAtHome(Handle handle) {
        return handle.home == self;
    }

    boolean isAtHand(Handle handle) {
        return isAtHome(handle)
                && Arrays.stream(handle.followed()).allMatch(position -> links.isKnownPassed(self, position));
    }

    /** Whether an object's handle is known to follow a frame that is lost or stranded. */
    boolean isStranded(Handle handle) {
        if (abandonments.has(handle.home)) {
            // Turning it away from there may strand it, and that must not happen in the middle of packing a value.
            steer(handle);
        }
        return !abandonments.isEmpty()
                && Names.kind(handle.name) == Names.Kind.OBJECT
                && Arrays.stream(handle.followed()).anyMatch(position -> links.isKnownStranded(handle.home, position));
    }

    /**
     * Follows the removal of a vat's entry. A vat cannot let go of its own object, which always has itself at hand. So if its
     * calls to that were lost on a detour, its next entry must be stranded too. Nor does an object's saved mention of itself
     * keep the entry, so a break must outlast that.
     */
    void keepStranded(long vat, Entry entry) {
        Handle handle = entry.handle;
        if (entry.cut != null) {
            exports.breakForOwner(vat, handle.name, entry.cut);
        }
        if (abandonments.isEmpty() || Names.kind(handle.name) != Names.Kind.OBJECT || !homes.hasMoved(vat)) {
            return;
        }
        if (followsLoss(entry)) {
            exports.strandForOwner(vat, handle.name);
        }
    }

    /** Whether an object's entry follows frames that went to an abandoned kernel, or is stranded. */
    boolean followsLoss(Entry entry) {
        Handle handle = entry.handle;
        handle.prune(links);
        boolean isWayLost = abandonments.has(handle.home)
                || Arrays.stream(handle.followed())
                        .anyMatch(position -> position == Position.lost(Position.sender(position))
                                || links.isKnownStranded(handle.home, position));
        return (isWayLost && handle.fence().length > 0) || Errors.stranded().equals(entry.cut);
    }

    boolean isOwn(long vat, Handle handle) {
        Export export = exports.find(handle.name);
        return export != null && export.vat == vat;
    }

    /** Turns an arriving vat's idle handle for its own object, so that its calls to itself need no other kernel. */
    void bringAlong(long vat, Handle handle) {
        if (Names.kind(handle.name) == Names.Kind.OBJECT
                && handle.followed().length == 0
                && handle.refill == Position.NONE
                && isOwn(vat, handle)) {
            handle.home = self;
        }
    }

    /** Breaks a new entry if the last one was {@linkplain #keepStranded stranded or broken}. */
    void restoreStranded(long vat, Entry entry) {
        Outcome.Failure cut = exports.takeCut(vat, entry.handle.name);
        if (cut != null) {
            entry.breakWith(cut);
        }
        if (!abandonments.isEmpty() && exports.takeStranded(vat, entry.handle.name)) {
            entry.breakWith(Errors.stranded());
            // The last entry's fence is gone, and a renewal must not overtake what it stood for.
            abandonments.lostRelay().ifPresent(kernel -> entry.handle.fenceAt(Position.lost(kernel)));
        }
    }

    /** Has an object's handle follow all that it did, but for the frames that are lost or stranded. */
    void renew(Handle handle) {
        renew(handle, 0);
    }

    /** The same, but it waits for the calls that lost kernels have relayed. Once they are given up, none of those can follow it. */
    void renewBehindRelays(Handle handle) {
        boolean mayWait = !abandonments.isEmpty() && !abandonments.awaitsRepair();
        renew(handle, mayWait ? abandonments.losses() : 0);
    }

    private void renew(Handle handle, int losses) {
        if (!abandonments.isEmpty() && Names.kind(handle.name) == Names.Kind.OBJECT) {
            // Turning away from a lost way strands a handle, so that must come first.
            if (exports.isHere(handle.name) && !Names.isHost(handle.name)) {
                redirect(handle, self);
            } else {
                steer(handle);
            }
            handle.fenceAt(emit(handle, Order.FENCED, new Frame.Renew(handle.name, losses)));
            handle.weight = handle.wholeWeight();
            handle.refill = Position.NONE;
        }
    }

    /** New weight for a host, which is not counted, or for an object whose home is here. */
    Copy.OfObject mint(long name, long[] fence) {
        if (!Names.isHost(name)) {
            exports.hold(name, MINTED_WEIGHT);
        }
        return Names.isHost(name)
                ? new Copy.OfObject(name, Names.maker(name), 1, fence)
                : new Copy.OfObject(name, self, MINTED_WEIGHT, fence);
    }

    /** Forks an object's handle, for someone else to adopt. */
    Copy.OfObject split(Handle handle) {
        steer(handle);
        handle.prune(links);
        if (Names.isHost(handle.name)) {
            return handle.copy(1);
        }
        if (handle.home == self && exports.isHere(handle.name)) {
            exports.hold(handle.name, MINTED_WEIGHT);
            return handle.copy(MINTED_WEIGHT);
        }
        if (handle.refill == Position.NONE && handle.weight < LOW_WEIGHT) {
            handle.refill = emit(handle, Order.LAZY, new Frame.Count(handle.name, REFILL_WEIGHT));
        }
        if (handle.refill != Position.NONE) {
            takeRefill(handle);
        }
        long share = (long) Math.sqrt((double) handle.weight);
        handle.weight -= share;
        return handle.copy(share);
    }

    /** Forks a promise's handle, for a place that will forward to it. */
    Resolution.Onward fork(Handle handle, boolean isForThisKernel) {
        long hold = emit(handle, Order.ASIDE, new Frame.Count(handle.name, 1));
        return isForThisKernel
                ? new Resolution.Onward(handle.name, handle.home, hold)
                : new Resolution.Onward(handle.name, handle.home, hold, handle.fence(), false);
    }

    /**
     * Subscribes and counts a promise's new holder, and returns that frame's position. No call follows it, since the giver's
     * own count keeps the place meanwhile. It follows the giver's own watch: a value that holds its own promise starts a new
     * watch with each answer, until that first one has been answered.
     */
    long watchFor(Handle handle, Watcher watcher) {
        handle.prune(links);
        handle.refill = links.post(handle.home, Fence.with(handle.followed(), handle.refill), true)
                .fill(new Frame.Watch(handle.name, true, watcher));
        return handle.refill;
    }

    /** Adds a copy of the same object to a handle. */
    void join(Handle handle, Copy.OfObject copy) {
        handle.weight += copy.weight();
        follow(handle, copy.home() == handle.home ? copy.fence() : reconcile(handle, copy));
        if (handle.weight > EXCESS_WEIGHT) {
            emit(handle, Order.LAZY, new Frame.Count(handle.name, REFILL_WEIGHT - handle.weight));
            handle.weight = REFILL_WEIGHT;
        }
    }

    /** Turns a handle to where its object was last heard to be. It must have weight. */
    void steer(Handle handle) {
        int home = hintFor(handle);
        if (home != Homes.NOWHERE && !abandonments.has(home)) {
            redirect(handle, home);
        }
    }

    /** A hint may be from before its object came here. */
    private int hintFor(Handle handle) {
        int home = homes.hint(handle.name);
        boolean leadsAway = home != Homes.NOWHERE && home != self && home != handle.home;
        return leadsAway && exports.isHere(handle.name) ? self : home;
    }

    /** Whether {@link #steered} can change any copy. */
    boolean steersCopies() {
        return homes.hasRedirects();
    }

    /** Turns a copy away from an abandoned kernel. The one that it goes to may be too new to know where its object is. */
    Copy steered(Copy copy) {
        if (!(copy instanceof Copy.OfObject object) || !abandonments.has(object.home())) {
            return copy;
        }
        Handle handle = open(Handle.of(object));
        steer(handle);
        return handle.copy(handle.weight);
    }

    /** Has the kernel that a vat has left delete one of that vat's tickets. */
    void forgetAt(int kernel, long ticket) {
        links.post(kernel, Fence.NONE, false).fill(new MoveFrame.Forget(ticket));
    }

    /** Makes a handle's next frame follow more positions. */
    void follow(Handle handle, long[] fence) {
        handle.setFence(Fence.union(handle.fence(), fence));
        handle.prune(links);
        if (handle.fence().length > WIDEST_FENCE) {
            emit(handle, Order.FENCED, new Frame.Count(handle.name, 0));
        }
    }

    /** Gives a handle's weight back to its home, and returns the position of that frame. */
    long drop(Handle handle) {
        if (!abandonments.isEmpty()) {
            steer(handle);
        }
        long weight = handle.wholeWeight();
        giveUp(handle);
        return emit(handle, Order.LAZY, new Frame.Count(handle.name, -weight));
    }

    /** Gives up a promise's handle together with its watch, and returns the position of that frame. */
    long close(Handle handle, long ticket, Frame.Reach reach) {
        if (reach == Frame.Reach.MARKER && handle.refill != Position.NONE) {
            // Direct calls wait for the marker, so it must not wait for the giver.
            emit(handle, Order.ASIDE, new Frame.Close(handle.name, false, ticket, reach, Via.NONE));
            return close(handle, ticket, Frame.Reach.WATCH);
        }
        giveUp(handle);
        return emit(handle, orderOf(reach), new Frame.Close(handle.name, true, ticket, reach, Via.NONE));
    }

    /** Readies a handle for its last frame, which must not subtract a count before the giver has added it. */
    private static void giveUp(Handle handle) {
        if (Names.isPromise(handle.name) && handle.refill != Position.NONE) {
            handle.setFence(Fence.with(handle.fence(), handle.refill));
        }
        handle.weight = 0;
        handle.refill = Position.NONE;
    }

    static Order orderOf(Frame.Reach reach) {
        return reach == Frame.Reach.MARKER || reach == Frame.Reach.SEVERED ? Order.ASIDE : Order.LAZY;
    }

    /** Brings a handle and a copy to one home, and returns the copy's fence there. The wrong one would only cost a detour. */
    private long[] reconcile(Handle handle, Copy.OfObject copy) {
        Handle arrived = open(Handle.of(copy));
        if (arrived.home == handle.home || Names.kind(handle.name) == Names.Kind.RESOLVER) {
            return arrived.fence();
        }
        int home = handle.home == self && exports.isHere(handle.name) ? self : hintFor(handle);
        if (home == Homes.NOWHERE) {
            home = arrived.home == self || arrived.home != homes.makerOf(copy.name()) ? arrived.home : handle.home;
        }
        if (abandonments.has(home)) {
            home = abandonments.has(handle.home) ? arrived.home : handle.home;
        }
        redirect(arrived, home);
        redirect(handle, home);
        return arrived.fence();
    }

    /** Changes an object's handle to another home. If frames may be on the old way, a splice there waits for a close behind them. */
    void redirect(Handle handle, int kernel) {
        int home = aliases.of(kernel);
        if (handle.home == home) {
            return;
        }
        handle.prune(links);
        long splice = Position.NONE;
        if (handle.followed().length > 0 && abandonments.has(handle.home)) {
            // Those frames may be lost, and so is this position.
            splice = Position.lost(handle.home);
        } else if (handle.followed().length > 0) {
            long ticket = store.fresh(Names.Kind.RECORD);
            emit(handle, Order.ASIDE, new Frame.Close(handle.name, false, ticket, Frame.Reach.MARKER, Via.NONE));
            splice = links.post(home, Fence.NONE, true)
                    .fill(new Frame.Splice(handle.name, ticket, Frame.Splice.UNTIL_CLOSED));
        }
        turn(handle, home, splice);
    }

    /** Readies a handle that comes from a row or a frame. Its home may be an alias, which that of one in use never is. */
    Handle open(Handle handle) {
        int home = aliases.of(handle.home);
        if (home != handle.home) {
            turn(handle, home, aliases.translate(handle.home, handle.followed()));
        }
        return handle;
    }

    Entry readEntry(Decoder in) {
        Entry entry = Entry.read(in);
        int storedHome = entry.handle.home;
        if (open(entry.handle).home != storedHome) {
            entry.lastFrame = 0;
        }
        return entry;
    }

    Place readPlace(Decoder in) {
        Place place = Place.read(in);
        place.forwarder = place.forwarder == null ? null : open(place.forwarder);
        return place;
    }

    /** Gives a handle a new home, where {@code splice} replaces its whole fence and any refill. */
    private static void turn(Handle handle, int home, long splice) {
        if (handle.refill != Position.NONE) {
            handle.weight += splice == Position.NONE ? REFILL_WEIGHT : 0;
            handle.refill = splice;
        }
        handle.home = home;
        handle.fenceAt(splice);
    }

    /** Weight that the home may not have counted yet is used only as a last resort, and then behind a fence. */
    private void takeRefill(Handle handle) {
        if (!links.isKnownPassed(handle.home, handle.refill)) {
            if (handle.weight > 1) {
                return;
            }
            handle.setFence(Fence.with(handle.fence(), handle.refill));
            links.hurry(handle.home);
        }
        handle.weight += REFILL_WEIGHT;
        handle.refill = Position.NONE;
    }
}
