package dev.vatline.node.clock;

import dev.vatline.platform.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/** The requests of a node's kernels to have the time confirmed. Only a question that was asked after one can end it. */
final class Confirmations {
    /** The connections to peers may have ended during a sleep, and a question with them. */
    static final long ASK_AGAIN_MILLIS = 200;

    private record Request(long number, long sinceMillis, Runnable then) {}

    private final Loop loop;
    private final Runnable askPeers;
    private final Queue<Request> waiting = new ArrayDeque<>();
    private long count;
    private boolean isRepeating;

    Confirmations(Loop loop, Runnable askPeers) {
        this.loop = loop;
        this.askPeers = askPeers;
    }

    void request(Runnable then) {
        waiting.add(new Request(++count, loop.elapsedMillis(), then));
        ask();
    }

    /** How many there have been. */
    long count() {
        return count;
    }

    long longestWaitMillis() {
        return waiting.isEmpty() ? 0 : loop.elapsedMillis() - waiting.element().sinceMillis;
    }

    void grantUpTo(long number) {
        while (!waiting.isEmpty() && waiting.element().number <= number) {
            waiting.remove().then.run();
        }
    }

    private void ask() {
        askPeers.run();
        if (!isRepeating) {
            isRepeating = true;
            loop.schedule(ASK_AGAIN_MILLIS * 1_000_000, () -> {
                isRepeating = false;
                if (!waiting.isEmpty()) {
                    ask();
                }
            });
        }
    }
}
