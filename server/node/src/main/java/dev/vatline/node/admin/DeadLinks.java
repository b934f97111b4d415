package dev.vatline.node.admin;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Has the nodes that lead kernels try to reach each other. Their reports show a dead link only once calls wait on it. */
public record DeadLinks(
        AdminReply.Reports reports, Administration client, Function<CompletableFuture<AdminReply>, AdminReply> waiter) {
    /** Each pair costs a connection that stays open, and most pairs of a large cluster never talk. */
    public static final int MOST_NODES = 12;

    private static final int AT_ONCE = 8;

    /** What is wrong, and which links nothing is known of, in words. */
    public record Findings(List<String> problems, List<String> untried) {}

    private record Link(int from, int to) {}

    /** All that is wrong with the cluster. Links are tried only if nothing else is, and they are few. It blocks. */
    public Findings tryIfFew() {
        List<String> reported = new Health(reports).problems();
        if (!reported.isEmpty()) {
            return new Findings(reported, List.of());
        }
        long nodes = leaders().size();
        return nodes <= MOST_NODES
                ? tryAll()
                : new Findings(
                        List.of(),
                        List.of(("none of the %d links between the %d nodes that lead kernels was tried, so one on"
                                        + " which no call waits may be dead. `vatline status --links` tries them")
                                .formatted(nodes * (nodes - 1) / 2, nodes)));
    }

    /** All that is wrong with the cluster, after a trial of every link. It blocks. */
    public Findings tryAll() {
        List<Integer> nodes = leaders();
        List<Link> links = nodes.stream()
                .flatMap(from -> nodes.stream().filter(to -> from < to).map(to -> new Link(from, to)))
                .toList();
        // A first try may only have been slow to connect, or to find a way round.
        Map<Link, AdminReply> failures = failuresOf(failuresOf(links).keySet());
        Map<Boolean, List<String>> bySilence = failures.entrySet().stream()
                .collect(Collectors.partitioningBy(
                        failure -> isSilence(failure.getKey(), failure.getValue()),
                        Collectors.mapping(failure -> show(failure.getKey()), Collectors.toList())));
        List<String> problems = new ArrayList<>(new Health(reports).problems());
        problems.addAll(sentence(
                "these nodes do not answer each other within two seconds, so calls between them would wait: ",
                bySilence.getOrDefault(true, List.of())));
        return new Findings(
                problems,
                sentence(
                        "the links between these nodes could not be tried: ",
                        bySilence.getOrDefault(false, List.of())));
    }

    private List<Integer> leaders() {
        Health health = new Health(reports);
        return reports.map().liveKernelIds().stream()
                .map(health::lead)
                .filter(Objects::nonNull)
                .map(Health.Lead::node)
                .distinct()
                .toList();
    }

    private Map<Link, AdminReply> failuresOf(Collection<Link> links) {
        Map<Link, AdminReply> failures = new LinkedHashMap<>();
        var queue = new QuestionQueue(waiter, AT_ONCE);
        for (Link link : links) {
            queue.add(() -> client.ask(new AdminRequest.Sound(link.from, link.to), Duration.ZERO), reply -> {
                if (!(reply instanceof AdminReply.RoundTrip)) {
                    failures.put(link, reply);
                }
            });
        }
        queue.run();
        return failures;
    }

    /** The node that passes the question on gives up just before the one that it asked. */
    private boolean isSilence(Link link, AdminReply reply) {
        return Stream.of(link.from, link.to)
                .anyMatch(
                        node -> reply.equals(AdminRouter.silenceOf(reports.map().nameOf(node))));
    }

    private String show(Link link) {
        return reports.map().nameOf(link.from) + " and " + reports.map().nameOf(link.to);
    }

    private static List<String> sentence(String start, List<String> links) {
        return links.isEmpty() ? List.of() : List.of(start + Health.someOf(links));
    }
}
