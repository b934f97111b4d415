package dev.vatline.node.peer;

import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.PeerMessage.LinkPacket;
import dev.vatline.platform.Loop;
import java.util.HashMap;
import java.util.Map;

/**
 * Hides a packet that is lost between regions. On a quiet connection TCP needs 200 ms or more to notice, so the same
 * packet also goes over a second connection, and the receiver takes whichever comes first.
 *
 * <p>Copies double the packets, and at scale packets are the cost. So only a few links send them always. When those show
 * one copy arriving long after the other, the path is losing packets, and for a while every link sends them.
 */
public final class Copies {
    private static final int SAMPLED_NODES = 2;
    private static final long REVIEW_MILLIS = 5_000;
    private static final int FEWEST_SAMPLES = 3;

    /** So many twins a second show a loss of 1% in about a second, and more would only cost packets. */
    private static final int SAMPLES_PER_SECOND = 50;

    private static final int MAX_PACKET_BYTES = 16 << 10;

    /** On a connection busier than this, the packets behind a lost one let TCP notice by itself. */
    private static final int MAX_COPIES_PER_SECOND = 2_000;

    /**
     * Twins are timed in beats of the receiving loop, and it reads all its sockets between two beats. So a loop that is
     * behind finds them closer together than they were, and never further apart.
     */
    private static final long BEAT_NANOS = 20_000_000;

    private static final int LATE_BEATS = 4;
    private static final long LOSSY_MILLIS = 30_000;

    /** Past about six a second, two of a loop's busy connections are often held up at once. */
    private static final int FREQUENT_LOSSES = 24;

    private static final double LOSS_MEMORY_MILLIS = 4_000;

    /** A twin that has not come in this time is no longer expected. */
    private static final long FORGET_MILLIS = 3_000;

    /** One direction between two kernels. */
    private static final class Flow {
        long term;
        long serial;
        long takenMillis;
        long timedSerial;
        long timedMillis;
        long timedBeat;
    }

    private final Loop loop;
    private final Self self;
    private final Channels channels;
    private final Funnels funnels;
    private final boolean isEnabled;
    private final Map<Integer, Flow> outgoing = new HashMap<>();
    private final Map<Integer, Flow> incoming = new HashMap<>();
    private final Map<Integer, Integer> packetsBySampledNode = new HashMap<>();
    private long reviewMillis = Long.MIN_VALUE;
    private long lossyUntilMillis = Long.MIN_VALUE;
    private long frequentUntilMillis = Long.MIN_VALUE;
    private double recentLosses;
    private long beats;
    private long beatUntil;
    private long second;
    private int copiesThisSecond;

    public Copies(Loop loop, Self self, Channels channels, Funnels funnels, boolean isEnabled) {
        this.loop = loop;
        this.self = self;
        this.channels = channels;
        this.funnels = funnels;
        this.isEnabled = isEnabled;
    }

    /** The serial for a packet that awaits an answer, or zero if packets to this node are never copied. */
    public long nextSerial(int from, int to, int node) {
        return isFar(node) ? ++flow(outgoing, from, to).serial : 0;
    }

    /** Sends a second copy of a packet, if one is worth its cost. */
    public void offer(int node, LinkPacket sent) {
        if (sent.serial() == 0
                || sent.packet().length > MAX_PACKET_BYTES
                || !isWanted(node)
                || !warm(node)
                || channels.isBackedUp(node, Lane.LINKS)) {
            return;
        }
        long now = loop.steadyMillis() / 1000;
        copiesThisSecond = now == second ? copiesThisSecond + 1 : 1;
        second = now;
        if (copiesThisSecond <= (isLossy() ? MAX_COPIES_PER_SECOND : SAMPLES_PER_SECOND)) {

            funnels.send(node, Lane.COPIES, sent.withSerial(sent.serial(), true), false);
        }
    }

    /** Opens the second connection to a node in another region, and returns whether both are ready. */
    public boolean warm(int node) {
        return isFar(node) && channels.warm(node, Lane.COPIES) && channels.warm(node, Lane.LINKS);
    }

    /** Whether a packet should go to its kernel. A copy may not overtake an earlier packet that had none. */
    public boolean take(Sender sender, LinkPacket packet) {
        if (packet.serial() == 0) {
            return true;
        }
        long now = loop.steadyMillis();
        Flow flow = flow(incoming, packet.from(), packet.group());
        boolean isRecent = flow.term == packet.term() && now - flow.takenMillis < FORGET_MILLIS;
        if (isRecent && packet.serial() <= flow.serial) {
            if (packet.serial() == flow.timedSerial) {
                flow.timedSerial = 0;
                noteTwin(sender, flow.timedBeat);
            }
            return false;
        }
        if (packet.isCopy() && flow.term == packet.term() && packet.serial() != flow.serial + 1) {
            return false;
        }
        flow.term = packet.term();
        flow.serial = packet.serial();
        flow.takenMillis = now;
        if (flow.timedSerial == 0 || now - flow.timedMillis > FORGET_MILLIS) {
            flow.timedSerial = packet.serial();
            flow.timedMillis = now;
            flow.timedBeat = startTiming();
        }
        return true;
    }

    /** Packets are being lost on a path to or from this node. */
    public void lossSeen() {
        long now = loop.steadyMillis();
        long sinceLastMillis = isLossy() ? now + LOSSY_MILLIS - lossyUntilMillis : LOSSY_MILLIS;
        recentLosses = 1 + recentLosses * StrictMath.exp(-sinceLastMillis / LOSS_MEMORY_MILLIS);
        lossyUntilMillis = now + LOSSY_MILLIS;
        if (recentLosses >= FREQUENT_LOSSES) {
            frequentUntilMillis = now + LOSSY_MILLIS;
        }
    }

    /** The first nodes that packets go to are sampled, until they carry too few to show a loss. */
    private boolean isWanted(int node) {
        long now = loop.steadyMillis();
        if (now >= reviewMillis) {
            reviewMillis = now + REVIEW_MILLIS;
            packetsBySampledNode.values().removeIf(packets -> packets < FEWEST_SAMPLES);
            packetsBySampledNode.replaceAll((_, _) -> 0);
        }
        boolean isSampled = packetsBySampledNode.size() < SAMPLED_NODES || packetsBySampledNode.containsKey(node);
        if (isSampled) {
            packetsBySampledNode.merge(node, 1, Integer::sum);
        }
        return isSampled || isLossy();
    }

    boolean isLossFrequent() {
        return loop.steadyMillis() < frequentUntilMillis;
    }

    boolean isLossy() {
        return loop.steadyMillis() < lossyUntilMillis;
    }

    /** Returns the beat at which the first of two twins has come. */
    long startTiming() {
        if (beats >= beatUntil) {
            loop.schedule(BEAT_NANOS, this::beat);
        }
        beatUntil = beats + LATE_BEATS;
        return beats;
    }

    private void beat() {
        if (++beats < beatUntil) {
            loop.schedule(BEAT_NANOS, this::beat);
        }
    }

    /** A twin that comes late suggests loss, unless crowding or a cut explains it. Second copies would not help with those. */
    void noteTwin(Sender sender, long firstBeat) {
        if (beats - firstBeat >= LATE_BEATS
                && !funnels.isCrowded(sender)
                && !channels.regionOf(sender.node()).isCutOff(loop.steadyMillis())) {
            lossSeen();
            sender.reply(new PeerMessage.Lossy());
        }
    }

    boolean isFar(int node) {
        return isEnabled && self.map().areApart(self.id(), node);
    }

    private static Flow flow(Map<Integer, Flow> flows, int from, int to) {
        return flows.computeIfAbsent(from << 16 | to, _ -> new Flow());
    }
}
