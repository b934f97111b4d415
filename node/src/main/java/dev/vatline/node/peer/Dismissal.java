package dev.vatline.node.peer;

import dev.vatline.node.charter.Charter;
import dev.vatline.platform.Connection;
import java.util.Arrays;

/**
 * Listens to a removed node that was dialled in case it runs on an old folder. That node is believed in nothing, and gets only
 * the charter, as it would if it had dialled.
 */
final class Dismissal implements Connection.Listener {
    private final String name;
    private final Charter charter;
    private boolean hasTold;

    Dismissal(String name, Charter charter) {
        this.name = name;
        this.charter = charter;
    }

    @Override
    public boolean trusts(String node) {
        return node.equals(name);
    }

    @Override
    public void received(Connection connection, byte[] packet) {
        if (!hasTold && Arrays.equals(packet, new PeerMessage.Fetch(0).encode())) {
            hasTold = true;
            connection.send(new PeerMessage.CharterCopy(charter.encode()).encode());
        } else {
            connection.close();
        }
    }

    @Override
    public void closed(Connection connection, String reason) {}
}
