package dev.vatline.runtime.program;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.program.Watchdog.Finding;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * Stops a class-path turn that is filling the heap. Left to the JVM, the error would go to whichever thread allocates
 * next, and that would end the node. Such turns have no {@link Meter}, so the {@link Watchdog} looks at them, the more
 * often the smaller the heap is.
 */
public final class Lifeguard {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** A thread allocates up to about four bytes in a nanosecond, so between two looks it takes an eighth of the heap. */
    private static final long LOOK_NANOS = HEAP_BYTES / 32;

    /** What a collection needs to copy into, and what the other threads take meanwhile. */
    private static final long COLLECTOR_BYTES = 32 << 20;

    private static final long SPARED_BYTES = 1 << 20;
    private static final long RETRY_NANOS = 100_000;
    private static final Pattern NODE_CLASS =
            Pattern.compile("dev\\.vatline\\.(api|kernel|log|runtime)\\.|org\\.rocksdb\\.");
    private static final int TRIES = 20;
    private static final ThreadLocal<Post> POST = ThreadLocal.withInitial(() -> {
        Post post = new Post();
        Watchdog.watch(post);
        return post;
    });

    private Lifeguard() {}

    public static Programs around(Programs programs) {
        return delivery -> delivery.program().isEmpty() && !Names.isHost(delivery.object())
                ? POST.get().run(programs, delivery)
                : programs.run(delivery);
    }

    /** One thread that runs turns. */
    private static final class Post implements Watchdog.Subject {
        private static final List<MemoryPoolMXBean> KEPT_POOLS = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool ->
                        pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
                .toList();

        /** ZGC has one pool for new objects, whether or not they have outlived a collection. */
        private static final boolean COUNTS_GARBAGE =
                KEPT_POOLS.stream().anyMatch(pool -> pool.getName().contains("Young"));

        private final Thread thread = Thread.currentThread();

        /** Odd while a turn runs. */
        private final AtomicLong turn = new AtomicLong();

        private volatile boolean wasStopped;
        private long seenTurn;
        private long seenAllocatedBytes;
        private long seenKeptBytes;
        private long sparedUntilBytes;

        /** Whether the turn may be taking the place of garbage, so that the heap does not grow. */
        private boolean isGrowthHidden;

        Post() {
            // Loading these classes at the first need would give a turn time to fill the heap.
            var _ = isInProgram();
            var _ = isGorging();
        }

        Turn run(Programs programs, Delivery delivery) {
            turn.set(turn.getPlain() + 1);
            Watchdog.wake();
            try {
                return programs.run(delivery);
            } finally {
                turn.setRelease(turn.getPlain() + 1);
                if (wasStopped) {
                    wasStopped = false;
                    // The JVM interrupts a thread that it stops, and that would close the next file that it reads.
                    var _ = Thread.interrupted();
                }
            }
        }

        @Override
        public boolean isOver() {
            return !thread.isAlive();
        }

        @Override
        public long lookNanos() {
            return LOOK_NANOS;
        }

        @Override
        public Finding look(boolean canStop) {
            long now = turn.get();
            boolean isNew = now != seenTurn;
            seenTurn = now;
            if (now % 2 == 0) {
                return isNew ? Finding.BUSY : Finding.IDLE;
            }
            if (isNew) {
                seenAllocatedBytes = allocatedBytes();
                seenKeptBytes = Long.MAX_VALUE;
                isGrowthHidden = COUNTS_GARBAGE;
            }
            for (int tries = 0; canStop && tries < TRIES && isGorging() && !stop(now); tries++) {
                LockSupport.parkNanos(RETRY_NANOS);
            }
            return allocatedBytes() - seenAllocatedBytes > HEAP_BYTES / 32 ? Finding.OVERDUE : Finding.BUSY;
        }

        private long allocatedBytes() {
            return Meter.THREADS.getThreadAllocatedBytes(thread.threadId());
        }

        /** How much the heap has grown, as far as this turn can be the cause. */
        private long filledBytes() {
            long keptBytes = KEPT_POOLS.stream()
                    .mapToLong(pool -> pool.getUsage().getUsed())
                    .sum();
            seenKeptBytes = Math.min(seenKeptBytes, keptBytes);
            return Math.min(
                    allocatedBytes() - seenAllocatedBytes, isGrowthHidden ? HEAP_BYTES : keptBytes - seenKeptBytes);
        }

        private boolean isGorging() {
            return filledBytes()
                    > Math.clamp((HEAP_BYTES - COLLECTOR_BYTES - seenKeptBytes) / 2, HEAP_BYTES / 8, HEAP_BYTES / 3);
        }

        private boolean stop(long suspect) {
            return Stopper.stopIf(thread, () -> convict(suspect), new Meter.TurnAborted("it was filling the heap"));
        }

        /** The thread is held still. If garbage could be to blame, that is collected first. */
        private boolean convict(long suspect) {
            if (turn.get() != suspect || allocatedBytes() < sparedUntilBytes || !isInProgram()) {
                return false;
            }
            if (COUNTS_GARBAGE || filledBytes() <= HEAP_BYTES / 3) {
                System.gc();
                isGrowthHidden = false;
                if (!isGorging()) {
                    return false;
                }
            }
            wasStopped = true;
            // It may not run for a while, and a second error would then strike after the turn had ended.
            sparedUntilBytes = allocatedBytes() + SPARED_BYTES;
            return true;
        }

        /** Whether it is in code that could get an error from any allocation, and that the node shares nothing with. */
        private boolean isInProgram() {
            StackTraceElement[] stack = thread.getStackTrace();
            int depth = 0;
            while (depth < stack.length && SafePlaces.isPlain(stack[depth].getClassName())) {
                depth++;
            }
            for (; depth < stack.length && stack[depth].getModuleName() == null; depth++) {
                String type = stack[depth].getClassName();
                if (NODE_CLASS.matcher(type).lookingAt()) {
                    return type.endsWith(".Invokers");
                }
            }
            return false;
        }
    }
}
