package dev.vatline.node.admin;

import dev.vatline.base.MalformedException;
import dev.vatline.node.charter.Charter;
import dev.vatline.platform.Address;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Precedence;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.ToNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts operators' requests to a cluster, trying its addresses in turn. It keeps no connection between requests.
 *
 * <p>Every request waits out a change of leader. One for a single group is repeated until a leader answers it, and one for
 * the whole cluster until no leader is missing from the answer.
 */
public final class AdminClient implements Administration {
    /** A group that has had no leader for this long is in trouble, and the operator should hear of it. */
    public static final Duration ELECTION_PATIENCE = Duration.ofSeconds(10);

    private static final long PAUSE_NANOS = 100_000_000;

    /** A request for the whole cluster is put to every node. */
    private static final long CLUSTER_PAUSE_NANOS = 500_000_000;

    /** A node that is working on a request still answers pings. */
    private static final long PING_NANOS = 1_500_000_000;

    private record Pending(
            AdminRequest request,
            long askedMillis,
            Duration patience,
            CompletableFuture<AdminReply> result,
            @Nullable AdminReply lastAnswer) {
        Pending answeredWith(AdminReply answer) {
            return new Pending(request, askedMillis, patience, result, answer);
        }
    }

    private final Loop loop;
    private final Dialer dialer;
    private final List<Address> addresses;
    private final String token;
    private int next;

    public AdminClient(Loop loop, Dialer dialer, List<Address> addresses, String token) {
        if (addresses.isEmpty()) {
            throw new IllegalArgumentException("at least one node's address is needed");
        }
        this.loop = loop;
        this.dialer = dialer;
        this.addresses = List.copyOf(addresses);
        this.token = token;
    }

    @Override
    public AdminClient startingAt(List<Address> first) {
        return new AdminClient(
                loop,
                dialer,
                Stream.concat(first.stream(), addresses.stream()).distinct().toList(),
                token);
    }

    /** It completes on the loop. A reply that lacks a leader is accepted after {@link #ELECTION_PATIENCE} at most. */
    @Override
    public CompletableFuture<AdminReply> ask(AdminRequest request, Duration patience) {
        CompletableFuture<AdminReply> result = new CompletableFuture<>();
        loop.execute(() -> attempt(new Pending(request, loop.steadyMillis(), patience, result, null)));
        return result;
    }

    /** Asks who is at an address. Empty if it is no node that waits to be added, or does not answer. */
    public CompletableFuture<Optional<FromNode.Outsider>> outsiderAt(Address address) {
        var result = new CompletableFuture<Optional<FromNode.Outsider>>();
        loop.execute(() -> {
            Connection connection = dialer.dial(address, Precedence.NODE, loop, new Connection.Listener() {
                @Override
                public void received(Connection from, byte[] packet) {
                    result.complete(Optional.ofNullable(
                            FromNode.decode(packet) instanceof FromNode.Outsider node ? node : null));
                }

                @Override
                public void closed(Connection from, String reason) {
                    result.complete(Optional.empty());
                }
            });
            var _ = result.thenRun(connection::close);
            connection.send(new ToNode.Hello(ToNode.VERSION, "", token, Long.MAX_VALUE).encode());
            loop.schedule(2 * PING_NANOS, () -> result.complete(Optional.empty()));
        });
        return result;
    }

    /** A connection to one node that stays open for many requests. */
    public AdminLine open(Address address) {
        return new AdminLine(loop, dialer, address, token);
    }

    private static boolean lacksLeader(AdminReply reply) {
        if (!(reply instanceof AdminReply.Reports reports)) {
            return false;
        }
        Health health = new Health(reports);
        return !health.isServing() || health.lead(Charter.KEEPERS) == null;
    }

    private void attempt(Pending question) {
        Attempt attempt = new Attempt(question);
        Connection connection = dialer.dial(attempt.address, Precedence.NODE, loop, attempt);
        connection.send(new ToNode.Hello(ToNode.VERSION, "", token, Long.MAX_VALUE).encode());
        loop.schedule(PING_NANOS, () -> attempt.ping(connection));
    }

    private final class Attempt implements Connection.Listener {
        private static final int MAX_MISSED_PINGS = 2;

        private final int index = next;
        private final Address address = addresses.get(index);
        private Pending question;
        private boolean isWelcomed;
        private boolean isOver;
        private int missedPings;

        Attempt(Pending question) {
            this.question = question;
        }

        @Override
        public void received(Connection connection, byte[] packet) {
            missedPings = 0;
            try {
                switch (FromNode.decode(packet)) {
                    case FromNode.Welcome _ -> {
                        isWelcomed = true;
                        connection.send(new ToNode.Administer(1, question.request.encode()).encode());
                    }
                    case FromNode.Administered answer -> {
                        AdminReply reply = AdminReply.decode(answer.reply());
                        question = question.answeredWith(reply);
                        end(connection, reply);
                    }
                    case FromNode.Refused refused ->
                        end(
                                connection,
                                refused.cause().isFinal()
                                        ? new AdminReply.Refused(refused.message())
                                        : new AdminReply.Unavailable(refused.message()));
                    case FromNode.Pong _,
                            FromNode.Outsider _,
                            FromNode.MapChanged _,
                            FromNode.Packet _,
                            FromNode.Redirect _ -> {}
                }
            } catch (MalformedException e) {
                closed(connection, "its answer is malformed: " + e.getMessage());
            }
        }

        @Override
        public void closed(Connection connection, String reason) {
            end(connection, new AdminReply.Unavailable("cannot reach " + address + ": " + reason));
        }

        void ping(Connection connection) {
            if (++missedPings > MAX_MISSED_PINGS) {
                closed(connection, "it does not answer");
            } else if (!isOver) {
                if (isWelcomed) {
                    connection.send(new ToNode.Ping().encode());
                }
                loop.schedule(PING_NANOS, () -> ping(connection));
            }
        }

        private void end(Connection connection, AdminReply reply) {
            if (isOver) {
                return;
            }
            isOver = true;
            connection.close();
            boolean isUnavailable = reply instanceof AdminReply.Unavailable;
            if (isUnavailable) {
                // Counted from this attempt, or many that fail together could bring the turn back to the same node.
                next = (index + 1) % addresses.size();
            }
            long waitedMillis = loop.steadyMillis() - question.askedMillis;
            boolean hasTime = waitedMillis < question.patience.toMillis();
            if (hasTime && isUnavailable) {
                loop.schedule(PAUSE_NANOS, () -> attempt(question));
            } else if (hasTime && waitedMillis < ELECTION_PATIENCE.toMillis() && lacksLeader(reply)) {
                loop.schedule(CLUSTER_PAUSE_NANOS, () -> attempt(question));
            } else {
                // A node's own reason says more than that the next address is down.
                question.result.complete(
                        isUnavailable && question.lastAnswer instanceof AdminReply.Unavailable reason ? reason : reply);
            }
        }
    }
}
