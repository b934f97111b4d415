package dev.vatline.node.client;

import dev.vatline.kernel.flow.Pings;
import dev.vatline.node.access.Rates;
import dev.vatline.node.access.Token;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.map.TokenCheck;
import dev.vatline.node.metadata.GroupLoops;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Accepted;
import dev.vatline.platform.Acceptor;
import dev.vatline.platform.Connection;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.runtime.Role;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Takes a node's clients, up to its limit. Each starts on the first loop. */
public final class ClientAcceptor implements Acceptor {
    /** What a node's heap allows: so many clients at once, and packets of this size. */
    public record Capacity(int clients, int packetBytes) {}

    /** Takes a request on the first loop, and replies there. */
    public interface Operators {
        void take(AdminRequest request, String holder, Consumer<AdminReply> reply);
    }

    /** Past its limit a node takes this many connections of each token that has a role. They can have no session. */
    private static final int SPARE_PLACES = 16;

    final Rates rates;

    private final Self self;
    private final List<LoopClients> loops;
    private final GroupLoops groups;
    private final Capacity capacity;
    private final TokenCheck tokens;
    private final Operators operators;
    private final AtomicInteger connected = new AtomicInteger();
    private final Map<String, Integer> spareByToken = new ConcurrentHashMap<>();

    public ClientAcceptor(
            Self self,
            List<LoopClients> loops,
            GroupLoops groups,
            Capacity capacity,
            TokenCheck tokens,
            Operators operators) {
        this.self = self;
        this.loops = loops;
        this.groups = groups;
        this.capacity = capacity;
        this.tokens = tokens;
        this.operators = operators;
        rates = new Rates(() -> loops.getFirst().loop.steadyNanos());
    }

    @Override
    public Connection.Listener accepted(Accepted connection) {
        return new ClientHandshake(connection, self, tokens, loops.getFirst().complaints, this);
    }

    /** Gives a client whose token was recognized its port, or refuses it. */
    void admit(
            Accepted connection,
            Token token,
            boolean isTokenOld,
            long mapVersion,
            int version,
            int clientsNewest,
            TokenCheck.Asker handshake) {
        // Nodes' own workers can go to no other node, and take no client's place.
        boolean isOwn = self.isOfNode(token);
        boolean isSpare = !isOwn && isFull();
        if (isSpare
                && (!token.grant().may(Role.OBSERVE) || spareByToken.getOrDefault(token.digest(), 0) >= SPARE_PLACES)) {
            handshake.refused(Cause.UNAVAILABLE, fullness());
            return;
        }
        if (isSpare) {
            spareByToken.merge(token.digest(), 1, Integer::sum);
        } else if (!isOwn) {
            connected.incrementAndGet();
        }
        LoopClients first = loops.getFirst();
        connection.moveTo(
                first.loop,
                new ClientPort(this, self, first, connection, token, isTokenOld, isSpare, version, clientsNewest)
                        .welcome(mapVersion));
        connection.admit();
    }

    /** Any thread may ask. */
    public boolean isFull() {
        return connected.get() >= capacity.clients;
    }

    FromNode.Pong pong() {
        return new FromNode.Pong(Pings.idleSlowdown(connected.get()));
    }

    String fullness() {
        return "this node has its limit of " + capacity.clients + " clients";
    }

    void left(Token token, boolean wasSpare) {
        if (wasSpare) {
            spareByToken.computeIfPresent(token.digest(), (_, places) -> places == 1 ? null : places - 1);
        } else if (!self.isOfNode(token)) {
            connected.decrementAndGet();
        }
    }

    int mostPacketBytes() {
        return capacity.packetBytes;
    }

    LoopClients loopOf(int kernel) {
        return loops.get(groups.of(kernel));
    }

    void administer(AdminRequest request, Token token, Consumer<AdminReply> reply) {
        operators.take(request, token.grant().holder(), reply);
    }
}
