package dev.vatline.runtime.program;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;

/** The thread-local variables that libraries have used on each thread. A value keeps its classes loaded while its thread lives. */
final class LibraryLocals {
    private static final ThreadLocal<Set<ThreadLocal<?>>> USED =
            ThreadLocal.withInitial(() -> Collections.newSetFromMap(new WeakHashMap<>()));

    private LibraryLocals() {}

    static void note(ThreadLocal<?> variable) {
        USED.get().add(variable);
    }

    /** Between turns. Like a static field, a variable may hold only a cache. */
    static void clear() {
        List<ThreadLocal<?>> variables = List.copyOf(USED.get());
        USED.remove();
        for (ThreadLocal<?> variable : variables) {
            try {
                variable.remove();
            } catch (RuntimeException | Meter.TurnAborted _) {
                // A subclass has its own way to remove, which has failed.
            }
        }
    }
}
