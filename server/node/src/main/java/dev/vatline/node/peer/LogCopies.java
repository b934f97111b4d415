package dev.vatline.node.peer;

import dev.vatline.node.peer.PeerMessage.ReplicationCopy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Hides packets that are lost between one kernel's replicas in different regions. All of that kernel's traffic shares
 * their connection, and a loss holds up everything behind it for a round trip. At 1% that is a third of the time, so one
 * {@linkplain Copies second copy} would not do.
 *
 * <p>While losses are frequent, each of four more connections therefore carries the whole stream. They are written in
 * turn, so each has few packets to lose. The receiver takes every message from whichever has it first. Rare losses get one
 * such connection, and at other times a few messages are copied to notice them.
 */
public final class LogCopies {
    private static final List<Lane> LANES =
            List.of(Lane.COPIES, Lane.THIRD_COPIES, Lane.FOURTH_COPIES, Lane.FIFTH_COPIES);
    private static final long TURN_NANOS = 2_000_000;

    /** A stream that is busier than this would be held up on every connection at once. */
    private static final int MOST_BYTES_PER_SECOND = 2 << 20;

    /** A follower that is catching up gets packets of this size. They make a queue, which looks like loss, and copies would add to it. */
    private static final int BULK_PACKET_BYTES = 64 << 10;

    private static final int SAMPLE_MESSAGES = 8;
    private static final long SAMPLE_MILLIS = 100;

    /** Serials start at random. One that is further than this from the last is of a sender that has restarted. */
    private static final long NEAR_SERIALS = 1 << 14;

    /** The messages for one member, and those of them that each lane has yet to carry. */
    private final class Outgoing {
        final int member;
        final List<List<byte[]>> unsent =
                LANES.stream().<List<byte[]>>map(_ -> new ArrayList<>()).toList();
        long serial = random.nextLong(2 * NEAR_SERIALS, 1L << 48);
        long sampledSerial;
        long sampledMillis;
        long second;
        long bytesThisSecond;
        long bytesLastSecond;
        int lane;
        boolean isTakingTurns;

        Outgoing(int member) {
            this.member = member;
        }

        /** Counts a message, and returns the bytes of this second or of the last, whichever has more. */
        long count(int bytes, long nowMillis) {
            if (second != nowMillis / 1000) {
                second = nowMillis / 1000;
                bytesLastSecond = bytesThisSecond;
                bytesThisSecond = 0;
            }
            bytesThisSecond += bytes;
            return Math.max(bytesThisSecond, bytesLastSecond);
        }
    }

    private static final class Incoming {
        long takenSerial;

        /** A message whose copy came first, or zero. */
        long timedSerial;

        long timedBeat;
    }

    private final int group;
    private final Channels channels;
    private final Copies copies;
    private final RandomGenerator random;
    private final Map<Integer, Outgoing> outgoing = new HashMap<>();
    private final Map<Integer, Incoming> incoming = new HashMap<>();

    LogCopies(int group, Channels channels, Copies copies, RandomGenerator random) {
        this.group = group;
        this.channels = channels;
        this.copies = copies;
        this.random = random;
    }

    /** The serial for the next message to a member, or zero if those are never copied. */
    long nextSerial(int member) {
        return copies.isFar(member) ? ++outgoing.computeIfAbsent(member, Outgoing::new).serial : 0;
    }

    /** Copies the message that has just been given a serial, if that is worth its cost. */
    void offer(int member, byte[] packet) {
        Outgoing stream = outgoing.get(member);
        if (stream == null) {
            return;
        }
        long nowMillis = channels.loop.steadyMillis();
        boolean isBulk = stream.count(packet.length, nowMillis) > MOST_BYTES_PER_SECOND
                || packet.length >= BULK_PACKET_BYTES
                || channels.isBackedUp(member, Lane.REPLICATION);
        if (!isBulk && copies.isLossy()) {
            int lanes = copies.isLossFrequent() ? LANES.size() : 1;
            stream.unsent.subList(0, lanes).forEach(packets -> packets.add(packet));
            stream.unsent.subList(lanes, LANES.size()).forEach(List::clear);
            if (!stream.isTakingTurns) {
                takeTurn(stream);
            }
            return;
        }
        stream.unsent.forEach(List::clear);
        if (!isBulk
                && stream.serial - stream.sampledSerial >= SAMPLE_MESSAGES
                && nowMillis - stream.sampledMillis >= SAMPLE_MILLIS) {
            stream.sampledSerial = stream.serial;
            stream.sampledMillis = nowMillis;
            send(stream, LANES.getFirst(), List.of(packet));
        }
    }

    /** Whether an original message is still wanted. */
    public boolean take(Sender sender, long serial) {
        if (serial == 0) {
            return true;
        }
        Incoming stream = incoming.computeIfAbsent(sender.node(), _ -> new Incoming());
        if (Math.abs(serial - stream.takenSerial) > NEAR_SERIALS) {
            stream.takenSerial = 0;
            stream.timedSerial = 0;
        }
        if (stream.timedSerial != 0 && serial >= stream.timedSerial) {
            stream.timedSerial = 0;
            copies.noteTwin(sender, stream.timedBeat);
        }
        boolean isNew = serial > stream.takenSerial;
        stream.takenSerial = Math.max(stream.takenSerial, serial);
        return isNew;
    }

    /** The copies that are new. None may overtake an earlier message. */
    public List<byte[]> take(Sender sender, ReplicationCopy copy) {
        Incoming stream = incoming.get(sender.node());
        long ahead = stream == null ? 0 : copy.lastSerial() - stream.takenSerial;
        if (stream == null || ahead <= 0 || ahead > NEAR_SERIALS) {
            return List.of();
        }
        if (stream.timedSerial == 0) {
            stream.timedSerial = copy.lastSerial();
            stream.timedBeat = copies.startTiming();
        }
        List<byte[]> packets = copy.packets();
        if (ahead > packets.size()) {
            return List.of();
        }
        stream.takenSerial = copy.lastSerial();
        return packets.subList(packets.size() - (int) ahead, packets.size());
    }

    private void takeTurn(Outgoing stream) {
        stream.lane = (stream.lane + 1) % LANES.size();
        List<byte[]> packets = stream.unsent.get(stream.lane);
        stream.isTakingTurns = stream.unsent.stream().anyMatch(waiting -> !waiting.isEmpty());
        if (!packets.isEmpty()) {
            send(stream, LANES.get(stream.lane), packets);
            packets.clear();
        }
        if (stream.isTakingTurns) {
            channels.loop.schedule(TURN_NANOS, () -> takeTurn(stream));
        }
    }

    private void send(Outgoing stream, Lane lane, List<byte[]> packets) {
        if (channels.warm(stream.member, lane) && !channels.isBackedUp(stream.member, lane)) {
            channels.send(stream.member, lane, new ReplicationCopy(group, stream.serial, packets), false);
        }
    }
}
