package dev.vatline.node.clock;

import dev.vatline.platform.Loop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests of a node's kernels to have the time confirmed. Only a question that was asked after one can end it. */
final class Confirmations {
    /** The connections to peers may have ended during a sleep, and a question with them. */
    static final long ASK_AGAIN_MILLIS = 200;

    /** How long the peers that last answered first have, before all are asked. */
    private static final long HEAD_START_MILLIS = 5;

    private record Request(long number, long sinceMillis, Runnable then) {}

    private final Loop loop;
    private final Consumer<Set<Integer>> askNearest;
    private final Runnable askAll;
    private final Queue<Request> waiting = new ArrayDeque<>();

    /** The latest request that each peer's answer has followed. */
    private final Map<Integer, Long> answers = new TreeMap<>();

    private Set<Integer> nearest = Set.of();
    private long count;
    private Loop.@Nullable Timer repeat;

    Confirmations(Loop loop, Consumer<Set<Integer>> askNearest, Runnable askAll) {
        this.loop = loop;
        this.askNearest = askNearest;
        this.askAll = askAll;
    }

    void request(Runnable then) {
        waiting.add(new Request(++count, loop.elapsedMillis(), then));
        if (repeat == null) {
            repeatAfter(HEAD_START_MILLIS);
        }
        askNearest.accept(nearest);
    }

    /** How many there have been. */
    long count() {
        return count;
    }

    long longestWaitMillis() {
        return waiting.isEmpty() ? 0 : loop.elapsedMillis() - waiting.element().sinceMillis;
    }

    /** Notes a peer's answer to all requests up to a number. Returns whether enough peers have now ended any. */
    boolean borneOut(int peer, long number, int needed) {
        answers.merge(peer, number, Math::max);
        List<Map.Entry<Integer, Long>> latest = answers.entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .limit(needed)
                .toList();
        if (latest.size() < needed || !grantUpTo(latest.getLast().getValue())) {
            return false;
        }
        nearest = new TreeSet<>(latest.stream().map(Map.Entry::getKey).toList());
        return true;
    }

    /** Returns whether that ended any request. */
    boolean grantUpTo(long number) {
        int before = waiting.size();
        while (!waiting.isEmpty() && waiting.element().number <= number) {
            waiting.remove().then.run();
        }
        if (waiting.size() == before) {
            return false;
        }
        Objects.requireNonNull(repeat).cancel();
        repeat = null;
        if (!waiting.isEmpty()) {
            repeatAfter(Math.max(0, HEAD_START_MILLIS - longestWaitMillis()));
        }
        return true;
    }

    private void repeatAfter(long millis) {
        repeat = loop.schedule(millis * 1_000_000, () -> {
            repeatAfter(ASK_AGAIN_MILLIS);
            askAll.run();
        });
    }
}
