package dev.vatline.node.load;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;

/** A machine's processor, as far as a {@link SpeedProbe} needs to know it. */
public interface Cpu {
    /** How many cores the process may use. */
    double cores();

    /** The processor time that the process has had. */
    long spentNanos();

    /** The processor time that the calling thread has had. */
    long threadNanos();

    /** How many of the cores that the process may use no program has wanted since the last call, which was so long ago. */
    double takeIdleCores(long periodNanos);

    /** Whether a process that had so much processor time in a period delayed its own threads, which says nothing about the machine. */
    default boolean isSaturatedBy(long spentNanos, long periodNanos) {
        return spentNanos > 0.75 * cores() * periodNanos;
    }

    /** A clock that runs while the process warms up. That delays its own threads even while it has cores to spare. */
    default long warmingMillis() {
        return 0;
    }

    /** Does a little work that is the same on every node. */
    void doStandardWork();

    /** That of the running process. */
    final class Real implements Cpu {
        private static final int ROUNDS = 10_000;

        private final LongSupplier warmingMillis;
        private final IdleCores idleCores = new IdleCores(Path.of("/proc"));

        /** Keeps the compiler from removing the work. */
        private long mixed = 1;

        public Real(LongSupplier warmingMillis) {
            this.warmingMillis = warmingMillis;
        }

        @Override
        public long warmingMillis() {
            return warmingMillis.getAsLong();
        }

        @Override
        public double cores() {
            return Runtime.getRuntime().availableProcessors();
        }

        @Override
        public long spentNanos() {
            return ProcessHandle.current()
                    .info()
                    .totalCpuDuration()
                    .orElse(Duration.ZERO)
                    .toNanos();
        }

        @Override
        public long threadNanos() {
            return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        }

        @Override
        public double takeIdleCores(long periodNanos) {
            return idleCores.take(periodNanos);
        }

        /** About 20 microseconds in which each step needs the last, so that the time depends little on the compiler. */
        @Override
        public void doStandardWork() {
            long value = mixed;
            for (int round = 0; round < ROUNDS; round++) {
                value = (value ^ value >>> 29) * 0x9E37_79B9_7F4A_7C15L;
            }
            mixed = value;
        }
    }
}
