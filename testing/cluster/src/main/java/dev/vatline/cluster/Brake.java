package dev.vatline.cluster;

import dev.vatline.platform.Processes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a process to a share of the time, by stopping and continuing it fifty times a second. That needs no privileges.
 * A shell sends the signals, and lets the process go on if this one dies.
 */
final class Brake {
    private static final long PERIOD_NANOS = 20_000_000;
    private static final String SCRIPT =
            "trap '' HUP INT; while read -r signal; do kill -$signal $0; done; kill -CONT $0";

    private final Process shell;
    private final Thread pulser;
    private volatile boolean isReleased;

    Brake(ProcessHandle process, double share) {
        try {
            shell = new ProcessBuilder("sh", "-c", SCRIPT, Long.toString(process.pid()))
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot slow a process: " + failure.getMessage(), failure);
        }
        pulser = Thread.ofPlatform().name("brake").daemon().start(() -> pulse(process, (long) (share * PERIOD_NANOS)));
    }

    /** Returns when the process is running freely. */
    void release() {
        isReleased = true;
        LockSupport.unpark(pulser);
        Processes.awaitExit(shell);
    }

    private void pulse(ProcessHandle process, long runningNanos) {
        try (OutputStream signals = shell.getOutputStream()) {
            while (!isReleased && process.isAlive()) {
                send(signals, "STOP", PERIOD_NANOS - runningNanos);
                send(signals, "CONT", runningNanos);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException("the shell that slows a process has gone", failure);
        }
    }

    private static void send(OutputStream signals, String signal, long thenWaitNanos) throws IOException {
        signals.write((signal + "\n").getBytes(StandardCharsets.US_ASCII));
        signals.flush();
        LockSupport.parkNanos(thenWaitNanos);
    }
}
