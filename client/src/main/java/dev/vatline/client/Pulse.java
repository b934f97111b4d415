package dev.vatline.client;

/**
 * Decides when a node has gone silent. It counts the loop's ticks and not time, so a pause of this process is not taken
 * for the node's. A node that is only slow gets longer with each attempt.
 */
final class Pulse {
    static final long TICK_NANOS = 100_000_000;

    private static final int TICKS_BEFORE_PING = 3;
    private static final int TICKS_OF_SILENCE = 9;

    /** A process's first handshake loads and interprets all of TLS. */
    private static final int TICKS_FOR_FIRST_HANDSHAKE = 30;

    private static final int TICKS_TO_TRUST = 100;
    private static final int MAX_ROUND_TRIP_TICKS = 10;
    private static final int MAX_HANDSHAKE_DOUBLINGS = 3;
    private static final int MAX_SILENCE_DOUBLINGS = 5;

    /** A backlog that shrinks by this much shows that the other end is reading. */
    private static final long PROGRESS_BYTES = 64 << 10;

    /** For each step by which a node slows idle clients, which it does for every 150 of them. */
    private static final long CROWD_NANOS = 100_000_000;

    /** What a tick calls for. */
    enum Verdict {
        WAIT,
        PING,
        /** The ping is overdue, so the node may have been replaced. */
        DOUBT,
        GIVE_UP
    }

    private boolean everWelcomed;
    private boolean welcomed;
    private int idleSlowdown = 1;
    private int idleTicks;
    private int age;
    private int quiet;
    /** How quiet it was when the ping went, or zero. */
    private int pingedAt;
    /** Twice as late as a recent answer was. Doubting a node that is only busy would add handshakes to the load. */
    private int lateTicks;

    private long ticks;

    private int roundTripTicks;
    private int slowHandshakes;
    private int silences;
    private long lastBacklogBytes;

    void dialled() {
        welcomed = false;
        age = 0;
        quiet = 0;
        lastBacklogBytes = 0;
    }

    void welcomed() {
        everWelcomed = true;
        welcomed = true;
        slowHandshakes = 0;
        roundTripTicks = Math.min(age / 2, MAX_ROUND_TRIP_TICKS);
    }

    /** A leader has handed over, so its successor is alive, and has a queue of handshakes from all its clients. */
    void expectCrowd() {
        slowHandshakes = 2 * MAX_HANDSHAKE_DOUBLINGS;
    }

    void heard() {
        if (pingedAt > 0) {
            lateTicks = Math.max(lateTicks, Math.min(2 * (quiet - pingedAt - roundTripTicks), TICKS_OF_SILENCE));
        }
        quiet = 0;
    }

    /** The session has moved on, so whatever was slow to cross has crossed. */
    void progressed() {
        silences = 0;
    }

    void slowIdleTicks(int slowdown) {
        idleSlowdown = Math.max(1, slowdown);
    }

    /** About how long another node would need for the handshakes of all this one's clients, or zero if they are few. */
    long crowdNanos() {
        return (idleSlowdown - 1) * CROWD_NANOS;
    }

    /** A client that waits for nothing counts only some of its ticks, if its node has many clients. */
    boolean skipsIdleTick() {
        idleTicks = (idleTicks + 1) % idleSlowdown;
        return idleTicks != 0;
    }

    /** @param isOwedWord whether a request is unsaved, which a node that is well confirms at once */
    Verdict tick(long backlogBytes, boolean isOwedWord) {
        age = Math.min(age + 1, TICKS_TO_TRUST << MAX_SILENCE_DOUBLINGS);
        quiet = lastBacklogBytes - backlogBytes >= PROGRESS_BYTES ? 0 : quiet + 1;
        lastBacklogBytes = backlogBytes;
        lateTicks -= ++ticks % TICKS_TO_TRUST == 0 && lateTicks > 0 ? 1 : 0;
        pingedAt = quiet <= 1 ? 0 : pingedAt;
        if (!welcomed) {
            int allowed = everWelcomed ? TICKS_OF_SILENCE + 2 * roundTripTicks : TICKS_FOR_FIRST_HANDSHAKE;
            if (quiet <= allowed << Math.min(slowHandshakes / 2, MAX_HANDSHAKE_DOUBLINGS)
                    || quiet * TICK_NANOS <= crowdNanos()) {
                return Verdict.WAIT;
            }
            slowHandshakes++;
            return Verdict.GIVE_UP;
        }
        if (quiet > (TICKS_OF_SILENCE + roundTripTicks) << Math.min(silences, MAX_SILENCE_DOUBLINGS)) {
            silences++;
            return Verdict.GIVE_UP;
        }
        if (age >= TICKS_TO_TRUST && quiet <= 1) {
            silences = 0;
        }
        if (pingedAt == 0 && quiet >= TICKS_BEFORE_PING - (isOwedWord && roundTripTicks == 0 ? 1 : 0)) {
            pingedAt = quiet;
            return Verdict.PING;
        }
        return pingedAt > 0 && quiet > pingedAt + roundTripTicks + lateTicks ? Verdict.DOUBT : Verdict.WAIT;
    }
}
