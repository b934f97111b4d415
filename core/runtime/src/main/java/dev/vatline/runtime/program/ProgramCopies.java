package dev.vatline.runtime.program;

import dev.vatline.runtime.vat.Code;
import dev.vatline.runtime.vat.ObjectType;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The classes that run a trusted jar, or one with libraries. Such code has caches, and initializes its classes at their first use. So each
 * program has a copy for each thread: programs share nothing, and no turn waits for another. A copy can be dropped at any time.
 */
final class ProgramCopies {
    private record User(String program, Thread thread) {}

    private final LoadedProgram jar;
    private final Map<User, Code> copies = new ConcurrentHashMap<>();

    /** Made while the jar was loaded, so that the first turn need not wait for it. */
    private final AtomicReference<@Nullable ProgramLoader> spare;

    ProgramCopies(LoadedProgram jar) {
        this.jar = jar;
        spare = new AtomicReference<>(jar.initializedCopy());
        CachePressure.watch(this);
    }

    /** The code for one turn of a program. */
    Code of(String program) {
        return new Use(new User(program, Thread.currentThread()));
    }

    void dropAll() {
        copies.clear();
    }

    private Code copyFor(User user) {
        Code copy = copies.get(user);
        if (copy == null) {
            // They would keep an earlier copy, or an earlier version, in memory.
            LibraryLocals.clear();
            ProgramLoader ready = spare.getAndSet(null);
            copy = Code.of(ready == null ? jar.initializedCopy() : ready);
            copies.put(user, copy);
        }
        return copy;
    }

    private static boolean canChangeStatics(StackTraceElement frame) {
        return LibraryLoader.owns(frame)
                || (ProgramLoader.owns(frame) && frame.getMethodName().equals("<clinit>"));
    }

    private final class Use implements MeteredCode {
        private final User user;
        private @Nullable Code copy;

        Use(User user) {
            this.user = user;
        }

        @Override
        public Class<?> durableClass(String savedName) {
            return copy().durableClass(jar.durableClass(savedName).getName());
        }

        @Override
        public String savedName(ObjectType type) {
            return jar.savedName(type);
        }

        @Override
        public boolean isTrusted() {
            return jar.isTrusted();
        }

        @Override
        public boolean hasCaches() {
            return true;
        }

        /** A new copy's initializers have budgets of their own, so they must run first. */
        @Override
        public void startBudget() {
            var _ = copy();
            jar.startBudget();
        }

        /** A turn that was aborted in trusted code, a library or an initializer can leave a cache half changed, or a class broken. */
        @Override
        public void endBudget() {
            jar.endBudget();
            copy = null;
            if (Meter.current().hasBrokenCallSite()
                    || (jar.isTrusted() && Meter.current().isAborted())
                    || Meter.current().mayHaveAbortedIn(ProgramCopies::canChangeStatics)) {
                copies.remove(user);
            }
            CachePressure.turnEnded();
        }

        private Code copy() {
            if (copy == null) {
                copy = copyFor(user);
            }
            return copy;
        }
    }
}
