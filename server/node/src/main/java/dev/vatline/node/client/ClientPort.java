package dev.vatline.node.client;

import dev.vatline.base.Limits;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Versions;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.RequiredRoles;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.metadata.ClusterId;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.replica.ReplicaHost;
import dev.vatline.platform.Accepted;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.runtime.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The connection of a client whose token was accepted. It starts on the first loop, and moves to that of the kernel which
 * it attaches to. Whatever the client does wrong closes this connection, and touches nothing else.
 */
final class ClientPort implements Connection.Listener, KernelDriver.Client, ReplicaHost.Visitor {
    private static final long REASSURE_NANOS = 200_000_000;

    /** Long enough for a replica that has handed over to hear from its successor, and so to name it. */
    private static final long SUCCESSOR_NANOS = 20_000_000;

    /** A replica that knows of no leader for longer than this may be cut off, and the others may know better. */
    private static final long ELECTION_NANOS = 500_000_000;

    private static final int MAX_IDLE_TICKS = 60;

    /** A client that has neither sent nor read for this long is frozen, and must not keep room that others wait for. */
    private static final int FROZEN_TICKS = 5;

    private static final long MAX_EARLY_BYTES = 4 << 20;
    private static final int PACKET_OVERHEAD_BYTES = 32;

    /** Behind this much, a pong would tell the client nothing that the packets before it do not. */
    private static final long PONG_BACKLOG_BYTES = 16 << 10;

    private sealed interface Stage {}

    private record Welcomed() implements Stage {}

    /** Its kernel's replica here does not know who leads, so its packets are kept. */
    private record Waiting(int kernel, List<byte[]> early) implements Stage {}

    private record Attached(KernelDriver driver, long number) implements Stage {}

    private record Closed() implements Stage {}

    private final ClientAcceptor acceptor;
    private final Self self;
    private final Accepted connection;
    private final Token token;
    private final boolean isTokenOld;
    private final long welcomedMillis;

    /** The version whose forms the client reads and writes. */
    private final int version;

    private final int clientsNewest;

    /** Whether it came past the node's limit of clients, and so may only administer. */
    private final boolean isSpare;

    private LoopClients home;
    private Stage stage = new Welcomed();

    /** The last map that the client is known to have. */
    private ClusterMap told;

    private Loop.@Nullable Timer reassurance;
    private long reassuredNanos;
    private long earlyBytes;
    private long lastBacklogBytes;
    private int idleTicks;
    private int unreadTicks;
    private boolean isAsking;

    ClientPort(
            ClientAcceptor acceptor,
            Self self,
            LoopClients home,
            Accepted connection,
            Token token,
            boolean isTokenOld,
            boolean isSpare,
            int version,
            int clientsNewest) {
        this.clientsNewest = clientsNewest;
        this.version = version;
        this.isSpare = isSpare;
        this.acceptor = acceptor;
        this.self = self;
        this.home = home;
        this.connection = connection;
        this.token = token;
        this.isTokenOld = isTokenOld;
        told = self.map();
        welcomedMillis = home.loop.steadyMillis();
        reassuredNanos = home.loop.steadyNanos();
    }

    /** Answers the hello of a client that has this version of the map. */
    ClientPort welcome(long mapVersion) {
        home.ports.add(this);
        long clusterId = self.metadata().fingerprint();
        send(new FromNode.Welcome(
                self.id(),
                ClusterId.isWhole(clusterId) ? clusterId : FromNode.Welcome.BEFORE_INIT,
                told.version() > mapVersion ? told : null,
                version,
                acceptor.mostPacketBytes(),
                self.metadata().unclearNames()));
        return this;
    }

    static String outOfTurn(ToNode message) {
        return message.getClass().getSimpleName() + " is out of turn";
    }

    /** The name of its token, if it has a session and is a program's client of release 0.5.0. */
    Optional<String> tokenIfOlder() {
        boolean isOlder = isAttached() && clientsNewest < Versions.V6 && !self.isOfNode(token);
        return isOlder ? Optional.of(token.name()) : Optional.empty();
    }

    boolean isAttached() {
        return stage instanceof Attached;
    }

    @Override
    public void received(Connection from, byte[] packet) {
        idleTicks = 0;
        try {
            if (!(stage instanceof Closed)) {
                handle(ToNode.decode(packet), packet);
            }
        } catch (MalformedException e) {
            refuse(e);
        }
    }

    @Override
    public void refuse(MalformedException cause) {
        refuse(Cause.MALFORMED, String.valueOf(cause.getMessage()));
    }

    /** The client's pings are behind its packet, and it cannot see what has left its own machine. */
    @Override
    public void receiving(Connection from) {
        idleTicks = 0;
        if (home.loop.steadyNanos() - reassuredNanos > REASSURE_NANOS) {
            reassuredNanos = home.loop.steadyNanos();
            pong();
        }
    }

    /** A client whose packet waits cannot have its pings read, and must not take this node for dead. */
    @Override
    public boolean isReadyFor(int packetBytes) {
        int mostBytes = acceptor.mostPacketBytes();
        if (packetBytes > mostBytes) {
            refuse(
                    Cause.MALFORMED,
                    "a request of %d bytes is over the limit of %d that this node's heap allows"
                            .formatted(packetBytes, mostBytes));
            return false;
        }
        receiving(connection);
        return stage instanceof Attached attached ? attached.driver.hasRoomForBulk() : stage instanceof Welcomed;
    }

    @Override
    public long backlogBytes() {
        return connection.backlogBytes();
    }

    @Override
    public void closed(Connection from, String reason) {
        leave();
    }

    @Override
    public void deliver(byte[] packet) {
        send(new FromNode.Packet(packet));
    }

    @Override
    public void holdBack(boolean isHeld) {
        connection.holdBack(isHeld);
        if (isHeld && reassurance == null) {
            reassure();
        } else if (!isHeld && reassurance != null) {
            reassurance.cancel();
            reassurance = null;
        }
    }

    @Override
    public void detached() {
        if (stage instanceof Attached(KernelDriver driver, long _)) {
            home.loop.schedule(
                    SUCCESSOR_NANOS,
                    () -> redirect(home.replicas.leaderOf(driver.id()).node()));
        } else {
            redirect(ClusterMap.NOBODY);
        }
    }

    @Override
    public void serve(KernelDriver driver) {
        if (stage instanceof Waiting waiting) {
            long number = driver.connect(
                    this, token.principal(acceptor.rates.of(token)), home.loop.steadyMillis() - welcomedMillis);
            // A kernel that failed just then has already detached this client.
            if (stage instanceof Waiting) {
                stage = new Attached(driver, number);
                waiting.early.forEach(packet -> received(connection, packet));
            }
        }
    }

    @Override
    public void redirect(int leader) {
        tellMap();
        end(new FromNode.Redirect(leader < told.nodes().size() ? leader : ClusterMap.NOBODY));
    }

    @Override
    public void refuse(Cause cause, String reason) {
        if (cause != Cause.UNAVAILABLE && !(stage instanceof Closed)) {
            home.complaints.log("Closed a connection of the token " + token.name() + ": " + reason);
        }
        end(new FromNode.Refused(cause, reason));
    }

    /** An attached client needs a new map only to find its kernel's other replicas, and to keep its token from a removed node. */
    void metadataChanged() {
        Token present = self.presentFormOf(token);
        if (present == null) {
            refuse(Cause.TOKEN, self.hasExpired(token) ? "the token has expired" : "the token has been revoked");
        } else if (mayOnlyReplaceItself() && !(stage instanceof Welcomed)) {
            refuse(Cause.TOKEN, Tokens.OLD_REFUSED);
        } else if (!token.equals(present)) {
            refuse(Cause.UNAVAILABLE, "the token's rights have changed: connect again");
        } else if (!(stage instanceof Welcomed) && version < Math.min(self.clusterVersion(), clientsNewest)) {
            refuse(Cause.UNAVAILABLE, "the cluster's version has been raised: connect again");
        } else if (self.isAlone() && !(stage instanceof Welcomed)) {
            refuse(Cause.UNAVAILABLE, Self.ALONE);
        } else if (self.id() == ClusterMap.NOBODY) {
            redirect(ClusterMap.NOBODY);
        } else if (stage instanceof Attached(KernelDriver driver, long _)
                && (!self.map().kernel(driver.id()).equals(told.kernel(driver.id()))
                        || self.map().removedNodes() > told.removedNodes())) {
            tellMap();
        }
    }

    /** The node is stopping. If it has handed this client's kernel over, it says to whom. */
    void stop() {
        int successor = stage instanceof Attached attached
                ? home.replicas.leaderOf(attached.driver.id()).node()
                : ClusterMap.NOBODY;
        if (successor == ClusterMap.NOBODY || successor == self.id()) {
            refuse(Cause.UNAVAILABLE, "the node is stopping");
        } else {
            redirect(successor);
        }
    }

    /** Comes about once a second. */
    void tick() {
        long backlogBytes = connection.backlogBytes();
        unreadTicks = backlogBytes > PONG_BACKLOG_BYTES && backlogBytes >= lastBacklogBytes ? unreadTicks + 1 : 0;
        lastBacklogBytes = backlogBytes;
        if (++idleTicks > MAX_IDLE_TICKS) {
            refuse(Cause.UNAVAILABLE, "the client sent nothing for " + MAX_IDLE_TICKS + " seconds");
        } else if (Math.min(idleTicks, unreadTicks) > FROZEN_TICKS
                && pingsWhileDownloading()
                && stage instanceof Attached attached
                && attached.driver.isShortOfRoomForClients()) {
            refuse(Cause.UNAVAILABLE, "the client has stopped reading, and others wait for its room");
        } else if (self.hasExpired(token)) {
            metadataChanged();
        }
    }

    /** One of release 0.6.0 does not, so it would look frozen on a slow link. */
    private boolean pingsWhileDownloading() {
        return clientsNewest >= Versions.V7;
    }

    private void handle(ToNode message, byte[] packet) {
        switch (message) {
            case ToNode.Packet(byte[] bytes)
            when stage instanceof Attached attached -> attached.driver.receiveFromClient(attached.number, bytes);
            case ToNode.Packet _ when stage instanceof Waiting waiting -> keep(waiting, packet);
            case ToNode.Ping _ -> pong();
            case ToNode.Attach(int kernel) when stage instanceof Welcomed && !isAsking -> attach(kernel);
            case ToNode.Administer request when stage instanceof Welcomed -> administer(request);
            case ToNode.WhoLeads(int kernel) when stage instanceof Welcomed && !isAsking -> tellLeader(kernel);
            case ToNode.Packet _, ToNode.Hello _, ToNode.WhoLeads _, ToNode.Attach _, ToNode.Administer _ ->
                refuse(Cause.MALFORMED, outOfTurn(message));
        }
    }

    private void tellLeader(int kernel) {
        isAsking = true;
        LoopClients owner = acceptor.loopOf(kernel);
        Loop first = home.loop;
        owner.loop.execute(() -> {
            int leader = owner.replicas.leaderOf(kernel).node();
            first.execute(() -> {
                isAsking = false;
                send(new FromNode.Redirect(leader));
            });
        });
    }

    private void join(ReplicaHost host) {
        if (stage instanceof Waiting) {
            host.attach(this);
            home.loop.schedule(ELECTION_NANOS, () -> {
                if (stage instanceof Waiting) {
                    redirect(ClusterMap.NOBODY);
                }
            });
        }
    }

    private void attach(int kernel) {
        if (isSpare) {
            refuse(Cause.UNAVAILABLE, acceptor.fullness());
            return;
        }
        if (kernel >= told.kernels().size()) {
            redirect(ClusterMap.NOBODY);
            return;
        }
        stage = new Waiting(kernel, new ArrayList<>());
        home.ports.remove(this);
        LoopClients owner = acceptor.loopOf(kernel);
        home = owner;
        // From here on only the new loop touches this object.
        owner.loop.execute(() -> {
            metadataChanged();
            ReplicaHost host = owner.replicas.get(kernel);
            if (host == null) {
                redirect(ClusterMap.NOBODY);
            } else if (stage instanceof Waiting) {
                owner.ports.add(this);
                join(host);
            }
        });
        connection.moveTo(owner.loop, this);
    }

    private void keep(Waiting waiting, byte[] packet) {
        waiting.early.add(packet);
        earlyBytes += packet.length + PACKET_OVERHEAD_BYTES;
        if (earlyBytes > MAX_EARLY_BYTES) {
            redirect(ClusterMap.NOBODY);
        }
    }

    private void administer(ToNode.Administer request) {
        if (token.grant().roles().isEmpty() && !self.isOfNode(token) && !isTokenOld) {
            send(answer(request, lacks(Role.ADMINISTER)));
            return;
        }
        AdminRequest asked = AdminRequest.decode(request.request());
        AdminReply refusal = refusalOf(asked);
        if (refusal == null) {
            acceptor.administer(
                    asked,
                    token,
                    reply -> connection.send(answer(request, reply).encode()));
        } else {
            send(answer(request, refusal));
        }
    }

    private @Nullable AdminReply refusalOf(AdminRequest request) {
        if (request instanceof AdminRequest.Found && self.isOfNode(token)) {
            return null;
        }
        if (request instanceof AdminRequest.Amend(MetadataChange.Rekey rekey)) {
            return mayOnlyReplaceItself() && rekey.oldDigest().equals(token.digest())
                    ? null
                    : new AdminReply.Refused(
                            "only a token from before 0.4.0 can replace itself, from cluster version 6."
                                    + " For any other, use `vatline token create --holder`");
        }
        if (mayOnlyReplaceItself()) {
            return new AdminReply.Refused(Tokens.OLD_REFUSED);
        }
        Role needed = RequiredRoles.of(request);
        if (!token.grant().may(needed)) {
            return lacks(needed);
        }
        if (request instanceof AdminRequest.Deny deny
                && !deny.denial().byDigest().equals(token.digest())) {
            return new AdminReply.Refused("a denial must name the token that sends it");
        }
        if (clientsNewest < Versions.V6
                && (request instanceof AdminRequest.ReadCharter || request instanceof AdminRequest.ListTokens)
                && self.metadata().needsVersionSix()) {
            // Without the parts that it cannot read, its backup would lose where a holder's keys are.
            return new AdminReply.Refused(
                    "this command is of release 0.5.0, and cannot read the map of a cluster that uses features of"
                            + " version 6: use the nodes' release. If it has asked for a change, that may have been made");
        }
        return self.isAlone() && !RequiredRoles.isTakenAlone(request) ? new AdminReply.Unavailable(Self.ALONE) : null;
    }

    private boolean mayOnlyReplaceItself() {
        return isTokenOld && !self.takesOldTokens();
    }

    private AdminReply lacks(Role right) {
        return new AdminReply.Refused("the token " + token.name() + " has no right to " + right);
    }

    private static FromNode answer(ToNode.Administer request, AdminReply reply) {
        return new FromNode.Administered(request.id(), reply.encode());
    }

    /** A client that is held back cannot have its pings read, and must not take this node for dead. */
    private void reassure() {
        idleTicks = 0;
        reassurance = home.loop.schedule(REASSURE_NANOS, () -> {
            if (isAttached()) {
                pong();
                reassure();
            }
        });
    }

    private void pong() {
        if (connection.backlogBytes() < PONG_BACKLOG_BYTES) {
            send(acceptor.pong());
        }
    }

    private void tellMap() {
        ClusterMap map = self.map();
        if (map.version() > told.version()) {
            told = map;
            send(new FromNode.MapChanged(map));
        }
    }

    private void send(FromNode message) {
        if (connection.backlogBytes() > Limits.PACKET_BYTES) {
            refuse(Cause.SLOW, "the client does not read what it is sent");
        } else if (!(stage instanceof Closed)) {
            connection.send(message.encode());
        }
    }

    private void end(FromNode last) {
        if (!(stage instanceof Closed)) {
            connection.send(last.encode());
            leave();
            connection.close();
        }
    }

    private void leave() {
        Stage last = stage;
        stage = new Closed();
        switch (last) {
            case Closed _ -> {
                return;
            }
            case Attached attached -> attached.driver.disconnect(attached.number);
            case Waiting waiting -> home.replicas.forget(waiting.kernel, this);
            case Welcomed _ -> {}
        }
        acceptor.left(token, isSpare);
        home.ports.remove(this);
    }
}
