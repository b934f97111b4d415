package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.Abandonments;
import dev.vatline.kernel.link.AwaitedFrames;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Queues;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Span;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.wire.Outcome;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Removes the entries that nothing mentions.
 *
 * <p>An entry lingers while frames sent through it could still be overtaken. Bob's handler is given an account, sends a
 * deposit and keeps nothing. If it is given the same account again, its second deposit must follow the first, and only
 * the old entry's fence says so.
 */
public final class Retirement {
    private static final int STEP_ENTRIES = 64;
    private static final int KEPT_ENTRIES = 512;
    private static final int NO_QUEUE = -1;

    /** Added to a peer's number, for the queue of the entries whose own frames are stuck there. They must not hold up the others. */
    private static final int STUCK = Names.MAX_KERNELS;

    /** The queue of the entries that a step had no room for. They wait for no frame, so none may hold them up. */
    private static final int PUT_OFF = 2 * Names.MAX_KERNELS;

    /** The queue of the entries whose calls an abandoned kernel may have relayed. Only a {@link Survey} can tell that none is left. */
    private static final int UNTIL_REPAIRED = PUT_OFF + 1;

    /** An entry to look at again when this kernel's frames to one peer have passed up to {@code sequence}. */
    private record Lingerer(long sequence, long holder, long name) {}

    private final int self;
    private final Store store;
    private final RunQueue agenda;
    private final Links links;
    private final Abandonments abandonments;
    private final Homes homes;
    private final Handles handles;
    private final CLists clists;
    private final Shortening shortening;
    private final Loops loops;
    private final UnseenResults unseen;
    private final SpareWatches spareWatches;
    private final KinSweep kinSweep;
    private final Table<Boolean> kept;
    private final Table<Span> spans;
    private final Queues<Lingerer> lingerers;
    private boolean hasOwnRelayEnded;

    public Retirement(
            Store store,
            RunQueue agenda,
            Links links,
            Abandonments abandonments,
            Homes homes,
            Handles handles,
            CLists clists,
            Shortening shortening,
            Loops loops,
            UnseenResults unseen,
            SpareWatches spareWatches,
            KinSweep kinSweep) {
        this.self = store.kernel();
        this.agenda = agenda;
        this.links = links;
        this.abandonments = abandonments;
        this.homes = homes;
        kept = store.table(Space.KEPT_ENTRIES, (always, out) -> out.flag(always), Decoder::flag);
        this.handles = handles;
        this.store = store;
        this.clists = clists;
        this.shortening = shortening;
        this.loops = loops;
        this.unseen = unseen;
        this.spareWatches = spareWatches;
        this.kinSweep = kinSweep;
        spans = store.table(Space.LINGERING_SPANS, Span::write, Span::read);
        lingerers = new Queues<>(store.table(
                Space.LINGERING,
                (it, out) -> out.number(it.sequence).name(it.holder).name(it.name),
                in -> new Lingerer(in.number(), in.name(), in.name())));
    }

    /** Looks at one entry that may have lost its last mention, and returns false if there was none. */
    boolean sweepOne() {
        Key key = clists.takeDoubtful();
        if (key == null) {
            clists.drops.endStep();
            if (hasOwnRelayEnded) {
                hasOwnRelayEnded = false;
                notePassed(self);
            }
            return false;
        }
        Entry entry = clists.peek(key.major(), key.minor());
        if (entry != null && entry.mentions == 0 && clists.labels.holdOldBreak(key.major(), entry)) {
            return true;
        }
        if (entry != null && entry.mentions == 0 && lingers(key.major()) && isLink(entry) && clists.drops.isSpent()) {
            putOff(key);
        } else if (entry != null && entry.mentions == 0) {
            retire(key.major(), Objects.requireNonNull(clists.edit(key.major(), key.minor())), lingers(key.major()));
        } else if (entry != null && entry.mayLoop && entry.outcome instanceof Outcome.Data) {
            loops.cut(key.major(), key.minor());
        }
        return true;
    }

    /** Removes an entry of a vat that will never send again, whatever mentions it. */
    public void abandon(long vat, long name, boolean isSession) {
        Entry entry = Objects.requireNonNull(clists.edit(vat, name));
        if (isSession) {
            unseen.holderEnded(entry, true);
        } else {
            unseen.letGo(vat, entry, entry.isUnresolved());
        }
        retire(vat, entry, false);
    }

    /** An entry's row as a vat's target is sent it. One for the vat's own object loses the positions that have passed here. */
    public byte @Nullable [] forTarget(long vat, long name, byte @Nullable [] row) {
        if (row == null || Names.kind(name) != Names.Kind.OBJECT) {
            return row;
        }
        Entry entry = Decoder.whole(row, handles::readEntry);
        if (!handles.isAtHome(entry.handle) || !handles.isOwn(vat, entry.handle)) {
            return row;
        }
        entry.handle.prune(links);
        return entry.encode();
    }

    /** Stores an entry that a vat's source has copied, or removes it if {@code row} is null. */
    public void putCopy(long vat, long name, byte @Nullable [] row, int source) {
        Entry entry = row == null ? null : Decoder.whole(row, handles::readEntry);
        if (entry != null) {
            entry.arriveFrom(source);
            handles.bringAlong(vat, entry.handle);
            spareWatches.note(vat, entry);
        }
        kinSweep.beforeCopy(vat, name, entry);
        clists.putCopy(vat, name, entry);
        if (entry != null && entry.mentions == 0) {
            kept.put(vat, name, true);
        } else {
            kept.remove(vat, name);
        }
    }

    /** Adds the last frames of an entry whose vat has left. Its copy is kept at the vat's new home until they have passed. */
    public void awaitFrames(long vat, long name, AwaitedFrames awaited) {
        Entry entry = Objects.requireNonNull(clists.peek(vat, name));
        // One that was let go and has been given again may have turned to another home since.
        long lastFrame = entry.handle.weight == 0 ? entry.lastFrame : 0;
        awaited.add(links, entry.handle.home, name, lastFrame);
        for (long position : entry.handle.followed()) {
            if (Position.sender(position) == self && Position.sequence(position) > lastFrame) {
                awaited.add(links, entry.handle.home, name, Position.sequence(position));
            }
        }
        if (entry.outcome instanceof Outcome.Reference(long object)) {
            awaited.add(links, entry.lastDirectKernel(object), object, entry.lastDirectSequence());
        }
    }

    /** Looks again at some entries that were kept for a move to settle, and returns whether there may be more. */
    public boolean reviewKept(long vat) {
        long[] names = kept.minors(vat, 0, KEPT_ENTRIES);
        for (long name : names) {
            kept.remove(vat, name);
            clists.doubt(vat, name);
        }
        return names.length == KEPT_ENTRIES;
    }

    /** Whether a watcher is for a vat here that made its promise, and has let it go since. */
    boolean hasLetGo(Watcher watcher) {
        long vat = watcher.holder();
        // A result that a vat or a host only awaits may have no entry yet.
        boolean hadEntry = vat != Names.NONE && !Names.isPromise(vat) && !Names.isSystemVat(vat) && !watcher.isSole();
        return hadEntry
                && watcher.kernel() == self
                && homes.isHere(vat)
                && clists.peek(vat, watcher.ticket()) == null
                && !isImplied(vat, watcher.ticket());
    }

    /** Whether a step stands for a promise's entry, as it does for a witness's. */
    private boolean isImplied(long vat, long promise) {
        return store.tableOf(Space.CONTINUATIONS).peek(vat, Names.beside(promise, 0, Names.Kind.RECORD)) != null;
    }

    /** As {@link #notePassed} for this kernel, when the step ends. One packet can end many relays, and each look may list the gate. */
    void noteOwnRelayEnded() {
        hasOwnRelayEnded = true;
    }

    /** Notes that more of this kernel's frames may have passed at a peer. */
    public void notePassed(int peer) {
        if (dueQueue(peer) != NO_QUEUE) {
            agenda.add(RunQueue.Kind.LINGERING, peer);
        }
    }

    /** Does one step of an agenda's task. */
    public void review(int peer) {
        int queue = dueQueue(peer);
        if (queue == NO_QUEUE) {
            return;
        }

        long mentions = 0;
        for (int i = 0; i < STEP_ENTRIES && mentions < Drops.STEP_MENTIONS && isDue(queue); i++) {
            Span span = Objects.requireNonNull(spans.edit(queue, 0));
            Lingerer lingerer = lingerers.pop(queue, span);
            if (span.isEmpty()) {
                spans.remove(queue, 0);
            }
            Entry entry = homes.isHere(lingerer.holder) ? clists.edit(lingerer.holder, lingerer.name) : null;
            if (entry != null) {
                entry.isLingering = false;
                mentions += entry.outcome instanceof Outcome.Data data ? data.references().length : 0;
                clists.doubt(lingerer.holder, lingerer.name);
            }
        }
        notePassed(peer);
    }

    /** A place sends no calls through its c-list, so it has nothing to overtake. */
    private static boolean lingers(long holder) {
        return !Names.isPromise(holder);
    }

    /** Whether retiring it would drop more: it may be one of the {@link Drops}' lots, or hold the next promise of a stream. */
    private static boolean isLink(Entry entry) {
        return entry.outcome instanceof Outcome.Data data && data.references().length > 0;
    }

    private void putOff(Key entry) {
        Span span = spans.editOrAdd(PUT_OFF, 0, Span::new);
        if (span.isEmpty()) {
            agenda.add(RunQueue.Kind.LINGERING, self);
        }
        lingerers.push(PUT_OFF, span, new Lingerer(0, entry.major(), entry.minor()));
    }

    private void retire(long holder, Entry entry, boolean mayLinger) {
        unseen.letGo(holder, entry, true);
        Handle handle = entry.handle;
        if (entry.isUnresolved()) {
            if (mayLinger && entry.isShared && entry.calls > 0) {
                return;
            }
            shortening.leaveOldPath(holder, entry, null, false);
        } else if (entry.outcome == null) {
            if (handle.weight > 0) {
                long drop = handles.drop(handle);
                entry.lastFrame = handle.fence().length == 0 ? 0 : Position.sequence(drop);
            }
            if (mayLinger && waitsFor(handle.home, handle.name, entry.lastFrame, holder, entry)) {
                return;
            }
            if (mayLinger) {
                // A vat's own object remembers a loss without the entry.
                if (mayBeRelayed(holder, handle.name) && !handles.isOwn(holder, handle)) {
                    awaitRepair(holder, entry);
                    return;
                }
                handles.keepStranded(holder, entry);
            }
        } else if (mayLinger && entry.isShared && entry.outcome instanceof Outcome.Reference(long object)) {
            if (waitsFor(handle.home, handle.name, entry.lastFrame, holder, entry)
                    || waitsFor(entry.lastDirectKernel(object), object, entry.lastDirectSequence(), holder, entry)) {
                return;
            }
            if ((entry.lastDirectSequence() > 0 || entry.origin != Homes.NOWHERE) && mayBeRelayed(holder, object)) {
                awaitRepair(holder, entry);
                return;
            }
        } else if (mayLinger && entry.isPinned && entry.isShared && entry.calls > 0) {
            return;
        }
        clists.remove(holder, entry);
    }

    private boolean waitsFor(int peer, long target, long sequence, long holder, Entry entry) {
        if (hasUnpassedFramesElsewhere(holder, entry)) {
            kept.put(holder, entry.handle.name, true);
            return true;
        }
        if (links.hasPassed(peer, target, sequence)) {
            return false;
        }
        if (!entry.isLingering) {
            entry.isLingering = true;
            int queue = sequence <= links.reported(peer) ? STUCK + peer : peer;
            Span span = spans.editOrAdd(queue, 0, Span::new);
            // No acknowledgment comes for the frames that a kernel sends to itself.
            if (queue == self && (span.isEmpty() || (links.reported(self) > links.passed(self) && isDue(self)))) {
                agenda.add(RunQueue.Kind.LINGERING, self);
            }
            lingerers.push(queue, span, new Lingerer(links.sent(peer), holder, entry.handle.name));
        }
        return true;
    }

    /** Whether a call that the holder must follow may be on its way from an abandoned kernel. A host's calls need no order. */
    private boolean mayBeRelayed(long holder, long object) {
        if (abandonments.isEmpty()
                || Names.kind(object) != Names.Kind.OBJECT
                || Names.isSystemVat(holder)
                || abandonments.lostRelay().isEmpty()) {
            return false;
        }

        Entry entry = Objects.requireNonNull(clists.edit(holder, object));
        // If the holder has moved, word of a stranded frame went to the kernel that it left.
        return handles.followsLoss(entry) || (entry.origin != Homes.NOWHERE && entry.handle.fence().length > 0);
    }

    private void awaitRepair(long holder, Entry entry) {
        if (!entry.isLingering) {
            entry.isLingering = true;
            Span span = spans.editOrAdd(UNTIL_REPAIRED, 0, Span::new);
            lingerers.push(UNTIL_REPAIRED, span, new Lingerer(0, holder, entry.handle.name));
        }
    }

    /** Whether the holder has moved here from another kernel, and what it sent from there may not have passed. */
    private boolean hasUnpassedFramesElsewhere(long holder, Entry entry) {
        return homes.hasMoved(holder) && entry.origin != Homes.NOWHERE && !homes.isSettled(holder);
    }

    private int dueQueue(int peer) {
        if (peer == self && isDue(PUT_OFF)) {
            return PUT_OFF;
        }
        if (peer == self && !abandonments.isEmpty() && isDue(UNTIL_REPAIRED)) {
            return UNTIL_REPAIRED;
        }
        return isDue(peer) ? peer : isDue(STUCK + peer) ? STUCK + peer : NO_QUEUE;
    }

    private boolean isDue(int queue) {
        Span span = spans.peek(queue, 0);
        if (span == null || queue == PUT_OFF) {
            return span != null;
        }
        if (queue == UNTIL_REPAIRED) {
            return abandonments.lostRelay().isEmpty();
        }
        return lingerers.get(queue, span.head()).sequence
                <= (queue < STUCK ? links.reported(queue) : links.passed(queue - STUCK));
    }
}
