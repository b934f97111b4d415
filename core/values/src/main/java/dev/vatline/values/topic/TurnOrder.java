package dev.vatline.values.topic;

import static java.util.Comparator.comparingLong;

import dev.vatline.base.Names;
import dev.vatline.wire.TopicEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Puts a story's turns in order. In one millisecond, each kernel's come as they ran, and between kernels the shallower comes first. */
final class TurnOrder {
    private static final Comparator<Deque<TopicEntry>> BY_NEXT = Comparator.comparing(
            Deque::getFirst, Comparator.comparingInt(TurnOrder::depthOf).thenComparingInt(TurnOrder::kernelOf));

    private TurnOrder() {}

    static List<TopicEntry> sorted(List<TopicEntry> entries) {
        List<TopicEntry> sorted = new ArrayList<>();
        entries.stream()
                .collect(Collectors.groupingBy(TopicEntry::timeMillis, TreeMap::new, Collectors.toList()))
                .forEach((_, together) -> merge(together, sorted));
        return sorted;
    }

    static int depthOf(TopicEntry entry) {
        return Objects.requireNonNull(Objects.requireNonNull(entry.requester()).story())
                .depth();
    }

    private static void merge(List<TopicEntry> together, List<TopicEntry> into) {
        Map<Integer, Deque<TopicEntry>> byKernel = together.stream()
                .sorted(comparingLong(entry -> entry.id().name()))
                .collect(Collectors.groupingBy(TurnOrder::kernelOf, Collectors.toCollection(ArrayDeque::new)));
        PriorityQueue<Deque<TopicEntry>> kernels = new PriorityQueue<>(BY_NEXT);
        kernels.addAll(byKernel.values());
        while (!kernels.isEmpty()) {
            Deque<TopicEntry> turns = kernels.remove();
            into.add(turns.removeFirst());
            if (!turns.isEmpty()) {
                kernels.add(turns);
            }
        }
    }

    /** The kernel that ran a turn has named its entry, by the next of its serial numbers. */
    private static int kernelOf(TopicEntry entry) {
        return Names.maker(entry.id().name());
    }
}
