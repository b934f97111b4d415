package dev.vatline.node.peer;

import dev.vatline.log.Replica;
import dev.vatline.log.raft.Peers;
import dev.vatline.node.metadata.ClusterMetadata;

/** Carries one replica's packets to the others of its group. */
public final class LogTransport implements Replica.Transport {
    /** An acknowledgment from another region is late by a round trip already, and no call between regions waits for it. */
    private static final long ACKNOWLEDGMENT_PATIENCE_NANOS = 4_000_000;

    private final int group;
    private final Channels channels;
    private final ControlPath control;
    private final LogCopies copies;

    LogTransport(int group, Channels channels, ControlPath control, LogCopies copies) {
        this.copies = copies;
        this.group = group;
        this.channels = channels;
        this.control = control;
    }

    public LogCopies copies() {
        return copies;
    }

    @Override
    public void send(int member, byte[] packet) {
        send(member, packet, 0);
    }

    @Override
    public void acknowledge(int member, byte[] packet) {
        send(member, packet, channels.isFar(member) ? ACKNOWLEDGMENT_PATIENCE_NANOS : 0);
    }

    private void send(int member, byte[] packet, long patienceNanos) {
        // No call waits for the keepers.
        long serial = group == ClusterMetadata.KEEPERS ? 0 : copies.nextSerial(member);
        channels.send(
                member, Lane.REPLICATION, new PeerMessage.Replication(group, serial, packet), true, patienceNanos);
        if (serial != 0) {
            copies.offer(member, packet);
        }
    }

    @Override
    public void sendUrgent(int member, byte[] packet) {
        if (channels.isBackedUp(member, Lane.REPLICATION)) {
            control.send(member, new PeerMessage.Replication(group, packet));
        } else {
            send(member, packet);
        }
    }

    @Override
    public void sendBulk(int member, byte[] packet) {
        channels.sendBulk(member, new PeerMessage.Replication(group, packet));
    }

    @Override
    public Peers.BulkWay bulkWay(int member) {
        return channels.bulkWay(member);
    }

    @Override
    public void probe(int member, long lateNanos, Runnable ifSilent) {
        control.probe(member, lateNanos / 1_000_000, () -> channels.loop.execute(ifSilent));
    }

    @Override
    public boolean isPaused(int member) {
        PeerConnection line = channels.connection(member, Lane.REPLICATION);
        return line != null && line.isPaused();
    }

    @Override
    public boolean isRegionHeard(int member) {
        return channels.regionOf(member).isHeard(channels.loop.steadyMillis());
    }

    public void tellResigned(int member, long term) {
        channels.send(member, Lane.REPLICATION, new PeerMessage.Resigned(group, term), false);
    }
}
