package dev.vatline.simulator.random;

import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Output;
import dev.vatline.kernel.link.PacketCosts;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.oracle.Bursts;
import java.util.List;
import java.util.function.LongSupplier;

/** Tells a timed run when a kernel has so much to do or to send that its packets may wait. At any other time they may not. */
final class BusyKernel {
    /** After a batch of this many turns, the next may gather in proportion to its turns and packets. */
    private static final int BURST_TURNS = 16;

    private static final long MICROS_PER_TURN = 5;
    private static final long MICROS_PER_PACKET = 100;
    private static final long LONGEST_BURST_MILLIS = 2;

    /** With this many turns in about the last second, batches may be {@link #CADENCE_MILLIS} apart. */
    private static final int STEADY_TURNS = 400;

    private static final long CADENCE_MILLIS = 5;

    private final int id;
    private final Bursts bursts;
    private final LongSupplier millis;
    private int batchTurns;
    private double recentTurns;
    private long sealedMillis;
    private long allowedMillis;

    BusyKernel(int id, Bursts bursts, LongSupplier millis) {
        this.id = id;
        this.bursts = bursts;
        this.millis = millis;
    }

    Programs counting(Programs programs) {
        return programs.runningWith(delivery -> {
            batchTurns++;
            return programs.run(delivery);
        });
    }

    Kernel around(Kernel kernel) {
        return Interposed.after(Kernel.class, kernel, "seal", outputs -> sealed((List<?>) outputs));
    }

    private void sealed(List<?> outputs) {
        long nowMillis = millis.getAsLong();
        for (Object output : outputs) {
            if (output instanceof Output.ForKernel sent) {
                bursts.sent(id, sent.peer(), nowMillis, PacketCosts.of(sent.packet()));
            }
        }
        // Nothing waits for a batch that has been sealed.
        bursts.gathered(id, sealedMillis, Math.min(allowedMillis, nowMillis - sealedMillis));
        recentTurns = recentTurns * StrictMath.exp((double) (sealedMillis - nowMillis) / 1000) + batchTurns;
        allowedMillis = longestWaitMillis(outputs.size());
        batchTurns = 0;
        sealedMillis = nowMillis;
    }

    private long longestWaitMillis(int packets) {
        if (recentTurns >= STEADY_TURNS) {
            return CADENCE_MILLIS;
        }
        long micros = batchTurns * MICROS_PER_TURN + packets * MICROS_PER_PACKET;
        return batchTurns < BURST_TURNS ? 0 : Math.min(Math.ceilDiv(micros, 1000), LONGEST_BURST_MILLIS);
    }
}
