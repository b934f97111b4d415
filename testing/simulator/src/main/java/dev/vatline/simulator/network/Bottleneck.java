package dev.vatline.simulator.network;

import dev.vatline.simulator.machine.Timeline;
import java.util.ArrayDeque;
import java.util.Set;

/** A link with a bandwidth, on the way into one host. Its connections take turns, as TCP's do, and each one's bytes queue in order. */
final class Bottleneck {
    /** A connection's turn lasts 10 ms, so that a few busy ones make a queue like a router's. */
    private static final int TURNS_PER_SECOND = 100;

    final Set<Host> from;
    final Host to;

    /** So much of a connection's queue is in the operating system, where its sender cannot see it. */
    final long hiddenBytes;

    private final Timeline timeline;
    private final long bytesPerSecond;
    private final ArrayDeque<Stream> waiting = new ArrayDeque<>();

    Bottleneck(Timeline timeline, Set<Host> from, Host to, long bytesPerSecond, long hiddenBytes) {
        this.timeline = timeline;
        this.from = from;
        this.to = to;
        this.bytesPerSecond = bytesPerSecond;
        this.hiddenBytes = hiddenBytes;
    }

    /** Gives a stream one turn. */
    void add(Stream stream) {
        waiting.add(stream);
        if (waiting.size() == 1) {
            serve();
        }
    }

    private void serve() {
        long bytes = waiting.element().dueBytes(Math.ceilDiv(bytesPerSecond, TURNS_PER_SECOND));
        timeline.after(bytes * 1_000_000_000 / bytesPerSecond, () -> {
            Stream served = waiting.remove();
            if (!waiting.isEmpty()) {
                serve();
            }
            served.crossed(bytes);
        });
    }
}
