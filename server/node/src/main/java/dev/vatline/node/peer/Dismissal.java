package dev.vatline.node.peer;

import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.Connection;

/**
 * Listens to a removed node that was dialled in case it runs on an old or empty folder. That node is believed in nothing.
 * Whatever it answers, it gets only the metadata, as it would if it had dialled.
 */
final class Dismissal implements Connection.Listener {
    private final String name;
    private final ClusterMetadata metadata;
    private boolean hasTold;

    Dismissal(String name, ClusterMetadata metadata) {
        this.name = name;
        this.metadata = metadata;
    }

    @Override
    public boolean trusts(String node) {
        return node.equals(name);
    }

    @Override
    public void received(Connection connection, byte[] packet) {
        if (!hasTold) {
            hasTold = true;
            connection.send(new PeerMessage.CharterCopy(metadata.encode()).encode());
        }
    }

    @Override
    public void closed(Connection connection, String reason) {}
}
