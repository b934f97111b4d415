package dev.vatline.node.ahead;

import dev.vatline.log.Leadership;
import dev.vatline.platform.Loop;
import java.util.ArrayDeque;

/**
 * Gives a kernel's slow replica a head start, by holding its early packets for as long as that replica is often late. Whatever
 * runs on a packet waits for the sender's batch to be stored, and under load that is the whole region. So one slow machine would
 * cost every hop out of the region. This way it costs only the hops from its own kernels. See journal/design/head-starts.md.
 */
final class HeadStart {
    /** The quietest followers seem this late, since their answers wait for company. */
    private static final long HARMLESS_NANOS = 5_000_000;

    /** Between busy loops, answers are late by up to this many times the work of a batch, with no fault of any machine. */
    private static final double EXCUSED_BATCHES = 2.5;

    private static final long MOST_EXCUSED_NANOS = 20_000_000;

    /** Past what is excused, the head start grows this many times as fast as the lateness, until it is whole. */
    private static final int CATCHING_UP = 2;

    /** The disks' lag and the loop's work are averaged over about this many batches. */
    private static final int REMEMBERED_BATCHES = 32;

    /** One sync counts as lagging by at most this much. */
    private static final long MOST_LAG_MILLIS = 60;

    private record Held(long dueNanos, Runnable sending) {}

    private final Leadership log;
    private final Loop loop;
    private final ArrayDeque<Held> held = new ArrayDeque<>();

    /** A disk that is always slow is never late by its own best, so it is compared with the others. */
    private double diskLagMillis;

    private long loopNanos;
    private long batchWorkNanos;

    HeadStart(Leadership log, Loop loop) {
        this.log = log;
        this.loop = loop;
        loopNanos = loop.busyNanos();
    }

    void batchStored() {
        diskLagMillis += ((double) Math.min(log.syncLagMillis(), MOST_LAG_MILLIS) - diskLagMillis) / REMEMBERED_BATCHES;
        long workNanos = Math.clamp(loop.busyNanos() - loopNanos, 0, MOST_EXCUSED_NANOS);
        loopNanos = loop.busyNanos();
        batchWorkNanos += (workNanos - batchWorkNanos) / REMEMBERED_BATCHES;
    }

    long nanos() {
        return Math.max(
                forLateness(log.latenessNanos(), batchWorkNanos), (long) (diskLagMillis * 1e6) - HARMLESS_NANOS);
    }

    /** @param workNanos for how long the loop is busy for each batch */
    static long forLateness(long lateNanos, long workNanos) {
        long excusedNanos = Math.min((long) (EXCUSED_BATCHES * (double) workNanos), MOST_EXCUSED_NANOS);
        return Math.max(0, Math.min(lateNanos - HARMLESS_NANOS, CATCHING_UP * (lateNanos - excusedNanos)));
    }

    /**
     * Sends a packet of the present batch once the head start is over, and after those before it. It also waits until the followers
     * need nothing more from this leader to store that batch, so that a leader that stops holds up nobody who has run its packets.
     */
    void follow(Runnable sending) {
        Held packet = new Held(loop.steadyNanos() + nanos(), sending);
        log.whenHandedOn(() -> {
            held.add(packet);
            if (held.size() == 1) {
                sendDue();
            }
        });
    }

    private void sendDue() {
        while (!held.isEmpty() && held.element().dueNanos - loop.steadyNanos() <= 0) {
            held.remove().sending.run();
        }
        if (!held.isEmpty()) {
            loop.schedule(Math.max(0, held.element().dueNanos - loop.steadyNanos()), this::sendDue);
        }
    }
}
