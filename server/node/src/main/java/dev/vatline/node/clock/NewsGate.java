package dev.vatline.node.clock;

import dev.vatline.platform.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Keeps clients' packets from a kernel until the time has been confirmed after they came, so that they put it in no doubt. One that
 * went straight in would make the turns that use time wait, there and in every kernel that it then sent a packet.
 */
final class NewsGate {
    /** Packets wait for at most two questions, and so for twice this. */
    private static final long PATIENCE_NANOS = 25_000_000;

    private static final int MOST_PACKETS = 256;

    private final ClusterTime time;
    private final Loop loop;
    private final Runnable hearNews;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private long admitted;
    private boolean isAsking;

    /** It runs {@code hearNews} before each packet that goes in unconfirmed. */
    NewsGate(ClusterTime time, Loop loop, Runnable hearNews) {
        this.time = time;
        this.loop = loop;
        this.hearNews = hearNews;
    }

    /** Packets go in in the order that they came. So one that may not wait takes the earlier ones with it. */
    void offer(Runnable packet, boolean mayWait) {
        waiting.add(packet);
        if (mayWait && waiting.size() < MOST_PACKETS) {
            ask();
        } else {
            open();
        }
    }

    void open() {
        admitUpTo(Long.MAX_VALUE, hearNews);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    private void ask() {
        if (isAsking || waiting.isEmpty()) {
            return;
        }
        isAsking = true;
        new Question().ask();
    }

    private void admitUpTo(long count, Runnable beforeEach) {
        while (admitted < count && !waiting.isEmpty()) {
            admitted++;
            beforeEach.run();
            waiting.remove().run();
        }
    }

    private final class Question {
        private final long earlierPackets = admitted + waiting.size();
        private boolean isOver;

        void ask() {
            Loop.Timer patience = loop.schedule(PATIENCE_NANOS, () -> end(hearNews));
            time.confirm(
                    loop,
                    () -> loop.execute(() -> {
                        patience.cancel();
                        end(() -> {});
                    }));
        }

        private void end(Runnable beforeEach) {
            if (!isOver) {
                isOver = true;
                admitUpTo(earlierPackets, beforeEach);
                isAsking = false;
                NewsGate.this.ask();
            }
        }
    }
}
