package dev.vatline.bench.sizes;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.vatline.cluster.LocalCluster;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Has Linux forget a cluster's table files ten times a second, as if they were far larger than memory. */
final class Eviction {
    private static final int PERIOD_MILLIS = 100;
    private static final int READ_ONLY = 0;
    private static final int DONT_NEED = 4;

    private final MethodHandle open = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private final MethodHandle close = function("close", FunctionDescriptor.ofVoid(JAVA_INT));
    private final MethodHandle advise =
            function("posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private Eviction() {}

    static boolean isPossible() {
        return Linker.nativeLinker().defaultLookup().find("posix_fadvise").isPresent();
    }

    static void during(LocalCluster cluster, Runnable work) {
        Eviction eviction = new Eviction();
        try (ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor()) {
            var rounds = thread.scheduleWithFixedDelay(
                    () -> cluster.nodes()
                            .forEach(node -> eviction.evict(node.dataFolder().toFile())),
                    0,
                    PERIOD_MILLIS,
                    TimeUnit.MILLISECONDS);
            work.run();
            if (rounds.isDone()) {
                throw new IllegalStateException("the files could not be evicted", rounds.exceptionNow());
            }
        }
    }

    private void evict(File file) {
        File[] children = file.listFiles();
        for (int index = 0; children != null && index < children.length; index++) {
            evict(children[index]);
        }
        if (file.getName().endsWith(".sst")) {
            try (Arena arena = Arena.ofConfined()) {
                int handle = (int) open.invokeExact(arena.allocateFrom(file.getPath()), READ_ONLY);
                if (handle >= 0) {
                    advise.invokeExact(handle, 0L, 0L, DONT_NEED);
                    close.invokeExact(handle);
                }
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
