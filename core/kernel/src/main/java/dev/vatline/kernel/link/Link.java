package dev.vatline.kernel.link;

import dev.vatline.base.Encoder;
import dev.vatline.kernel.Output;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.flow.Grants;
import dev.vatline.kernel.flow.Pacer;
import dev.vatline.kernel.flow.Window;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to send what to one peer, over a network that may lose, repeat or reorder packets. Nothing here is stored:
 * a new leader starts from the first unacknowledged frame.
 *
 * <p>Frames go again only on evidence: the route has changed, or the peer has heard a later packet and still lacks them. A
 * peer that is silent gets only small probes, less and less often, so being slow brings it no more work.
 */
final class Link {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int PACKET_BYTES = 256 << 10;

    private static final int MAX_DOUBLINGS = 2;

    /** The report on less than this waits longer for other traffic. */
    private static final int QUIET_BYTES = 8 << 10;

    /** A wait, or a silence, that no calm link has. */
    private static final long LONG_MILLIS = 1_000;

    final int peer;
    final Outbox outbox;
    private final Settings settings;
    private final Gate gate;
    private final Grants grants;
    private final Grants.Share share;
    private final Flight flight;
    private final Pacer pacer = new Pacer();
    private final Ages ages = new Ages();

    /** For the next packet, by object. */
    private final Map<Long, SlowObjects.Notice> notices = new LinkedHashMap<>();

    /** Its key in the set of links that wait for a time. */
    long scheduledMillis = NEVER;

    boolean isTouched;

    /** The peer's latest word on this link's frames that stay at its gate. It stays true. */
    @Nullable
    StuckFrames stuck;

    private long stuckMillis = Long.MIN_VALUE;
    private long lastSent;
    private long lastHeard;
    private long resentSequence;
    private long resentMillis;
    private long windowBytes;
    private long windowMillis;
    private long unreportedBytes;
    private long transmitMillis = NEVER;
    private long probeMillis = NEVER;
    private long owedSinceMillis = NEVER;
    private long silentSinceMillis = NEVER;
    private long packetMillis = Long.MIN_VALUE;

    /** When the peer last came back, after a silence or with a new leader. */
    private long resumedMillis;

    private long crowdedSinceMillis;
    private long crowdedUntilMillis = Long.MIN_VALUE;

    /** The peer's latest {@link Packet#gapMillis}. */
    private int gapMillis;

    private int probes;
    private boolean owesReport;
    private boolean asks;
    private boolean isBlocked;

    /** Whether a probe has found nothing heard. New frames then wait, to go in a few large packets when the peer answers. */
    private boolean isSilent;

    /** Whether light flows have used all that they may borrow. They then wait their turn, so heavy ones are never stopped. */
    private boolean isOverdrawn;

    /** Whether it has said that it waits for a grant, since it last sent a chunk. */
    private boolean hasAsked;

    Link(int peer, Outbox outbox, Settings settings, Gate gate, Grants grants, Flight flight) {
        this.peer = peer;
        this.outbox = outbox;
        this.settings = settings;
        this.gate = gate;
        this.grants = grants;
        this.flight = flight;
        share = grants.open(peer, () -> gate.parkedFrames(peer));
        windowBytes = grants.allowanceBytes();
    }

    long dueMillis() {
        return Math.min(Math.max(transmitMillis, gapEndMillis()), probeMillis);
    }

    long roundTripMillis() {
        return pacer.roundTripMillis();
    }

    /** How long frames have waited with no acknowledgment of any. */
    long stalledMillis(long nowMillis) {
        return owedSinceMillis == NEVER ? 0 : nowMillis - owedSinceMillis;
    }

    /** The age of the oldest frame that is not known to have passed the peer's gate. */
    long waitMillis(long nowMillis) {
        return ages.millisOf(outbox.passed() + 1, nowMillis);
    }

    /** How long it has been {@linkplain #reviewCrowding crowded}, or zero. */
    long crowdedMillis(long nowMillis) {
        return nowMillis < crowdedUntilMillis ? Math.max(0, nowMillis - crowdedSinceMillis) : 0;
    }

    long crowdedUntilMillis() {
        return crowdedUntilMillis;
    }

    boolean slowsSenders(long nowMillis) {
        return nowMillis < crowdedUntilMillis && isAnswering(nowMillis);
    }

    /** About how long a flow's call to an object waits to leave, on a crowded link. */
    long queueMillis(long flow, long target, long nowMillis) {
        return ages.millisOf(outbox.unsent.firstSequence(flow, target), nowMillis);
    }

    /** Whether such a call has yet to leave, for a peer that answers. */
    boolean isQueued(long flow, long target, long sequence, long nowMillis) {
        return isAnswering(nowMillis)
                && (sequence > outbox.sealed() || outbox.unsent.firstSequence(flow, target) <= sequence);
    }

    void tell(SlowObjects.Notice notice, long nowMillis) {
        notices.put(notice.object(), notice);
        oweReport(nowMillis, true);
    }

    /** Whether it has more than it can move soon, and a peer that will come back for it. */
    boolean isBacklogged(long nowMillis) {
        return wantedBytes() > Window.LINK_BACKLOG_BYTES
                && (silentSinceMillis == NEVER || nowMillis - silentSinceMillis < Window.SILENT_LINK_MILLIS);
    }

    /** Sends what is waiting at the next seal, or lets it wait a little for other traffic. */
    void transmitBy(long nowMillis, boolean isUrgent) {
        transmitMillis = Math.min(transmitMillis, isUrgent ? nowMillis : nowMillis + settings.lazyMillis());
    }

    /** Notes that the peer should hear how far its frames have got. */
    void oweReport(long nowMillis, boolean isUrgent) {
        owesReport = true;
        if (isUrgent || unreportedBytes >= QUIET_BYTES) {
            transmitBy(nowMillis, isUrgent);
        } else {
            transmitMillis = Math.min(transmitMillis, nowMillis + settings.quietAcknowledgmentMillis());
        }
    }

    boolean isHeard() {
        return lastHeard > 0;
    }

    /** Has the peer report at once. */
    void ask(long nowMillis) {
        asks = true;
        transmitBy(nowMillis, true);
    }

    /** Starts again with a peer that may have a new leader, and so has granted nothing. */
    void reroute(long nowMillis) {
        resumedMillis = nowMillis;
        isSilent = false;
        probes = 0;
        probeMillis = NEVER;
        windowBytes = grants.allowanceBytes();
        pacer.reset();
        rewind(nowMillis);
    }

    /** @param opened the new frames that each of the packet's chunks has completed */
    void heard(Packet packet, List<List<Envelope>> opened, long nowMillis) {
        isSilent = false;
        gapMillis = packet.gapMillis();
        outbox.confirmFork(packet.passedStamp());
        resumedMillis = isAnswering(nowMillis) ? resumedMillis : nowMillis;
        silentSinceMillis = NEVER;
        heard(packet.report(), nowMillis);
        stuck = packet.stuck() != null
                ? packet.stuck()
                : stuck != null && stuck.through > outbox.passed() ? stuck : null;
        GrantUse use = new GrantUse(grants::takesFreeAnswer);
        for (int i = 0; i < packet.chunks().size(); i++) {
            Chunk chunk = packet.chunks().get(i);
            use.add(chunk, i < opened.size() ? opened.get(i) : List.of());
            unreportedBytes += chunk.bytes().length;
        }
        grants.used(share, use.bytes, use.frames, packet.wantedBytes(), nowMillis);
        boolean isAfterGap = packet.number() > lastHeard + 1;
        lastHeard = packet.number();
        if (!packet.chunks().isEmpty() || packet.asks() || isAfterGap) {
            oweReport(nowMillis, packet.asks() || isAfterGap);
        }
    }

    /** Stops counting on a peer that will never answer. */
    void abandon() {
        flight.leaveTotal();
        owedSinceMillis = NEVER;
    }

    void seal(Encoder encoder, long nowMillis) {
        grants.expectAnswers(outbox.unsealedQuestions());
        reviewCrowding(nowMillis);
        outbox.seal(encoder, flight.cost(), windowBytes, nowMillis);
        ages.note(outbox.passed(), outbox.sealed(), nowMillis);
    }

    /** Puts out what is due. The outbox must have been sealed. */
    void transmit(long nowMillis, int ownGapMillis, List<Output> outputs) {
        if (probeMillis <= nowMillis) {
            probes++;
            // The first probe can fall within one long round trip, so it takes the second.
            isSilent = silentSinceMillis <= nowMillis - 3 * settings.resendMillis();
            probeMillis = NEVER;
            flight.leaveTotal();
            ask(nowMillis);
        }
        if (transmitMillis > nowMillis + settings.earlyMillis() || nowMillis < gapEndMillis()) {
            return;
        }
        if (nowMillis - windowMillis >= Grants.LAPSE_MILLIS) {
            windowBytes = Math.min(windowBytes, grants.allowanceBytes());
        }
        do {
            List<Chunk> chunks = nextChunks(nowMillis);
            isBlocked = !outbox.unsent.isEmpty() && !hasRoom();
            hasAsked &= chunks.isEmpty();
            asks |= isBlocked && !hasAsked;
            hasAsked |= isBlocked;
            if (!chunks.isEmpty() || asks || owesReport) {
                outputs.add(packet(chunks, nowMillis, ownGapMillis));
            }
        } while (maySendInTurn(nowMillis) || maySendShared());
        if (isBlocked || outbox.unsent.isEmpty()) {
            pacer.paused();
            transmitMillis = NEVER;
        } else {
            transmitMillis = pacer.readyMillis();
        }
        if (owedSinceMillis == NEVER && outbox.acknowledged() < outbox.sent()) {
            owedSinceMillis = nowMillis;
        }
        if (probeMillis == NEVER && outbox.passed() < outbox.sent()) {
            probeMillis = nowMillis + (settings.resendMillis() << Math.min(probes, MAX_DOUBLINGS));
        }
    }

    /**
     * It is crowded if a frame has waited long for a peer that was answering, and it has kept running out of room since.
     * If that ended as soon as the queue was short, the timers that it had held would fill it far past any bound.
     */
    private void reviewCrowding(long nowMillis) {
        if (isBlocked
                && isAnswering(nowMillis)
                && (nowMillis < crowdedUntilMillis
                        || Math.min(ages.millisOf(outbox.acknowledged() + 1, nowMillis), nowMillis - resumedMillis)
                                >= LONG_MILLIS)) {
            crowdedSinceMillis = nowMillis < crowdedUntilMillis ? crowdedSinceMillis : nowMillis;
            crowdedUntilMillis = nowMillis + LONG_MILLIS;
        }
    }

    boolean isAnswering(long nowMillis) {
        return silentSinceMillis == NEVER || nowMillis - silentSinceMillis < LONG_MILLIS;
    }

    private void heard(Packet.Report report, long nowMillis) {
        long before = outbox.acknowledged() + outbox.passed();
        outbox.acknowledge(report.received(), report.passed());
        // A higher number than it has sent was an earlier leader's.
        long sentMillis = report.heard() <= lastSent ? flight.land(report.heard()) : Flight.NONE;
        boolean hasLanded = sentMillis != Flight.NONE;
        if (hasLanded) {
            pacer.measured(nowMillis - sentMillis);
        }
        windowBytes = report.windowBytes();
        windowMillis = nowMillis;
        if (hasLanded || outbox.acknowledged() + outbox.passed() > before) {
            owedSinceMillis = outbox.acknowledged() < outbox.sent() ? nowMillis : NEVER;
            probes = 0;
            probeMillis = outbox.passed() < outbox.sealed() ? nowMillis + settings.resendMillis() : NEVER;
        }
        long missing = outbox.acknowledged() + 1;
        if (missing <= outbox.sealed() && !isUnderWay(missing)) {
            resend(missing, nowMillis);
        } else if (isBlocked && (hasRoom() || maySendShared())) {
            transmitBy(nowMillis, true);
        }
    }

    /** Release 0.5.0 acknowledges a skip only with the bundle behind it. */
    private boolean isUnderWay(long sequence) {
        return flight.mayCarry(sequence)
                || outbox.unsent.startsWith(sequence)
                || (outbox.hasV5SkipAt(sequence) && isUnderWay(sequence + Skips.V5_POSITIONS));
    }

    /** A frame that has just gone again in vain waits for the next probe, or a peer that refuses it would get it without end. */
    private void resend(long missing, long nowMillis) {
        if (missing != resentSequence || nowMillis - resentMillis >= settings.lazyMillis()) {
            resentSequence = missing;
            resentMillis = nowMillis;
            rewind(nowMillis);
        }
    }

    /** Starts again from the first unacknowledged frame, if the peer has anything left to confirm. */
    private void rewind(long nowMillis) {
        flight.land(lastSent);
        outbox.rewind();
        if (outbox.passed() < outbox.sent()) {
            ask(nowMillis);
        }
    }

    /** A packet ends with any chunk that is only part of a bundle, so that the receiver can check it before it acts. */
    private List<Chunk> nextChunks(long nowMillis) {
        List<Chunk> chunks = new ArrayList<>();
        for (int bytes = 0; bytes < PACKET_BYTES && (maySendInTurn(nowMillis) || maySendShared()); ) {
            boolean isInTurn = maySendInTurn(nowMillis);
            long queue = isInTurn ? outbox.unsent.next() : SendQueue.SHARED;
            Chunk chunk = outbox.takeChunk(queue, isInTurn);
            chunks.add(chunk);
            flight.add(lastSent + 1, nowMillis, chunk);
            isOverdrawn = flight.cost() >= windowBytes + grants.overdraftBytes(outbox.unsent.hasOwn());
            if (queue != SendQueue.SHARED) {
                pacer.sent(chunk.cost(), nowMillis);
            }
            bytes += chunk.count() > 1 ? PACKET_BYTES : chunk.bytes().length;
        }
        return chunks;
    }

    private boolean maySendInTurn(long nowMillis) {
        return !outbox.unsent.isEmpty() && hasRoom() && pacer.isReady(nowMillis);
    }

    /** Light flows may borrow from later grants when heavy ones have used the window, or they would wait for a round trip. */
    private boolean maySendShared() {
        return outbox.unsent.hasShared() && (hasRoom() || (!isOverdrawn && !isSilent && outbox.unsent.isSharedLight()));
    }

    private boolean hasRoom() {
        long cost = flight.cost();
        return !isSilent
                && cost < windowBytes
                && (cost < grants.allowanceBytes()
                        || flight.totalCost() < settings.caps().leavingBytes());
    }

    private Output.ForKernel packet(List<Chunk> chunks, long nowMillis, int ownGapMillis) {
        var report = new Packet.Report(
                lastHeard,
                gate.highest(peer),
                gate.received(peer),
                gate.reportedPassed(peer),
                grants.offer(share, nowMillis));
        boolean tellsOfStuck = nowMillis >= stuckMillis;
        stuckMillis = tellsOfStuck ? nowMillis + settings.lazyMillis() : stuckMillis;
        Packet packet = new Packet(
                ++lastSent,
                wantedBytes(),
                outbox.acknowledged(),
                asks,
                report,
                Math.min(ownGapMillis, Packet.LONGEST_GAP_MILLIS),
                outbox.passedStamp(),
                chunks.isEmpty() ? List.of() : outbox.forks(),
                chunks,
                tellsOfStuck ? gate.stuck(peer) : null,
                notices.isEmpty() ? List.of() : List.copyOf(notices.values()));
        notices.clear();
        boolean isAwaited = asks || !chunks.isEmpty();
        silentSinceMillis = isAwaited ? Math.min(silentSinceMillis, nowMillis) : silentSinceMillis;
        packetMillis = nowMillis;
        owesReport = false;
        asks = false;
        unreportedBytes = 0;
        return new Output.ForKernel(peer, packet.encode(), isAwaited, pacer.roundTripMillis(), 0);
    }

    private long gapEndMillis() {
        return gapMillis == 0 ? Long.MIN_VALUE : packetMillis + gapMillis;
    }

    private long wantedBytes() {
        return flight.cost() + outbox.unsent.cost();
    }
}
