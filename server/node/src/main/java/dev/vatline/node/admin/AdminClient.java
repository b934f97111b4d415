package dev.vatline.node.admin;

import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.Address;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.FromNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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

    private record Pending(
            AdminRequest request, long askedMillis, Duration patience, CompletableFuture<AdminReply> result) {}

    private final Loop loop;
    private final Dialer dialer;
    private final List<Address> addresses;
    private final Supplier<String> token;
    private int next;

    public AdminClient(Loop loop, Dialer dialer, List<Address> addresses, String token) {
        this(loop, dialer, addresses, () -> token);
    }

    private AdminClient(Loop loop, Dialer dialer, List<Address> addresses, Supplier<String> token) {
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

    /** It tries these when its own addresses fail. */
    public AdminClient orElseAt(List<Address> others) {
        return new AdminClient(loop, dialer, others, token).startingAt(addresses);
    }

    /** It asks for the token whenever it connects, on any thread. */
    public AdminClient withTokenFrom(Supplier<String> source) {
        return new AdminClient(loop, dialer, addresses, source);
    }

    public AdminClient withToken(String other) {
        return new AdminClient(loop, dialer, addresses, other);
    }

    /** It completes on the loop. A reply that lacks a leader is accepted after {@link #ELECTION_PATIENCE} at most. */
    @Override
    public CompletableFuture<AdminReply> ask(AdminRequest request, Duration patience) {
        CompletableFuture<AdminReply> result = new CompletableFuture<>();
        loop.execute(() -> attempt(new Pending(request, loop.steadyMillis(), patience, result), null));
        return result;
    }

    /** Completes once every node has the map as it is now, or else with the names of those that have not said so in time. */
    public CompletableFuture<List<String>> awaitMap(Duration patience) {
        return ask(new AdminRequest.ReadCharter(), patience)
                .thenCompose(reply -> awaitMap(
                        reply.expect(AdminReply.Chartered.class).metadata().version(),
                        loop.steadyMillis() + patience.toMillis()));
    }

    private CompletableFuture<List<String>> awaitMap(long version, long untilMillis) {
        return ask(new AdminRequest.Status(), ELECTION_PATIENCE).thenCompose(reply -> {
            List<String> behind = reply.expect(AdminReply.Reports.class).nodesBehind(version);
            if (behind.isEmpty() || loop.steadyMillis() >= untilMillis) {
                return CompletableFuture.completedFuture(behind);
            }
            var paused = new CompletableFuture<Long>();
            loop.execute(() -> loop.schedule(CLUSTER_PAUSE_NANOS, () -> paused.complete(version)));
            return paused.thenCompose(_ -> awaitMap(version, untilMillis));
        });
    }

    /** It is done only once the folder on which a node now runs is accepted. */
    public CompletableFuture<AdminReply> acceptFolder(String node) {
        return new FolderAcceptance(loop, this, node).attempt();
    }

    /** Asks for an override, unless one of the group's nodes is silent to the cluster and answers here, or its verdict objects. */
    public CompletableFuture<AdminReply> override(int group, OverrideConsent consent) {
        return ask(new AdminRequest.Status(), Duration.ZERO)
                .thenCompose(first -> first instanceof AdminReply.Unavailable
                        ? ask(new AdminRequest.Status())
                        : CompletableFuture.completedFuture(first))
                .thenCompose(status -> status instanceof AdminReply.Reports reports
                        ? overrideUnlessReached(group, consent, reports)
                        : CompletableFuture.completedFuture(status));
    }

    private CompletableFuture<AdminReply> overrideUnlessReached(
            int group, OverrideConsent consent, AdminReply.Reports reports) {
        var verdict = new OverrideVerdict(group, reports);
        return OverrideCheck.silent(verdict.holders(), reports.nodes()).stream()
                .map(node -> nameIfReached(reports.map().node(node)))
                .reduce(
                        CompletableFuture.completedFuture(Optional.empty()),
                        (one, other) -> one.thenCombine(other, (first, second) -> first.or(() -> second)))
                .thenCompose(reached -> reached.<AdminReply>map(
                                node -> new AdminReply.Refused(OverrideCheck.onlyCutOff(node, "this command")))
                        .or(() -> verdict.objection(consent))
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> ask(new AdminRequest.OverrideGate(group, consent))));
    }

    /** Another node may have been given a dead one's address, so only its own report counts. */
    private CompletableFuture<Optional<String>> nameIfReached(ClusterMap.Member node) {
        var reply = new CompletableFuture<AdminReply>();
        dial(node.address()).askOnce(new AdminRequest.Status(), reply::complete);
        return reply.thenApply(
                status -> status instanceof AdminReply.Reports reports && new Health(reports).node(node.id()) != null
                        ? Optional.of(node.name())
                        : Optional.empty());
    }

    /** Asks who is at an address. Empty if it is no node that waits to be added, or does not answer. */
    public CompletableFuture<Optional<FromNode.Outsider>> outsiderAt(Address address) {
        var result = new CompletableFuture<Optional<FromNode.Outsider>>();
        AdminLine line = dial(address);
        line.askOnce(new AdminRequest.Echo(), _ -> result.complete(line.outsider()));
        return result;
    }

    /**
     * Gives this client's token, which is from before 0.4.0, a new secret. A node ends the old one's connection as soon as that is so, perhaps before
     * its answer. So it is done once any node accepts the new secret.
     */
    public CompletableFuture<AdminReply> replaceToken(String secret) {
        var replaced = withToken(secret);
        return ask(new AdminRequest.Amend(new MetadataChange.Rekey(Tokens.digest(token.get()), Tokens.digest(secret))))
                .thenCompose(reply -> addresses.stream()
                        .map(replaced::isWelcomeAt)
                        .reduce((one, other) -> one.thenCombine(other, Boolean::logicalOr))
                        .orElseThrow()
                        .thenApply(isWelcome -> isWelcome ? new AdminReply.Done() : reply));
    }

    private CompletableFuture<Boolean> isWelcomeAt(Address address) {
        var result = new CompletableFuture<Boolean>();
        AdminLine line = dial(address);
        line.askOnce(new AdminRequest.Echo(), _ -> result.complete(line.wasWelcomed()));
        return result;
    }

    /** A connection to one node that stays open for many requests. */
    public AdminLine open(Address address) {
        return new AdminLine(loop, dialer, address, token.get(), "its connection was lost: ");
    }

    public AdminLines lines() {
        return new AdminLines(loop, this::open);
    }

    private AdminLine dial(Address address) {
        return new AdminLine(loop, dialer, address, token.get(), "cannot reach " + address + ": ");
    }

    private static boolean lacksLeader(AdminReply reply) {
        if (!(reply instanceof AdminReply.Reports reports)) {
            return false;
        }
        Health health = new Health(reports);
        return !health.isServing() || health.lead(ClusterMetadata.KEEPERS) == null;
    }

    private void attempt(Pending question, @Nullable AdminReply earlierAnswer) {
        int index = next;
        AdminLine line = dial(addresses.get(index));
        line.askOnce(question.request, reply -> {
            AdminReply lastAnswer = line.isOpen() ? reply : earlierAnswer;
            boolean isUnavailable = reply instanceof AdminReply.Unavailable;
            if (isUnavailable) {
                // Counted from this attempt, or many that fail together could bring the turn back to the same node.
                next = (index + 1) % addresses.size();
            }
            long waitedMillis = loop.steadyMillis() - question.askedMillis;
            boolean hasTime = waitedMillis < question.patience.toMillis();
            if (hasTime && isUnavailable) {
                loop.schedule(PAUSE_NANOS, () -> attempt(question, lastAnswer));
            } else if (hasTime && waitedMillis < ELECTION_PATIENCE.toMillis() && lacksLeader(reply)) {
                loop.schedule(CLUSTER_PAUSE_NANOS, () -> attempt(question, lastAnswer));
            } else {
                // A node's own reason says more than that the next address is down.
                question.result.complete(
                        isUnavailable && lastAnswer instanceof AdminReply.Unavailable reason ? reason : reply);
            }
        });
    }
}
