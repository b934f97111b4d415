package dev.vatline.node.clock;

import dev.vatline.platform.Loop;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The requests of a node's kernels to have the time confirmed. Only a question that was asked after one can end it. */
final class Confirmations {
    /** The connections to peers may have ended during a sleep, and a question with them. */
    static final long ASK_AGAIN_MILLIS = 200;

    /** How long the last peer to answer first has, before all are asked. */
    private static final long HEAD_START_MILLIS = 5;

    private record Request(long number, long sinceMillis, Runnable then) {}

    private final Loop loop;
    private final Runnable askNearest;
    private final Runnable askAll;
    private final Queue<Request> waiting = new ArrayDeque<>();
    private long count;
    private Loop.@Nullable Timer repeat;

    Confirmations(Loop loop, Runnable askNearest, Runnable askAll) {
        this.loop = loop;
        this.askNearest = askNearest;
        this.askAll = askAll;
    }

    void request(Runnable then) {
        waiting.add(new Request(++count, loop.elapsedMillis(), then));
        if (repeat == null) {
            repeatAfter(HEAD_START_MILLIS);
        }
        askNearest.run();
    }

    /** How many there have been. */
    long count() {
        return count;
    }

    long longestWaitMillis() {
        return waiting.isEmpty() ? 0 : loop.elapsedMillis() - waiting.element().sinceMillis;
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
