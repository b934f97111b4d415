package dev.vatline.node.clock;

import dev.vatline.platform.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Keeps clients' packets from a kernel until the time has been confirmed after they came, so that they put it in no doubt. One that
 * went straight in would make the turns that use time wait, there and in every kernel that it then sent a packet. One question
 * covers all the packets that came before it. See journal/design/confirming-input.md.
 */
final class NewsGate {
    /** Packets wait twice as long as answers have lately taken, but no less than this, and no longer than a prompt answer can take. */
    private static final long LEAST_PATIENCE_MILLIS = 50;

    /** While one question is unanswered, the next follows no sooner. */
    private static final long GAP_NANOS = 5_000_000;

    private static final int MOST_BYTES = 1 << 20;
    private static final int PACKET_OVERHEAD_BYTES = 128;

    private record Packet(Runnable take, int bytes) {}

    private final ClusterTime time;
    private final Loop loop;
    private final Runnable hearNews;
    private final Queue<Packet> waiting = new ArrayDeque<>();
    private long waitingBytes;

    /** How many packets have gone in, and how many had come at the last question. */
    private long admitted;

    private long askedFor;

    private int unanswered;

    /** While a question is past its patience, no packet waits. */
    private int overdue;

    private boolean isNextPlanned;

    /** It runs {@code hearNews} before each packet that goes in unconfirmed. */
    NewsGate(ClusterTime time, Loop loop, Runnable hearNews) {
        this.time = time;
        this.loop = loop;
        this.hearNews = hearNews;
    }

    /** Packets go in in the order that they came. So one that may not wait takes the earlier ones with it. */
    void offer(Runnable take, int bytes, boolean mayWait) {
        Packet packet = new Packet(take, bytes + PACKET_OVERHEAD_BYTES);
        waiting.add(packet);
        waitingBytes += packet.bytes;
        if (!mayWait || overdue > 0 || waitingBytes > MOST_BYTES) {
            open();
        } else if (unanswered == 0) {
            ask();
        } else if (!isNextPlanned) {
            isNextPlanned = true;
            loop.schedule(GAP_NANOS, () -> {
                isNextPlanned = false;
                ask();
            });
        }
    }

    void open() {
        admitUpTo(Long.MAX_VALUE, hearNews);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    private void ask() {
        long arrived = admitted + waiting.size();
        if (!waiting.isEmpty() && askedFor < arrived) {
            askedFor = arrived;
            new Question().ask();
        }
    }

    private void admitUpTo(long count, Runnable beforeEach) {
        while (admitted < count && !waiting.isEmpty()) {
            admitted++;
            beforeEach.run();
            Packet packet = waiting.remove();
            waitingBytes -= packet.bytes;
            packet.take.run();
        }
    }

    private final class Question {
        private final long earlierPackets = askedFor;
        private boolean isOverdue;

        void ask() {
            unanswered++;
            long millis = Math.clamp(2 * time.answerMillis(), LEAST_PATIENCE_MILLIS, ClusterTime.PROMPT_MILLIS);
            Loop.Timer patience = loop.schedule(millis * 1_000_000, this::giveUp);
            time.confirm(
                    loop,
                    () -> loop.execute(() -> {
                        patience.cancel();
                        answered();
                    }));
        }

        private void giveUp() {
            isOverdue = true;
            overdue++;
            open();
        }

        private void answered() {
            unanswered--;
            overdue -= isOverdue ? 1 : 0;
            admitUpTo(earlierPackets, () -> {});
            if (unanswered == 0) {
                NewsGate.this.ask();
            }
        }
    }
}
