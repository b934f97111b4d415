package dev.vatline.node.client;

import dev.vatline.base.MalformedException;
import dev.vatline.platform.Connection;
import dev.vatline.platform.wire.ToNode;
import org.jspecify.annotations.Nullable;

/** Tells by its hello whether a connection with a node's certificate is from a peer, or from one of that node's workers. */
public final class FirstWord implements Connection.Listener {
    private final Connection.Listener ofPeer;
    private final Connection.Listener ofWorker;
    private Connection.@Nullable Listener chosen;

    public FirstWord(Connection.Listener ofPeer, Connection.Listener ofWorker) {
        this.ofPeer = ofPeer;
        this.ofWorker = ofWorker;
    }

    @Override
    public void received(Connection from, byte[] packet) {
        if (chosen == null && isOfClient(packet)) {
            ofPeer.closed(from, "it is a worker's");
            chosen = ofWorker;
        } else if (chosen == null) {
            chosen = ofPeer;
        }
        chosen.received(from, packet);
    }

    @Override
    public void closed(Connection from, String reason) {
        (chosen == null ? ofPeer : chosen).closed(from, reason);
    }

    private static boolean isOfClient(byte[] packet) {
        try {
            return ToNode.decode(packet) instanceof ToNode.Hello hello && hello.version() == ToNode.VERSION;
        } catch (MalformedException _) {
            return false;
        }
    }
}
