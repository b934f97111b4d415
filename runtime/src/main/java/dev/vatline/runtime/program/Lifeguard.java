package dev.vatline.runtime.program;

import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Names;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * Stops a class-path turn that is filling the heap. Left to the JVM, the error would go to whichever thread allocates
 * next, and that would end the node. Such turns have no {@link Meter}, so this thread looks at them often.
 */
public final class Lifeguard {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final long RETRY_NANOS = 100_000;
    private static final Pattern NODE_CLASS =
            Pattern.compile("dev\\.vatline\\.(api|kernel|log|runtime)\\.|org\\.rocksdb\\.");
    private static final long IDLE_LOOK_NANOS = 50_000_000;
    private static final long BUSY_LOOK_NANOS = 5_000_000;
    private static final long NOT_READ = -1;
    private static final int TRIES = 20;
    private static final ThreadLocal<Post> POST = ThreadLocal.withInitial(Post::new);

    private Lifeguard() {}

    public static Programs around(Programs programs) {
        return delivery -> delivery.program().isEmpty() && !Names.isHost(delivery.object())
                ? POST.get().run(programs, delivery)
                : programs.run(delivery);
    }

    /** One thread that runs turns. The watching starts with the first. */
    private static final class Post {
        private static final Queue<Post> POSTS = new ConcurrentLinkedQueue<>();

        static {
            Thread.ofPlatform().name("vatline-lifeguard").daemon().start(Post::watch);
        }

        private final Thread thread = Thread.currentThread();

        /** Odd while a turn runs. */
        private final AtomicLong turn = new AtomicLong();

        private long seenTurn;
        private long seenAllocatedBytes;
        private long seenKeptBytes;

        Post() {
            POSTS.add(this);
        }

        Turn run(Programs programs, Delivery delivery) {
            turn.setRelease(turn.getPlain() + 1);
            try {
                return programs.run(delivery);
            } finally {
                turn.setRelease(turn.getPlain() + 1);
            }
        }

        private static void watch() {
            if (!Watchdog.acquireStopper()) {
                return;
            }
            // Loading these classes at the first need would give a turn time to fill the heap.
            var _ = POSTS.element().isInProgram();
            var _ = keptBytes();
            while (true) {
                POSTS.removeIf(post -> !post.thread.isAlive());
                POSTS.forEach(Post::look);
                LockSupport.parkNanos(POSTS.stream().anyMatch(Post::isRunning) ? BUSY_LOOK_NANOS : IDLE_LOOK_NANOS);
            }
        }

        /** What has outlived a collection. */
        private static long keptBytes() {
            return ManagementFactory.getMemoryPoolMXBeans().stream()
                    .filter(pool ->
                            pool.getType() == MemoryType.HEAP && !pool.getName().matches(".*(Eden|Young).*"))
                    .mapToLong(pool -> pool.getUsage().getUsed())
                    .sum();
        }

        private boolean isRunning() {
            return seenTurn % 2 == 1;
        }

        private void look() {
            long now = turn.get();
            if (now != seenTurn || !isRunning()) {
                seenTurn = now;
                seenKeptBytes = NOT_READ;
                return;
            }
            long allocatedBytes = Meter.THREADS.getThreadAllocatedBytes(thread.threadId());
            if (seenKeptBytes == NOT_READ) {
                seenAllocatedBytes = allocatedBytes;
                seenKeptBytes = keptBytes();
            }
            seenKeptBytes = Math.min(seenKeptBytes, keptBytes());
            if (Math.min(allocatedBytes - seenAllocatedBytes, keptBytes() - seenKeptBytes) > HEAP_BYTES / 3) {
                for (int tries = 0; tries < TRIES && !stop(now); tries++) {
                    LockSupport.parkNanos(RETRY_NANOS);
                }
            }
        }

        private boolean stop(long guilty) {
            boolean[] isStopped = {false};
            Stopper.stopIf(
                    thread,
                    () -> isStopped[0] = turn.get() == guilty && isInProgram(),
                    new Meter.TurnAborted("it filled a third of the heap"));
            return isStopped[0];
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
