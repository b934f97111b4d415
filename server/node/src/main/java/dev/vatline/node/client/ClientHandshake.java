package dev.vatline.node.client;

import dev.vatline.base.MalformedException;
import dev.vatline.base.Versions;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.map.TokenCheck;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.telemetry.Complaints;
import dev.vatline.node.telemetry.Version;
import dev.vatline.platform.Accepted;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Peer;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.platform.wire.ToNode;

/** Reads a client's hello and checks its token, on the first loop. Only then does the client get a {@link ClientPort}. */
final class ClientHandshake implements Connection.Listener, TokenCheck.Asker {
    private final Self self;
    private final TokenCheck tokens;
    private final Complaints complaints;
    private final ClientAcceptor acceptor;
    private final Accepted connection;
    private long mapVersion;
    private int version;
    private int clientsNewest;
    private boolean isTokenOld;
    private boolean isGreeted;
    private boolean isOver;

    ClientHandshake(Accepted connection, Self self, TokenCheck tokens, Complaints complaints, ClientAcceptor acceptor) {
        this.connection = connection;
        this.self = self;
        this.tokens = tokens;
        this.complaints = complaints;
        this.acceptor = acceptor;
    }

    @Override
    public void received(Connection from, byte[] packet) {
        try {
            ToNode message = ToNode.decode(packet);
            if (message instanceof ToNode.Hello hello && !isGreeted) {
                isGreeted = true;
                greet(hello);
            } else if (message instanceof ToNode.Ping) {
                connection.send(acceptor.pong().encode());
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
        int clusterVersion = self.metadata().clusterVersion();
        clientsNewest = hello.versions().newest();
        version = Math.min(clusterVersion, clientsNewest);
        if (hello.version() != ToNode.VERSION) {
            refused(
                    Cause.VERSION,
                    "the client is of a release before 0.4.0: use the client library and command of the node's release");
        } else if (!hello.versions().has(version) || !Versions.OF_RELEASE.has(version)) {
            refused(
                    Cause.VERSION,
                    "the client has %s, and the cluster is at version %d: use the client library and command of the node's release, %s"
                            .formatted(hello.versions(), clusterVersion, Version.NAME));
        } else if (!hello.cluster().isEmpty()
                && !hello.cluster().equals(self.map().cluster())) {
            refused(Cause.OTHER_CLUSTER, "this node is not of the cluster " + Labels.printable(hello.cluster()));
        } else if (self.id() == ClusterMap.NOBODY) {
            connection.send(new FromNode.Outsider(self.name(), self.configuredRegion()).encode());
            refused(Cause.UNAVAILABLE, "this node is not in the cluster's map");
        } else {
            mapVersion = hello.mapVersion();
            identify(hello);
        }
    }

    private void identify(ToNode.Hello hello) {
        if (!(connection.peer() instanceof Peer.Node(String name))) {
            isTokenOld = Tokens.isOld(hello.token());
            tokens.start(hello.token(), this);
            return;
        }
        Token token = self.tokenOfNode(name);
        if (!self.knowsTokens()) {
            refused(Cause.UNAVAILABLE, "this node has no saved map, and has not heard from most of the map's nodes");
        } else if (token == null) {
            refused(Cause.UNAVAILABLE, Labels.printable(name) + " is not in the cluster's map");
        } else {
            recognized(token);
        }
    }

    @Override
    public boolean keepsWaiting() {
        if (!isOver) {
            connection.send(acceptor.pong().encode());
        }
        return !isOver;
    }

    @Override
    public void recognized(Token token) {
        if (!isOver) {
            if (isTokenOld && self.takesOldTokens()) {
                complaints.log("The token " + token.name()
                        + " is from before 0.4.0. Replace it before the cluster version is raised");
            }
            acceptor.admit(connection, token, isTokenOld, mapVersion, version, clientsNewest, this);
            isOver = true;
        }
    }

    @Override
    public void refused(Cause cause, String reason) {
        if (!isOver) {
            isOver = true;
            complaints.log("Refused a client: " + reason);
            connection.send(new FromNode.Refused(cause, reason).encode());
            connection.close();
        }
    }
}
