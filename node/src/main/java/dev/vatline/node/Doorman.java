package dev.vatline.node;

import dev.vatline.base.MalformedException;
import dev.vatline.node.access.Token;
import dev.vatline.node.charter.Labels;
import dev.vatline.platform.Accepted;
import dev.vatline.platform.Connection;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.platform.wire.ToNode;

/** Reads a client's hello and checks its token, on the first loop. Only then does the client get a {@link ClientPort}. */
final class Doorman implements Connection.Listener, TokenCheck.Asker {
    private final Node node;
    private final Shard shard;
    private final Accepted connection;
    private long mapVersion;
    private boolean isGreeted;
    private boolean isOver;

    Doorman(Node node, Accepted connection) {
        this.node = node;
        this.connection = connection;
        shard = node.shards.getFirst();
    }

    @Override
    public void received(Connection from, byte[] packet) {
        try {
            ToNode message = ToNode.decode(packet);
            if (message instanceof ToNode.Hello hello && !isGreeted) {
                isGreeted = true;
                greet(hello);
            } else if (message instanceof ToNode.Ping) {
                connection.send(new FromNode.Pong().encode());
            } else {
                refused(Cause.MALFORMED, ClientPort.outOfTurn(message));
            }
        } catch (MalformedException e) {
            refused(Cause.MALFORMED, String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void closed(Connection from, String reason) {
        isOver = true;
    }

    private void greet(ToNode.Hello hello) {
        if (hello.version() != ToNode.VERSION) {
            refused(
                    Cause.VERSION,
                    "the client speaks version %d, and the node version %d".formatted(hello.version(), ToNode.VERSION));
        } else if (!hello.cluster().isEmpty()
                && !hello.cluster().equals(node.self.map().cluster())) {
            refused(Cause.OTHER_CLUSTER, "this node is not of the cluster " + Labels.printable(hello.cluster()));
        } else if (node.self.id() == ClusterMap.NOBODY) {
            connection.send(new FromNode.Outsider(node.self.name(), node.self.configuredRegion()).encode());
            refused(Cause.UNAVAILABLE, "this node is not in the cluster's map");
        } else {
            mapVersion = hello.mapVersion();
            TokenCheck.start(node, hello.token(), this);
        }
    }

    @Override
    public boolean keepsWaiting() {
        if (!isOver) {
            connection.send(new FromNode.Pong().encode());
        }
        return !isOver;
    }

    @Override
    public void recognized(Token token) {
        if (isOver) {
            return;
        }
        if (node.clients.get() >= node.tuning.maxClients()) {
            refused(Cause.UNAVAILABLE, "this node has its limit of " + node.tuning.maxClients() + " clients");
            return;
        }
        isOver = true;
        connection.moveTo(shard.loop, ClientPort.welcome(node, connection, token, mapVersion));
        connection.admit();
    }

    @Override
    public void refused(Cause cause, String reason) {
        if (!isOver) {
            isOver = true;
            shard.complain("Refused a client: " + reason);
            connection.send(new FromNode.Refused(cause, reason).encode());
            connection.close();
        }
    }
}
