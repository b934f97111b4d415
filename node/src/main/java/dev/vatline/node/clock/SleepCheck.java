package dev.vatline.node.clock;

import dev.vatline.platform.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Holds each new caller until a peer has told the time. A machine that was suspended with both its clocks sees no sign of that,
 * and nothing deposes a single replica. Only the newcomer waits, so callers that keep connecting hold up no kernel.
 */
final class SleepCheck {
    /** The connections to peers may have ended during the sleep, and a question with them. */
    private static final long ASK_AGAIN_NANOS = 200_000_000;

    private static final long PATIENCE_MILLIS = 3_000;

    private record Newcomer(long sinceMillis, Runnable admit) {}

    private final Loop loop;
    private final Runnable askPeers;
    private final Queue<Newcomer> waiting = new ArrayDeque<>();
    private boolean isAsking;
    private boolean isAlone;

    SleepCheck(Loop loop, Runnable askPeers) {
        this.loop = loop;
        this.askPeers = askPeers;
    }

    void hold(Runnable admit) {
        if (isAlone) {
            admit.run();
            return;
        }
        waiting.add(new Newcomer(loop.elapsedMillis(), admit));
        askPeers.run();
        if (!isAsking) {
            isAsking = true;
            loop.schedule(ASK_AGAIN_NANOS, this::askAgain);
        }
    }

    /** A peer has answered a question from that moment, and {@link ClusterTime} has heard its clock. */
    void answered(long askedMillis) {
        isAlone = false;
        admitUpTo(askedMillis);
    }

    /** Until a peer answers again, nobody waits for one: a single replica is meant to go on while other nodes are down. */
    void nobodyAnswers() {
        isAlone = true;
        admitUpTo(Long.MAX_VALUE);
    }

    private void askAgain() {
        if (!waiting.isEmpty() && loop.elapsedMillis() - waiting.element().sinceMillis >= PATIENCE_MILLIS) {
            nobodyAnswers();
        }
        isAsking = !waiting.isEmpty();
        if (isAsking) {
            askPeers.run();
            loop.schedule(ASK_AGAIN_NANOS, this::askAgain);
        }
    }

    private void admitUpTo(long sinceMillis) {
        while (!waiting.isEmpty() && waiting.element().sinceMillis <= sinceMillis) {
            waiting.remove().admit.run();
        }
    }
}
