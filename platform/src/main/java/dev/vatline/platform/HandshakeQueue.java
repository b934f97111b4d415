package dev.vatline.platform;

import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Starts a port's handshakes one at a time. On a small machine it rests for as long as they took, so a storm of them gets about
 * half a core. Among equals the newest goes first, since the oldest is about to be given up. It belongs to its loop.
 */
public final class HandshakeQueue {
    /** A process's first handshakes are slow because they load TLS, which is no reason to rest for long. */
    private static final long LONGEST_REST_NANOS = 5_000_000;

    /** A timer can be late by longer than one handshake takes, so rests are saved up. */
    private static final long SHORTEST_REST_NANOS = 3_000_000;

    private static final int AMPLE_CORES = 4;

    private final Loop loop;
    private final boolean rests;
    private final Map<Precedence, SequencedSet<Runnable>> waiting = new EnumMap<>(Precedence.class);
    private long owedNanos;
    private boolean isActive;

    public HandshakeQueue(Loop loop, double cores) {
        rests = cores < AMPLE_CORES;
        this.loop = loop;
    }

    /** Returns a way to withdraw the handshake, for when its connection closes first. */
    public Loop.Timer add(Precedence precedence, Runnable handshake) {
        SequencedSet<Runnable> equals = waiting.computeIfAbsent(precedence, _ -> new LinkedHashSet<>());
        equals.add(handshake);
        if (!isActive) {
            isActive = true;
            loop.execute(this::startNext);
        }
        return () -> equals.remove(handshake);
    }

    private void startNext() {
        for (SequencedSet<Runnable> equals : waiting.values()) {
            if (!equals.isEmpty()) {
                long startNanos = loop.steadyNanos();
                try {
                    equals.removeLast().run();
                } finally {
                    restAfter(loop.steadyNanos() - startNanos);
                }
                return;
            }
        }
        isActive = false;
    }

    private void restAfter(long workNanos) {
        owedNanos += rests ? workNanos : 0;
        if (owedNanos < SHORTEST_REST_NANOS) {
            loop.execute(this::startNext);
        } else {
            loop.schedule(Math.min(owedNanos, LONGEST_REST_NANOS), this::startNext);
            owedNanos = 0;
        }
    }
}
