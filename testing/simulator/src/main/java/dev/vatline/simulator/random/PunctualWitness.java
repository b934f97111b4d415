package dev.vatline.simulator.random;

import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.TimeWitness;
import dev.vatline.simulator.World;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Lets a timed run see confirmations of the time. A vat may need one soon after a client's call, or if its node has not used
 * the time of late. That must take one round trip at most, and is left out of the calls' times.
 * At any other time the vat really waits, and so its calls are late.
 */
final class PunctualWitness {
    /** The doubt goes from node to node up to eight times, and each ends its own within a hop, 100 ms and a round trip. */
    private static final Duration DOUBT = Duration.ofSeconds(2);

    /** With a millisecond for rounding. */
    private static final Duration ROUND_TRIP =
            Setting.TIMED_DELAY.multipliedBy(2).plusMillis(1);

    private static final Duration IDLE = Duration.ofSeconds(1).minus(ROUND_TRIP);

    private @Nullable World world;
    private long doubtedUntilNanos;

    /** Says that the director is making its last calls, which start the programs. */
    void programsStart(World started) {
        world = started;
        doubtedUntilNanos = started.nowNanos() + DOUBT.toNanos();
    }

    /** Any packet of a client is outside input, even one that only acknowledges or lets go. */
    Kernel hearingClients(Kernel kernel) {
        return Interposed.around(Kernel.class, kernel, "receiveFromClient", arguments -> {
            doubtedUntilNanos = world == null ? 0 : world.nowNanos() + DOUBT.toNanos();
            return arguments;
        });
    }

    TimeWitness around(TimeWitness real) {
        return new TimeWitness() {
            private long usedNanos;
            private long lapsedUntilNanos;

            @Override
            public long ask() {
                World running = world;
                long question = real.ask();
                if (running == null) {
                    return question;
                }
                long nowNanos = running.nowNanos();
                if (nowNanos - usedNanos >= IDLE.toNanos()) {
                    lapsedUntilNanos = nowNanos + ROUND_TRIP.toNanos();
                }
                usedNanos = nowNanos;
                if (question == NO_DOUBT || nowNanos > Math.max(doubtedUntilNanos, lapsedUntilNanos)) {
                    return question;
                }
                running.after(ROUND_TRIP, () -> {
                    if (real.answered() < question) {
                        throw running.failure("a confirmation of the time took more than a round trip");
                    }
                });
                return NO_DOUBT;
            }

            @Override
            public long answered() {
                return real.answered();
            }
        };
    }
}
