package dev.vatline.runtime.program;

import dev.vatline.runtime.vat.Code;
import dev.vatline.runtime.vat.ObjectType;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The classes that run a trusted jar, or one with libraries. Such code has caches, and initializes its classes at their first use. So each
 * program has a copy for each thread: programs share nothing, and no turn waits for another. A copy can be dropped at any time.
 */
final class ProgramCopies {
    private record User(String program, Thread thread) {}

    private record Copy(ProgramLoader loader, Code code) {
        Copy(ProgramLoader loader) {
            this(loader, Code.of(loader));
        }
    }

    private final LoadedProgram jar;
    private final Map<User, Copy> copies = new ConcurrentHashMap<>();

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

    private Copy copyFor(User user) {
        Copy copy = copies.get(user);
        if (copy == null) {
            // They would keep an earlier copy, or an earlier version, in memory.
            LibraryLocals.clear();
            ProgramLoader ready = spare.getAndSet(null);
            copy = new Copy(ready == null ? jar.initializedCopy() : ready);
            copies.put(user, copy);
        }
        return copy;
    }

    private static boolean canChangeStatics(StackTraceElement frame) {
        return LibraryLoader.owns(frame)
                || (ProgramLoader.owns(frame) && frame.getMethodName().equals("<clinit>"));
    }

    private final class Use implements Code {
        private final User user;
        private @Nullable Copy copy;

        Use(User user) {
            this.user = user;
        }

        @Override
        public Class<?> durableClass(String savedName) {
            return copy().code.durableClass(jar.durableClass(savedName).getName());
        }

        @Override
        public String savedName(ObjectType type) {
            return jar.savedName(type);
        }

        /** A new copy's initializers have budgets of their own, so they must run first. */
        @Override
        public void startBudget() {
            var _ = copy();
            jar.startBudget();
        }

        @Override
        public <T extends @Nullable Object> T readSaved(Supplier<T> read) {
            return jar.readSaved(read);
        }

        @Override
        public void checkBudget() {
            jar.checkBudget();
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

        @Override
        public void noteThrown(Throwable error) {
            jar.noteThrown(error);
        }

        private Copy copy() {
            if (copy == null) {
                copy = copyFor(user);
            }
            return copy;
        }
    }
}
