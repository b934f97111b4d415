package dev.vatline.node;

import dev.vatline.kernel.bytes.MalformedException;
import dev.vatline.kernel.turn.Limits;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.charter.Labels;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.platform.Accepted;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.platform.wire.ToNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection: its token is checked on the first loop, and then it moves to the loop of its kernel. Whatever
 * it does wrong closes this connection, and touches nothing else.
 */
final class ClientPort implements Connection.Listener, KernelDriver.Client {
    /** A token that this node has not heard of may be moments old, so the keepers get this long to send it. */
    private static final long NEW_TOKEN_NANOS = 1_000_000_000;

    private static final long REASSURE_NANOS = 200_000_000;
    private static final int MAX_IDLE_TICKS = 60;
    private static final int MAX_ELECTION_TICKS = 2;
    private static final long MAX_HELD_BYTES = 4 << 20;
    private static final int PACKET_OVERHEAD_BYTES = 32;

    private sealed interface Stage {}

    private record Unknown() implements Stage {}

    private record Checking(ToNode.Hello hello) implements Stage {}

    private record Welcomed(Token token) implements Stage {}

    /** Its kernel's replica here does not know who leads. */
    private record Waiting(Token token, int kernel, List<byte[]> held) implements Stage {}

    private record Attached(Token token, KernelDriver driver, long number) implements Stage {}

    private record Closed() implements Stage {}

    private final Node node;
    private final Accepted connection;
    private Shard shard;
    private Stage stage = new Unknown();
    private long mapVersion;
    private ClusterMap.@Nullable Seat knownSeat;
    private Loop.@Nullable Timer reassurance;
    private long heldBytes;
    private int idleTicks;
    private int waitingTicks;

    private ClientPort(Node node, Accepted connection) {
        this.node = node;
        this.connection = connection;
        shard = node.shards.getFirst();
    }

    static ClientPort open(Node node, Accepted connection) {
        ClientPort port = new ClientPort(node, connection);
        port.shard.clients.add(port);
        return port;
    }

    boolean isAttached() {
        return stage instanceof Attached;
    }

    @Override
    public void received(Connection from, byte[] packet) {
        idleTicks = 0;
        try {
            if (!(stage instanceof Closed)) {
                handle(ToNode.decode(packet));
            }
        } catch (MalformedException e) {
            refuse(Cause.MALFORMED, String.valueOf(e.getMessage()));
        }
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
        if (isHeld) {
            reassure();
        } else if (reassurance != null) {
            reassurance.cancel();
        }
    }

    @Override
    public void detached() {
        redirect(ClusterMap.NOBODY);
    }

    void serve(KernelDriver driver) {
        if (stage instanceof Waiting waiting) {
            long number = driver.connect(this, waiting.token.principal());
            if (stage instanceof Waiting) {
                stage = new Attached(waiting.token, driver, number);
                waiting.held.forEach(packet -> received(connection, new ToNode.Packet(packet).encode()));
            }
        }
    }

    void redirect(int leader) {
        ClusterMap map = node.self.map();
        if (map.version() > mapVersion) {
            send(new FromNode.MapChanged(map));
        }
        end(new FromNode.Redirect(leader < map.nodes().size() ? leader : ClusterMap.NOBODY));
    }

    void unavailable(String reason) {
        refuse(Cause.UNAVAILABLE, reason);
    }

    void refuse(Cause cause, String reason) {
        if (cause != Cause.UNAVAILABLE && !(stage instanceof Closed)) {
            Token token = token();
            shard.complain("Refused a client" + (token != null ? " of " + token.name() : "") + ": " + reason);
        }
        end(new FromNode.Refused(cause, reason));
    }

    void charterChanged() {
        Token token = token();
        if (stage instanceof Checking(ToNode.Hello hello)) {
            welcomeIfKnown(hello);
        } else if (token != null && !token.equals(node.self.token(token.digest()))) {
            refuse(Cause.TOKEN, "the token has been revoked");
        } else if (stage instanceof Attached attached) {
            // The client needs the map only to find this kernel's other replicas.
            ClusterMap map = node.self.map();
            if (map.version() > mapVersion && !map.kernel(attached.driver.id()).equals(knownSeat)) {
                knownSeat = map.kernel(attached.driver.id());
                mapVersion = map.version();
                send(new FromNode.MapChanged(map));
            }
        }
    }

    /** Comes about once a second. */
    void tick() {
        if (++idleTicks > MAX_IDLE_TICKS) {
            unavailable("the client sent nothing for " + MAX_IDLE_TICKS + " seconds");
        } else if (stage instanceof Waiting && ++waitingTicks > MAX_ELECTION_TICKS) {
            redirect(ClusterMap.NOBODY);
        }
    }

    private void handle(ToNode message) {
        switch (message) {
            case ToNode.Packet(byte[] bytes)
            when stage instanceof Attached attached -> attached.driver.receiveFromClient(attached.number, bytes);
            case ToNode.Packet(byte[] bytes) when stage instanceof Waiting waiting -> hold(waiting, bytes);
            case ToNode.Ping _ -> send(new FromNode.Pong());
            case ToNode.Hello hello when stage instanceof Unknown -> greet(hello);
            case ToNode.Attach(int kernel) when stage instanceof Welcomed(Token token) -> attach(token, kernel);
            case ToNode.Administer request when stage instanceof Welcomed(Token token) -> administer(token, request);
            case ToNode.Packet _, ToNode.Hello _, ToNode.Attach _, ToNode.Administer _ ->
                refuse(Cause.MALFORMED, message.getClass().getSimpleName() + " is out of turn");
        }
    }

    private void greet(ToNode.Hello hello) {
        String cluster = node.self.map().cluster();
        if (hello.version() != ToNode.VERSION) {
            refuse(
                    Cause.VERSION,
                    "the client speaks version %d, and the node version %d".formatted(hello.version(), ToNode.VERSION));
        } else if (!hello.cluster().isEmpty() && !hello.cluster().equals(cluster)) {
            refuse(Cause.OTHER_CLUSTER, "this node is not of the cluster " + Labels.printable(hello.cluster()));
        } else if (node.self.id() == ClusterMap.NOBODY) {
            unavailable("this node is not in the cluster's map");
        } else if (!welcomeIfKnown(hello)) {
            stage = new Checking(hello);
            node.steward.refresh();
            Shard first = shard;
            first.loop.schedule(NEW_TOKEN_NANOS, () -> {
                if (first.clients.contains(this) && stage instanceof Checking) {
                    refuse(Cause.TOKEN, "the token is not known, or has been revoked");
                }
            });
        }
    }

    /** Returns whether the hello has been answered. */
    private boolean welcomeIfKnown(ToNode.Hello hello) {
        Token token = node.self.token(Tokens.digest(hello.token()));
        if (token == null) {
            return false;
        }
        stage = new Welcomed(token);
        if (node.clients.incrementAndGet() > node.tuning.maxClients()) {
            unavailable("this node has its limit of " + node.tuning.maxClients() + " clients");
            return true;
        }
        connection.admit();
        ClusterMap map = node.self.map();
        mapVersion = Math.max(map.version(), hello.mapVersion());
        send(new FromNode.Welcome(node.self.id(), map.version() > hello.mapVersion() ? map : null));
        return true;
    }

    private void attach(Token token, int kernel) {
        if (kernel >= node.self.map().kernels().size()) {
            redirect(ClusterMap.NOBODY);
            return;
        }
        stage = new Waiting(token, kernel, new ArrayList<>());
        knownSeat = node.self.map().version() == mapVersion ? node.self.map().kernel(kernel) : null;
        shard.clients.remove(this);
        Shard owner = node.shardOf(kernel);
        shard = owner;
        // From here on only the new loop touches this object.
        owner.loop.execute(() -> {
            charterChanged();
            if (!(stage instanceof Waiting)) {
                return;
            }
            owner.clients.add(this);
            Host host = owner.hosts.get(kernel);
            if (host != null) {
                host.attach(this);
            } else {
                redirect(ClusterMap.NOBODY);
            }
        });
        connection.moveTo(owner.loop, this);
    }

    /** A client that is held back cannot have its pings read, and must not take this node for dead. */
    private void reassure() {
        idleTicks = 0;
        reassurance = shard.loop.schedule(REASSURE_NANOS, () -> {
            send(new FromNode.Pong());
            if (isAttached()) {
                reassure();
            }
        });
    }

    private void hold(Waiting waiting, byte[] packet) {
        waiting.held.add(packet);
        heldBytes += packet.length + PACKET_OVERHEAD_BYTES;
        if (heldBytes > MAX_HELD_BYTES) {
            redirect(ClusterMap.NOBODY);
        }
    }

    private void administer(Token token, ToNode.Administer request) {
        if (!token.grant().administer()) {
            AdminReply refusal = new AdminReply.Refused("the token " + token.name() + " has no right to administer");
            send(new FromNode.Administered(request.id(), refusal.encode()));
            return;
        }
        AdminRequest decoded = AdminRequest.decode(request.request());
        node.shards
                .getFirst()
                .loop
                .execute(() -> node.desk.handle(
                        decoded,
                        reply -> connection.send(new FromNode.Administered(request.id(), reply.encode()).encode())));
    }

    private @Nullable Token token() {
        return switch (stage) {
            case Welcomed welcomed -> welcomed.token;
            case Waiting waiting -> waiting.token;
            case Attached attached -> attached.token;
            case Unknown _, Checking _, Closed _ -> null;
        };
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
        if (token() != null) {
            node.clients.decrementAndGet();
        }
        stage = new Closed();
        shard.clients.remove(this);
        if (last instanceof Attached attached) {
            attached.driver.disconnect(attached.number);
        } else if (last instanceof Waiting waiting) {
            shard.hosts.forget(waiting.kernel, this);
        }
    }
}
