package dev.vatline.node.admin;

import dev.vatline.node.access.Denial;
import dev.vatline.node.access.Token;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Member;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Takes a denial to the nodes that have not heard of a revocation from the keepers. */
public record Denier(AdminClient client, ClusterMap map, Denial denial, Optional<String> name) {
    public Denier(AdminClient client, ClusterMap map, Denial denial) {
        this(client, map, denial, Optional.empty());
    }

    /** Dials some nodes, for the tokens that they still have under a name which the keepers have forgotten. */
    public static CompletableFuture<List<String>> findDigests(
            AdminClient client, ClusterMap map, List<String> nodes, String name) {
        List<CompletableFuture<AdminReply>> replies = map.members().stream()
                .filter(node -> nodes.contains(node.name()))
                .map(node ->
                        client.startingAt(List.of(node.address())).ask(new AdminRequest.ListTokens(), Duration.ZERO))
                .toList();
        return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> replies.stream()
                        .flatMap(reply -> reply.join() instanceof AdminReply.Tokens copy
                                ? copy.tokens().stream()
                                : Stream.empty())
                        .filter(token -> token.name().equals(name))
                        .map(Token::digest)
                        .distinct()
                        .toList());
    }

    /**
     * Ends every secret that these nodes have under a name, and those that are given. Returns the nodes that have not
     * confirmed that, or nothing if there is no such secret. It blocks.
     */
    public static Optional<List<String>> denyName(
            AdminClient client,
            Function<CompletableFuture<List<String>>, List<String>> waiter,
            ClusterMap map,
            List<String> nodes,
            String name,
            List<String> known,
            String ownDigest) {
        Set<String> digests = new TreeSet<>(known);
        digests.addAll(waiter.apply(findDigests(client, map, nodes, name)));
        digests.remove(ownDigest);
        return digests.isEmpty()
                ? Optional.empty()
                : Optional.of(digests.stream()
                        .flatMap(digest -> waiter
                                .apply(new Denier(client, map, new Denial(digest, ownDigest), Optional.of(name))
                                        .tell(nodes))
                                .stream())
                        .distinct()
                        .toList());
    }

    /** Dials each of them, and has one that answers in each region tell the rest. Completes with those that remain. */
    public CompletableFuture<List<String>> tell(List<String> unaware) {
        return ask(members(unaware), node -> List.of(node.name())).thenCompose(told -> {
            List<String> rest = without(unaware, told);
            Map<String, Member> messengers = new TreeMap<>();
            members(rest.isEmpty() ? List.of() : told).forEach(node -> messengers.putIfAbsent(node.region(), node));
            return ask(messengers.values(), _ -> rest).thenApply(more -> without(rest, more));
        });
    }

    private CompletableFuture<List<String>> ask(Collection<Member> nodes, Function<Member, List<String>> recipients) {
        List<CompletableFuture<AdminReply>> replies = nodes.stream()
                .map(node -> client.startingAt(List.of(node.address()))
                        .ask(new AdminRequest.Deny(denial, recipients.apply(node), name), Duration.ZERO))
                .toList();
        return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> AdminReply.Denied.merge(
                                replies.stream().map(CompletableFuture::join).toList())
                        .nodes());
    }

    private List<Member> members(List<String> names) {
        return map.members().stream()
                .filter(node -> names.contains(node.name()))
                .toList();
    }

    private static List<String> without(List<String> all, List<String> some) {
        return all.stream().filter(name -> !some.contains(name)).toList();
    }
}
