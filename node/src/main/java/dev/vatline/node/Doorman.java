package dev.vatline.node;

import dev.vatline.kernel.bytes.MalformedException;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.charter.Labels;
import dev.vatline.platform.Accepted;
import dev.vatline.platform.Connection;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.platform.wire.ToNode;

/** Reads a client's hello and checks its token, on the first loop. Only then does the client get a {@link ClientPort}. */
final class Doorman implements Connection.Listener {
    /** A token that this node has not heard of may be moments old, so the keepers get a second to send it. */
    private static final int LOOKS_FOR_TOKEN = 20;

    private static final long LOOK_NANOS = 50_000_000;

    private final Node node;
    private final Shard shard;
    private final Accepted connection;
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
                refuse(Cause.MALFORMED, ClientPort.outOfTurn(message));
            }
        } catch (MalformedException e) {
            refuse(Cause.MALFORMED, String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void closed(Connection from, String reason) {
        isOver = true;
    }

    private void greet(ToNode.Hello hello) {
        if (hello.version() != ToNode.VERSION) {
            refuse(
                    Cause.VERSION,
                    "the client speaks version %d, and the node version %d".formatted(hello.version(), ToNode.VERSION));
        } else if (!hello.cluster().isEmpty()
                && !hello.cluster().equals(node.self.map().cluster())) {
            refuse(Cause.OTHER_CLUSTER, "this node is not of the cluster " + Labels.printable(hello.cluster()));
        } else if (node.self.id() == ClusterMap.NOBODY) {
            refuse(Cause.UNAVAILABLE, "this node is not in the cluster's map");
        } else {
            look(Tokens.digest(hello.token()), hello.mapVersion(), LOOKS_FOR_TOKEN);
        }
    }

    private void look(String digest, long mapVersion, int looksLeft) {
        if (isOver) {
            return;
        }
        Token token = node.self.token(digest);
        if (token != null) {
            admit(token, mapVersion);
        } else if (looksLeft > 0) {
            node.steward.refresh();
            connection.send(new FromNode.Pong().encode());
            shard.loop.schedule(LOOK_NANOS, () -> look(digest, mapVersion, looksLeft - 1));
        } else if (node.steward.isConfirmed()) {
            refuse(Cause.TOKEN, "the token is not known, or has been revoked");
        } else {
            refuse(
                    Cause.UNAVAILABLE,
                    "the token is not known to this node, which cannot reach the map's leader to ask");
        }
    }

    private void admit(Token token, long mapVersion) {
        if (node.clients.get() >= node.tuning.maxClients()) {
            refuse(Cause.UNAVAILABLE, "this node has its limit of " + node.tuning.maxClients() + " clients");
            return;
        }
        isOver = true;
        connection.moveTo(shard.loop, ClientPort.welcome(node, connection, token, mapVersion));
        connection.admit();
    }

    private void refuse(Cause cause, String reason) {
        if (!isOver) {
            isOver = true;
            shard.complain("Refused a client: " + reason);
            connection.send(new FromNode.Refused(cause, reason).encode());
            connection.close();
        }
    }
}
