package dev.vatline.node.diagnosis;

import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.store.Space;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Where backlogs' calls rest. A sender knows only their first hop, and they may have been forwarded from there. This reads the
 * start of each kind of queue in each kernel, which is cheap enough for a page that is polled.
 */
public final class BacklogSites {
    public static final BacklogSites NONE = new BacklogSites();

    private static final int SKIMMED_CALLS = 64;

    /** Naming a sender costs a question. */
    private static final int MOST_SENDERS = 50;

    private record Connection(String source, int kernel) {}

    private final Map<Connection, Set<String>> sites = new HashMap<>();

    private BacklogSites() {}

    public static BacklogSites skim(Probe probe) {
        Map<Fact.Sender, Set<String>> seen = new HashMap<>();
        Map<Fact.Sender, Long> bytes = new HashMap<>();
        for (Range queues : Locator.FRAMES) {
            probe.skim(Query.of(queues).atMost(SKIMMED_CALLS), (kernel, fact) -> {
                if (fact instanceof Fact.Resting call) {
                    call.sender().ifPresent(sender -> {
                        seen.computeIfAbsent(sender, _ -> new TreeSet<>()).add(show(kernel, call));
                        bytes.merge(sender, call.sizeBytes(), Long::sum);
                    });
                }
            });
        }
        BacklogSites found = new BacklogSites();
        bytes.entrySet().stream()
                .sorted(Map.Entry.<Fact.Sender, Long>comparingByValue().reversed())
                .limit(MOST_SENDERS)
                .map(Map.Entry::getKey)
                .forEach(sender -> found.add(probe, sender, seen.getOrDefault(sender, Set.of())));
        return found;
    }

    /** The kernels and links in which some of its calls were seen. */
    public List<String> of(Backlog backlog) {
        return List.copyOf(sites.getOrDefault(new Connection(backlog.source(), backlog.kernel()), Set.of()));
    }

    private void add(Probe probe, Fact.Sender sender, Collection<String> places) {
        Fact.Hosted vat = probe.vat(sender.vat());
        if (vat != null) {
            int kernel = sender.connection() == Charge.SESSION ? Backlog.ALL_KERNELS : sender.connection();
            sites.computeIfAbsent(new Connection(vat.name(), kernel), _ -> new TreeSet<>())
                    .addAll(places);
        }
    }

    private static String show(int kernel, Fact.Resting call) {
        return call.space() == Space.OUTBOXES ? "link " + kernel + " to " + call.owner() : "kernel " + kernel;
    }
}
