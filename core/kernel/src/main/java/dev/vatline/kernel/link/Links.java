package dev.vatline.kernel.link;

import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.LostHistoryException;
import dev.vatline.kernel.Output;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.Workload.LinkWait;
import dev.vatline.kernel.flow.Grants;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This kernel's links: each frame gets a position, is kept until it is acknowledged, and arrives once. Frames to itself need
 * no packet, but they get positions and go through the gate like any other.
 */
public final class Links {
    public final Backpressure backpressure = new Backpressure(() -> this.nowMillis, this::tell, this::probe);

    private final int self;
    private final Store store;
    private final Settings settings;
    private final Gate gate;
    private final Abandonments abandonments;
    private final Aliases aliases;
    private final RunQueue agenda;
    private final Grants grants;
    private final Flight.Total flying = new Flight.Total();
    private final ArrivedChunks arrivedChunks;
    private final Doubts doubts;
    private final Table<Outbox.Marks> marks;
    private final Table<Bundle> bundles;
    private final Table<HeavyRuns.Run> heavyRuns;
    private final Table<Skips.Skip> skips;
    private final Skips ownSkips;
    private final Map<Integer, Link> links = new HashMap<>();
    private final List<Link> touched = new ArrayList<>();
    private final Set<Link> backlogged = new LinkedHashSet<>();
    private final NavigableSet<Link> waiting = new TreeSet<>(
            Comparator.<Link>comparingLong(link -> link.scheduledMillis).thenComparingInt(link -> link.peer));
    private final Deque<Envelope> local = new ArrayDeque<>();
    private final Deque<Envelope> returned = new ArrayDeque<>();
    private final Encoder encoder = new Encoder(1024);
    private long touchedDueMillis = Long.MAX_VALUE;
    private long nearestDueMillis = Long.MAX_VALUE;
    private long nowMillis;

    /** No link is crowded from this time on. */
    private long crowdedUntilMillis = Long.MIN_VALUE;

    /** @param waitingWork how many turns and other tasks could run now */
    public Links(
            Store store,
            Settings settings,
            Gate gate,
            Abandonments abandonments,
            Aliases aliases,
            RunQueue agenda,
            LongSupplier waitingWork) {
        this.abandonments = abandonments;
        this.aliases = aliases;
        this.self = store.kernel();
        this.store = store;
        this.settings = settings;
        this.gate = gate;
        this.agenda = agenda;
        grants = new Grants(
                settings.chunkBytes(),
                settings.caps().leavingBytes(),
                () -> waitingWork.getAsLong() + gate.movingFrames());
        arrivedChunks = new ArrivedChunks(store);
        doubts = new Doubts(store);
        marks = store.table(Space.LINKS, Outbox.Marks::write, Outbox.Marks::read);
        bundles = store.table(Space.OUTBOXES, Bundle::write, Bundle::read);
        heavyRuns = store.table(Space.HEAVY_RUNS, HeavyRuns.Run::write, HeavyRuns.Run::read);
        skips = store.table(Space.SKIPS, Skips.Skip::write, Skips.Skip::read);
        ownSkips = new Skips(self, store, doubts, skips, gate.oldSkips);
    }

    /** Picks up where the last leader stopped. */
    public void resume() {
        List<Key> peers = marks.allKeys();
        // The allowance depends on how many there are.
        peers.forEach(key -> link((int) key.major()));
        peers.forEach(key -> routeChanged((int) key.major()));
    }

    public void setTime(long steadyMillis) {
        nowMillis = steadyMillis;
    }

    /**
     * Takes the next position on the link to a kernel, or to the one that its number {@linkplain Aliases stands for}. The envelope must be filled before the current step ends.
     *
     * @param isUrgent false if nothing waits for the frame, so that it can ride on later traffic
     */
    public Envelope post(int receiver, long[] after, boolean isUrgent) {
        if (receiver == self) {
            if (ownSkips.isDue()) {
                gate.skip(self, sent(self) + 1, ownSkips.take(sent(self)));
                ownSkips.putOldAway(sent(self));
            }
            Envelope envelope = new Envelope(self, Position.of(self, sent(self) + 1), after, agenda.flow());
            local.add(envelope);
            return envelope;
        }
        if (isClosed(receiver)) {
            return postToClosed(receiver, after, isUrgent);
        }
        store.noteChange();
        Link link = link(receiver);
        if (link.outbox.mustSkip()) {
            link.seal(encoder, nowMillis);
            link.outbox.skip();
        }
        link.transmitBy(nowMillis, isUrgent);
        touch(link);
        return link.outbox.post(self, after, agenda.flow());
    }

    private Envelope postToClosed(int receiver, long[] after, boolean isUrgent) {
        if (aliases.of(receiver) != receiver) {
            return post(aliases.of(receiver), Fence.of(aliases.translate(receiver, after)), isUrgent);
        }
        // The peer may be alive, and others may not have abandoned it yet. So the position is one that never passes.
        returned.add(new Envelope(receiver, Position.of(self, sent(receiver) + 1), after, agenda.flow()));
        return returned.getLast();
    }

    /** Sends the lazy frames to a kernel without delay, as something has come to wait for one. */
    public void hurry(int receiver) {
        if (receiver != self) {
            link(receiver).transmitBy(nowMillis, true);
            touch(link(receiver));
        }
    }

    /** Notes that a step of a chain has been posted. A wait would add up over its hops, so its receiver counts as near. */
    public void noteChain(int receiver) {
        if (receiver != self) {
            nearestDueMillis = 0;
        }
    }

    /** Notes a call that has been posted, for the {@link Backpressure}. */
    public void noteCall(Envelope call, long target) {
        Link link = nowMillis < crowdedUntilMillis ? links.get(call.receiver()) : null;
        backpressure.noteSend(call, target, link != null && link.slowsSenders(nowMillis) ? link : null);
    }

    /** The next frame that this kernel has sent to itself. It must go to the gate at once. */
    public @Nullable Envelope takeLocal() {
        return local.poll();
    }

    /** The next frame that was posted to an abandoned kernel, and so goes nowhere. */
    public @Nullable Envelope takeReturned() {
        return returned.poll();
    }

    public boolean isAbandoned(int kernel) {
        return abandonments.has(kernel);
    }

    /** Ends the link to a kernel for good, in both directions. Returns false if it had ended already. */
    public boolean abandon(int peer) {
        if (abandonments.has(peer)) {
            return false;
        }
        Link link = link(peer);
        link.seal(encoder, nowMillis);
        link.abandon();
        saveMarks(link);
        waiting.remove(link);
        touched.remove(link);
        backlogged.remove(link);
        arrivedChunks.removeAfter(peer, 0);
        abandonments.releaseReport(peer, Long.MAX_VALUE);
        agenda.add(RunQueue.Kind.ABANDONED_LINK, peer);
        abandonments.put(peer, Abandonments.Stage.WAITING);
        return true;
    }

    /** Does one step of an agenda's task. Returns frames that an abandoned kernel may or may not have had. */
    public List<Envelope> discardSome(int peer) {
        Outbox outbox = link(peer).outbox;
        if (outbox.acknowledged() == outbox.sent()) {
            return List.of();
        }
        List<Envelope> frames = outbox.discardOldest(self);
        store.noteBytes(frames.stream().mapToLong(Envelope::roughCost).sum());
        saveMarks(link(peer));
        agenda.add(RunQueue.Kind.ABANDONED_LINK, peer);
        return frames;
    }

    /** Whether frames that follow those of {@code peer} may still be leaving the gate. */
    public boolean isReleasingAfter(int peer) {
        return gate.isReleasingAfter(peer);
    }

    /** Has the frames that follow an abandoned kernel's lost ones stranded as they leave the gate. */
    public void giveUpOn(int peer, boolean hasRelays) {
        if (abandonments.has(peer)) {
            gate.giveUpOn(peer, hasRelays);
        }
    }

    /** Notes that a frame has left the gate stranded, and tells its sender before it can hear that the frame passed. */
    public void strand(long position) {
        int sender = Position.sender(position);
        abandonments.strand(self, position);
        if (sender != self && !isClosed(sender)) {
            long notice = post(sender, Fence.NONE, true).fill(new Frame.Stranded(position));
            abandonments.holdReport(position, Position.sequence(notice));
        }
    }

    /** Whether a position, on any link into {@code home}, is known here to be lost or stranded. */
    public boolean isKnownStranded(int home, long position) {
        return home == self ? gate.isLostOrStranded(position) : abandonments.isStranded(home, position);
    }

    /** The last sequence number that has been given out on the link to a kernel. */
    public long sent(int receiver) {
        return receiver == self
                ? gate.received(self) + local.size()
                : link(receiver).outbox.sent();
    }

    /** This kernel's frames up to this sequence number are known to have passed the receiver's gate, or never will. */
    public long passed(int receiver) {
        if (isClosed(receiver)) {
            return Long.MAX_VALUE;
        }
        return receiver == self ? gate.passed(self) : link(receiver).outbox.passed();
    }

    /** Up to this sequence number, the receiver has said which of this kernel's frames have passed and which are stuck. */
    public long reported(int receiver) {
        StuckFrames stuck = stuckAt(receiver);
        return Math.max(passed(receiver), stuck == null ? 0 : stuck.through);
    }

    /** Whether one of this kernel's frames is known to have passed, with those before it on the same handle. */
    public boolean hasPassed(int receiver, long target, long sequence) {
        if (sequence <= passed(receiver)) {
            return true;
        }
        StuckFrames stuck = stuckAt(receiver);
        return stuck != null && stuck.hasPassed(target, sequence);
    }

    private @Nullable StuckFrames stuckAt(int receiver) {
        return receiver == self ? gate.stuck(self) : isClosed(receiver) ? null : link(receiver).stuck;
    }

    /** Whether a position, on any link into {@code home}, is known here to have passed. */
    public boolean isKnownPassed(int home, long position) {
        if (abandonments.isStranded(home, position)) {
            return false;
        }
        if (home == self) {
            return gate.hasPassed(position);
        }
        if (Position.sender(position) != self) {
            return false;
        }
        // A fence that is handed back may name a frame which this kernel has lost.
        Outbox outbox = link(home).outbox;
        return Position.sequence(position) <= outbox.passed() && !outbox.skips.has(Position.sequence(position));
    }

    /** Takes a packet, and gives {@code arrivals} each frame that has not come before. */
    public void receive(int peer, byte[] bytes, Consumer<Envelope> arrivals) {
        if (peer == self || peer < 0 || peer >= Names.MAX_KERNELS) {
            throw new MalformedException("kernel " + self + " has no link from kernel " + peer);
        }
        if (isClosed(peer)) {
            return;
        }
        Packet packet = Packet.decode(bytes);
        List<Fork> forks = packet.forks().isEmpty()
                ? List.of()
                : Fork.ahead(packet.forks(), link(peer).outbox.passedStamp());
        boolean isForked =
                !forks.isEmpty() && gate.highest(peer) > forks.getFirst().after();
        if (!forks.isEmpty() && !isForked) {
            // They could only be parts of bundles that the peer has lost.
            arrivedChunks.removeAfter(peer, forks.getFirst().after());
        }
        List<List<Envelope>> opened = new ArrayList<>();
        for (Chunk chunk : isForked ? List.<Chunk>of() : packet.chunks()) {
            opened.add(isNew(peer, chunk) ? arrivedChunks.open(peer, chunk) : List.of());
        }
        Link link = link(peer);
        long mostSent = link.outbox.mostSent(packet.passedStamp());
        if (packet.report().highest() > mostSent || packet.acknowledged() > gate.received(peer)) {
            throw new LostHistoryException("kernel " + peer + " has had "
                    + packet.report().highest() + " frames from kernel "
                    + self + " and has been told that " + packet.acknowledged() + " of its own arrived, but kernel "
                    + self + " remembers " + mostSent + " and " + gate.received(peer));
        }
        link.heard(packet, opened, nowMillis);
        for (SlowObjects.Notice notice : packet.slowObjects()) {
            backpressure.objects.hear(notice, peer, nowMillis);
        }
        if (isForked) {
            link.oweReport(nowMillis, true);
        } else if (!forks.isEmpty()) {
            link.outbox.passPeersFork(forks.getLast().stamp());
        }
        if (abandonments.releaseReport(peer, link.outbox.acknowledged())) {
            link.oweReport(nowMillis, false);
        }
        touch(link);
        for (int i = 0; i < opened.size(); i++) {
            take(peer, packet.chunks().get(i), opened.get(i), arrivals);
        }
    }

    /** Lets a peer hear, in good time, that a frame of its own has left the gate. */
    public void reportPassed(int peer) {
        if (peer != self) {
            link(peer).oweReport(nowMillis, false);
            touch(link(peer));
        }
    }

    /** Has every link's next frame start a {@link Fork}. */
    public void doubt() {
        doubts.add();
    }

    /** Has every link {@linkplain Skips skip}, before its next frame, the positions that lost commits may have used. */
    public void skipLost(boolean isOverride) {
        doubts.addLoss(isOverride);
    }

    /** The last term in which the rows had changed, until {@link #lead}. Zero if that is not known. */
    public int lastTerm() {
        return doubts.lastTerm();
    }

    /** Notes this leader's term, and {@linkplain #doubt doubts} if the rows last changed in another. */
    public void lead(int term) {
        doubts.lead(term);
    }

    /** Asks for a report from a peer that has not been heard, and returns whether it did. */
    public boolean inquire(int peer) {
        if (peer == self || isClosed(peer) || link(peer).isHeard()) {
            return false;
        }
        link(peer).ask(nowMillis);
        touch(link(peer));
        return true;
    }

    public void routeChanged(int peer) {
        if (peer != self) {
            link(peer).reroute(nowMillis);
            backpressure.objects.forgetWordsOf(peer);
            touch(link(peer));
        }
    }

    /** When a seal next has something to put out, by the steady clock, or Long.MAX_VALUE. */
    public long dueMillis() {
        long linkMillis =
                Math.min(touchedDueMillis, waiting.isEmpty() ? Long.MAX_VALUE : waiting.first().scheduledMillis);
        return Math.min(linkMillis, grants.dueMillis(nowMillis));
    }

    /** The shortest round trip of the links that have just been given something to send at once, or zero. */
    public long nearestDueMillis() {
        return nearestDueMillis == Long.MAX_VALUE ? 0 : nearestDueMillis;
    }

    /** Stores the new frames, and puts out the packets that are due. They ask for {@code gapMillis} between those that come back. */
    public void seal(int gapMillis, List<Output> outputs) {
        backpressure.review(nowMillis);
        grants.grant(nowMillis, peer -> {
            link(peer).oweReport(nowMillis, true);
            touch(link(peer));
        });
        while (!waiting.isEmpty() && waiting.first().scheduledMillis <= nowMillis + settings.earlyMillis()) {
            touch(waiting.first());
        }
        for (Link link : touched) {
            link.seal(encoder, nowMillis);
            crowdedUntilMillis = Math.max(crowdedUntilMillis, link.crowdedUntilMillis());
            saveMarks(link);
            link.transmit(nowMillis, gapMillis, outputs);
            if (link.isBacklogged(nowMillis)) {
                backlogged.add(link);
            }
            link.isTouched = false;
            link.scheduledMillis = link.dueMillis();
            if (link.scheduledMillis != Long.MAX_VALUE) {
                waiting.add(link);
            }
        }
        doubts.seal();
        touched.clear();
        nearestDueMillis = Long.MAX_VALUE;
        touchedDueMillis = Long.MAX_VALUE;
    }

    /** Whether more from a flow to a kernel would only join a long queue of its own. */
    public boolean isBehind(long flow, int receiver) {
        return !backlogged.isEmpty() && receiver != self && isBehind(flow, link(receiver));
    }

    /** Whether that is so for any kernel. */
    public boolean isBehind(long flow) {
        return isAnyBehind() && backlogged.stream().anyMatch(link -> isBehind(flow, link));
    }

    public boolean isAnyBehind() {
        if (!backlogged.isEmpty()) {
            backlogged.removeIf(link -> !link.isBacklogged(nowMillis));
        }
        return !backlogged.isEmpty();
    }

    /** The size of the sealed frames that a kernel has not acknowledged. */
    public long backlogBytes(int receiver) {
        return receiver == self || isClosed(receiver)
                ? 0
                : link(receiver).outbox.backlogBytes();
    }

    long framesBetween(int receiver, long after, long through) {
        return link(receiver).outbox.skips.framesBetween(after, through);
    }

    long received(int sender) {
        return gate.received(sender);
    }

    /** How long frames to a kernel have waited with no acknowledgment of any. */
    public long stalledMillis(int peer) {
        Link link = links.get(peer);
        return link == null ? 0 : link.stalledMillis(nowMillis);
    }

    /** The kernels that have acknowledged nothing for this long, though frames wait for them. */
    public List<Integer> stalledPeers(long leastMillis) {
        return links.values().stream()
                .filter(link -> link.stalledMillis(nowMillis) >= leastMillis)
                .map(link -> link.peer)
                .sorted()
                .toList();
    }

    public Optional<LinkWait> longestWait() {
        return links.values().stream()
                .filter(link -> !isClosed(link.peer))
                .map(link -> new LinkWait(link.peer, link.waitMillis(nowMillis), link.crowdedMillis(nowMillis)))
                .filter(wait -> wait.longerMillis() > 0)
                .max(Comparator.comparingLong(LinkWait::longerMillis).thenComparingInt(LinkWait::receiver));
    }

    public List<Integer> peersAwaitedInVain() {
        return gate.sendersOfAwaitedSkips();
    }

    public long unacknowledgedFrames() {
        return links.values().stream()
                .mapToLong(link -> link.outbox.unacknowledgedFrames())
                .sum();
    }

    /** Release 0.6.0 cannot read a packet with a notice. */
    private void tell(SlowObjects.Notice notice, int peer) {
        if (peer != self && !isClosed(peer) && store.version() >= Versions.V7) {
            link(peer).tell(notice, nowMillis);
            touch(link(peer));
        }
    }

    /** Asks a peer for a report, since an idle link would not notice its silence. Returns whether it has been answering. */
    private boolean probe(int peer) {
        if (isClosed(peer)) {
            return false;
        }
        Link link = link(peer);
        link.ask(nowMillis);
        touch(link);
        return link.isAnswering(nowMillis);
    }

    private boolean isBehind(long flow, Link link) {
        return link.isBacklogged(nowMillis) && link.outbox.unsent.hasBacklog(flow);
    }

    private void take(int peer, Chunk chunk, List<Envelope> frames, Consumer<Envelope> arrivals) {
        if (!isNew(peer, chunk)) {
            return;
        }
        if (chunk.isSkip()) {
            gate.skip(peer, chunk.firstSequence(), chunk.lastSequence());
        } else if (frames.isEmpty()) {
            arrivedChunks.add(peer, chunk);
        } else {
            arrivedChunks.remove(peer, chunk);
            frames.forEach(arrivals);
        }
    }

    /** Duplicates are dropped by their positions. */
    private boolean isNew(int peer, Chunk chunk) {
        return gate.lacks(peer, chunk.firstSequence(), chunk.lastSequence());
    }

    private boolean isClosed(int peer) {
        return abandonments.has(peer) || aliases.of(peer) != peer;
    }

    private Link link(int peer) {
        Link link = links.get(peer);
        if (link == null) {
            Outbox outbox = new Outbox(
                    peer,
                    store,
                    settings.blobBytes(),
                    bundles,
                    new HeavyRuns(heavyRuns, peer, store.partBytes()),
                    doubts,
                    new Skips(peer, store, doubts, skips, gate.oldSkips),
                    storedMarks(peer));
            link = new Link(peer, outbox, settings, gate, grants, new Flight(flying));
            links.put(peer, link);
        }
        return link;
    }

    private void saveMarks(Link link) {
        Outbox.Marks stored = storedMarks(link.peer);
        Outbox.Marks now = link.outbox.marks();
        if (!now.equals(stored)) {
            now.checkAfter(stored);
            marks.put(link.peer, 0, now);
        }
    }

    private Outbox.Marks storedMarks(int peer) {
        return Objects.requireNonNullElse(marks.peek(peer, 0), Outbox.Marks.START);
    }

    private void touch(Link link) {
        if (isClosed(link.peer)) {
            return;
        }
        if (!link.isTouched) {
            link.isTouched = true;
            waiting.remove(link);
            touched.add(link);
        }
        touchedDueMillis = Math.min(touchedDueMillis, link.dueMillis());
        if (link.dueMillis() <= nowMillis) {
            nearestDueMillis = Math.min(nearestDueMillis, link.roundTripMillis());
        }
    }
}
