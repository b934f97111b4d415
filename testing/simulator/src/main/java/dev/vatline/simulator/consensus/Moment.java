package dev.vatline.simulator.consensus;

import dev.vatline.base.MalformedException;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.wire.session.ToClient;

/** A step of an election, a move or running ahead. Each lasts a millisecond or so, and faults at random times almost never hit it. */
public enum Moment {
    VOTE_GRANTED,
    ELECTION_WON,
    HANDOVER,
    MEMBERS_CHANGED,
    SNAPSHOT_BEGUN,
    /** A kernel has sent to a neighbour before its batch has committed. */
    RAN_AHEAD,
    /** A new leader has said where an earlier term ended. */
    ROLLED_BACK,

    /** A client has been sent a result that its kernel has yet to commit. */
    PREVIEWED;

    /** Whether a packet is that of {@link #PREVIEWED}. */
    public static boolean isPreview(World world, Host to, byte[] packet) {
        if (PeerMessage.isDatagram(packet)
                || world.nodes().stream().anyMatch(node -> node.name().equals(to.nodeName()))) {
            return false;
        }
        try {
            return ToClient.decode(packet).stream().anyMatch(ToClient.Preview.class::isInstance);
        } catch (MalformedException _) {
            return false; // A handshake, or a part of a large value.
        }
    }
}
