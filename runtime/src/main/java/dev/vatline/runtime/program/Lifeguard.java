package dev.vatline.runtime.program;

import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Names;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * Stops a class-path turn that is filling the heap. Left to the JVM, the error would go to whichever thread allocates
 * next, and that would end the node. Such turns have no {@link Meter}, so this looks at them after each collection.
 */
public final class Lifeguard {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final long RETRY_NANOS = 100_000;
    private static final Pattern NODE_CLASS =
            Pattern.compile("dev\\.vatline\\.(api|kernel|log|runtime)\\.|org\\.rocksdb\\.");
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
        private long seenUsedBytes;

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
            try {
                if (Watchdog.acquireStopper()) {
                    // Loading its classes at the first need would give a turn time to fill the heap.
                    var _ = POSTS.element().isInProgram();
                    ReferenceQueue<Object> collected = new ReferenceQueue<>();
                    while (true) {
                        var sentinel = new WeakReference<>(new Object(), collected);
                        collected.remove();
                        sentinel.clear();
                        POSTS.removeIf(post -> !post.thread.isAlive());
                        POSTS.forEach(Post::look);
                    }
                }
            } catch (InterruptedException stopped) {
                Thread.currentThread().interrupt();
            }
        }

        private void look() {
            long now = turn.get();
            long allocatedBytes = Meter.THREADS.getThreadAllocatedBytes(thread.threadId());
            long usedBytes =
                    Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
            if (now != seenTurn || now % 2 == 0) {
                seenTurn = now;
                seenAllocatedBytes = allocatedBytes;
                seenUsedBytes = usedBytes;
            } else if (Math.min(allocatedBytes - seenAllocatedBytes, usedBytes - seenUsedBytes) > HEAP_BYTES / 3) {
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
