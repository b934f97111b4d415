package dev.vatline.node.admin;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Has the nodes that lead kernels try to reach each other. Their reports show a dead link only once calls wait on it. */
public record DeadLinks(
        AdminReply.Reports reports, Administration client, Function<CompletableFuture<AdminReply>, AdminReply> waiter) {
    /** Each pair costs a connection, and most pairs of a large cluster never talk. */
    private static final int MOST_NODES = 12;

    private static final int AT_ONCE = 8;

    private record Link(int from, int to) {}

    /** All that is wrong with the cluster. Links are tried only if nothing else is. It blocks. */
    public List<String> allProblems() {
        List<String> reported = new Health(reports).problems();
        return reported.isEmpty() ? find().stream().toList() : reported;
    }

    /** What is wrong, in words. It blocks. */
    public Optional<String> find() {
        // A first try may only have been slow to connect, or to find a way round.
        List<String> dead = silentOf(silentOf(links())).stream()
                .map(link -> reports.map().nameOf(link.from) + " and "
                        + reports.map().nameOf(link.to))
                .toList();
        return dead.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "these nodes do not answer each other within two seconds, so calls between them would wait: "
                                + Health.someOf(dead));
    }

    private List<Link> links() {
        Health health = new Health(reports);
        List<Integer> nodes = reports.map().liveKernelIds().stream()
                .map(health::lead)
                .filter(Objects::nonNull)
                .map(Health.Lead::node)
                .distinct()
                .toList();
        return nodes.size() > MOST_NODES
                ? List.of()
                : nodes.stream()
                        .flatMap(from -> nodes.stream().filter(to -> from < to).map(to -> new Link(from, to)))
                        .toList();
    }

    private List<Link> silentOf(List<Link> links) {
        List<Link> silent = new ArrayList<>();
        var queue = new QuestionQueue(waiter, AT_ONCE);
        for (Link link : links) {
            queue.add(() -> client.ask(new AdminRequest.Sound(link.from, link.to), Duration.ZERO), reply -> {
                // The node that passes the question on gives up just before the one that it asked.
                if (Stream.of(link.from, link.to)
                        .anyMatch(node ->
                                reply.equals(AdminRouter.silenceOf(reports.map().nameOf(node))))) {
                    silent.add(link);
                }
            });
        }
        queue.run();
        return silent;
    }
}
