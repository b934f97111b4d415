package dev.vatline.node.peer;

import dev.vatline.log.Replica;

/** Carries one replica's packets to the others of its group. */
public final class LogTransport implements Replica.Transport {
    private final int group;
    private final Channels channels;
    private final ControlPath control;

    public LogTransport(int group, Channels channels, ControlPath control) {
        this.group = group;
        this.channels = channels;
        this.control = control;
    }

    @Override
    public void send(int member, byte[] packet) {
        channels.send(member, Lane.REPLICATION, new PeerMessage.Replication(group, packet), true);
    }

    @Override
    public void sendUrgent(int member, byte[] packet) {
        if (channels.isBackedUp(member, Lane.REPLICATION)) {
            control.send(member, new PeerMessage.Replication(group, packet));
        } else {
            send(member, packet);
        }
    }

    public void tellResigned(int member, long term) {
        channels.send(member, Lane.REPLICATION, new PeerMessage.Resigned(group, term), false);
    }
}
