package dev.vatline.platform;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Starts a port's handshakes one at a time. On a small machine it rests for as long as they took, so a storm of them gets about
 * half a core. Among equals the newest goes first, since the oldest is about to be given up. It belongs to its loop.
 *
 * <p>A machine that dials faster than it is served goes behind all others, until none of its handshakes waits.
 */
public final class HandshakeQueue {
    /** A process's first handshakes are slow because they load TLS, which is no reason to rest for long. */
    private static final long LONGEST_REST_NANOS = 5_000_000;

    /** A timer can be late by longer than one handshake takes, so rests are saved up. */
    private static final long SHORTEST_REST_NANOS = 3_000_000;

    private static final int AMPLE_CORES = 4;

    /** Enough for all the connections that one node opens at once. */
    private static final int USUAL_BURST = 64;

    private record Source(Object machine, Precedence precedence) {}

    /** One source's handshakes since it last had none waiting. */
    private static final class Burst {
        long added;
        long ended;
    }

    private final Loop loop;
    private final boolean rests;
    private final Map<Precedence, SequencedMap<Runnable, Source>> waiting = new EnumMap<>(Precedence.class);
    private final Map<Precedence, SequencedMap<Runnable, Source>> flooding = new EnumMap<>(Precedence.class);
    private final Map<Source, Burst> bursts = new HashMap<>();
    private long owedNanos;
    private boolean isActive;

    public HandshakeQueue(Loop loop, double cores) {
        rests = cores < AMPLE_CORES;
        this.loop = loop;
    }

    /** Returns a way to withdraw the handshake, for when its connection closes first. */
    public Loop.Timer add(Object machine, Precedence precedence, Runnable handshake) {
        Source source = new Source(machine, precedence);
        boolean floods = ++bursts.computeIfAbsent(source, _ -> new Burst()).added > USUAL_BURST;
        SequencedMap<Runnable, Source> equals =
                (floods ? flooding : waiting).computeIfAbsent(precedence, _ -> new LinkedHashMap<>());
        equals.put(handshake, source);
        if (!isActive) {
            isActive = true;
            loop.execute(this::startNext);
        }
        return () -> {
            if (equals.remove(handshake) != null) {
                ended(source);
            }
        };
    }

    private void startNext() {
        isActive = startNext(waiting) || startNext(flooding);
    }

    private boolean startNext(Map<Precedence, SequencedMap<Runnable, Source>> handshakes) {
        for (SequencedMap<Runnable, Source> equals : handshakes.values()) {
            if (!equals.isEmpty()) {
                Map.Entry<Runnable, Source> next = equals.pollLastEntry();
                ended(next.getValue());
                long startNanos = loop.steadyNanos();
                try {
                    next.getKey().run();
                } finally {
                    restAfter(loop.steadyNanos() - startNanos);
                }
                return true;
            }
        }
        return false;
    }

    private void ended(Source source) {
        bursts.computeIfPresent(source, (_, burst) -> ++burst.ended == burst.added ? null : burst);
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
