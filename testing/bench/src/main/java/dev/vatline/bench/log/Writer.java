package dev.vatline.bench.log;

import dev.vatline.base.Rows;
import dev.vatline.bench.load.Latencies;
import dev.vatline.log.Leadership;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;

/** Commits numbered rows on a leader's loop, at a rate or with some batches always in flight. */
final class Writer {
    private static final byte SPACE = 1;

    private final LogBench.Plan plan;
    private final Host host;
    private final Leadership leadership;
    private final byte[] noise;
    private volatile Latencies latencies = new Latencies();
    private volatile long committedRows;
    private long writtenRows;
    private long dueNanos;
    private int inFlight;
    private boolean isStopped;

    Writer(LogBench.Plan plan, Host host) {
        this.plan = plan;
        this.host = host;
        this.leadership = Objects.requireNonNull(host.leadership());
        this.noise = new byte[plan.rowBytes() + (1 << 20)];
        new Random(plan.seed()).nextBytes(noise);
    }

    void start() {
        host.loop.execute(() -> {
            dueNanos = System.nanoTime();
            write();
        });
    }

    /** Returns the times since the last call. */
    Latencies takeLatencies() {
        Latencies taken = latencies;
        latencies = new Latencies();
        return taken;
    }

    /** Writes no more, and returns whether everything has committed. */
    boolean stop() {
        return host.call(() -> {
            isStopped = true;
            return inFlight == 0;
        });
    }

    long committedRows() {
        return committedRows;
    }

    /** Whether a row holds what was last written to it. */
    boolean isRight(Rows rows, long number) {
        long last = number + (committedRows - 1 - number) / plan.keys() * plan.keys();
        return Arrays.equals(rows.get(key(number)), value(last));
    }

    private void write() {
        if (isStopped || host.leadership() == null) {
            return;
        }
        if (plan.rate() > 0) {
            for (;
                    dueNanos <= System.nanoTime() && !leadership.isBacklogged();
                    dueNanos += 1_000_000_000L / plan.rate()) {
                commit(System.nanoTime());
            }
            host.loop.schedule(Math.max(dueNanos - System.nanoTime(), 100_000), this::write);
        } else {
            while (inFlight < plan.inFlight() && !leadership.isBacklogged()) {
                commit(System.nanoTime());
            }
        }
    }

    private void commit(long startNanos) {
        for (int row = 0; row < plan.rows(); row++, writtenRows++) {
            leadership.rows().put(key(writtenRows % plan.keys()), value(writtenRows));
        }
        long rows = writtenRows;
        inFlight++;
        leadership.commit(() -> {
            latencies.record(System.nanoTime() - startNanos);
            committedRows = rows;
            inFlight--;
            if (plan.rate() == 0) {
                write();
            }
        });
    }

    private static byte[] key(long number) {
        return ByteBuffer.allocate(9).put(SPACE).putLong(number).array();
    }

    private byte[] value(long number) {
        int offset = (int) (number * 7919 % (1 << 20));
        return Arrays.copyOfRange(noise, offset, offset + plan.rowBytes());
    }
}
