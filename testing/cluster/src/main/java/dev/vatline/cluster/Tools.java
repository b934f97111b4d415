package dev.vatline.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.platform.Processes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Running small system programs, and waiting. */
final class Tools {
    private static final long POLL_MILLIS = 5;

    private Tools() {}

    /** Returns what the program printed, or throws that if it failed. */
    static String run(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            process.getOutputStream().close();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
            if (Processes.awaitExit(process) != 0) {
                throw new IllegalStateException(command[0] + " failed: " + output);
            }
            return output;
        } catch (IOException failure) {
            throw new UncheckedIOException("this needs the program " + command[0] + ", which did not start", failure);
        }
    }

    /** Returns whether the condition came true in time. */
    static boolean await(Duration limit, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > limit.toNanos()) {
                return false;
            }
            sleep(POLL_MILLIS);
        }
        return true;
    }

    static void sleep(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", interrupted);
        }
    }
}
