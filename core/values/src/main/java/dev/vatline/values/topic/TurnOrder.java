package dev.vatline.values.topic;

import static java.util.Comparator.comparingLong;

import dev.vatline.base.Names;
import dev.vatline.wire.TopicEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Puts a story's turns in order. In one millisecond, each kernel's come as they ran, and between kernels a likely cause comes first. */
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
        List<Deque<TopicEntry>> kernels = new ArrayList<>(byKernel.values());
        Comparator<Deque<TopicEntry>> soonest = Comparator.<Deque<TopicEntry>, Boolean>comparing(
                        turns -> mayAwaitItsCause(turns, kernels))
                .thenComparing(turns -> !continues(turns.getFirst(), into))
                .thenComparing(BY_NEXT);
        while (!kernels.isEmpty()) {
            into.add(Collections.min(kernels, soonest).removeFirst());
            kernels.removeIf(Deque::isEmpty);
        }
    }

    /** Whether another kernel has yet to give a turn that could have led to this one's next. */
    private static boolean mayAwaitItsCause(Deque<TopicEntry> turns, List<Deque<TopicEntry>> kernels) {
        TopicEntry next = turns.getFirst();
        return kernels.stream()
                .filter(other -> kernelOf(other.getFirst()) != kernelOf(next))
                .flatMap(Deque::stream)
                .anyMatch(turn -> depthOf(turn) == depthOf(next) - 1);
    }

    /** Whether a turn could follow from the last one given, within their kernel. */
    private static boolean continues(TopicEntry next, List<TopicEntry> given) {
        return !given.isEmpty()
                && kernelOf(given.getLast()) == kernelOf(next)
                && depthOf(given.getLast()) == depthOf(next) - 1;
    }

    /** The kernel that ran a turn has named its entry, by the next of its serial numbers. */
    private static int kernelOf(TopicEntry entry) {
        return Names.maker(entry.id().name());
    }
}
