package dev.vatline.runtime.program;

import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The programs that a process has loaded, by their jars' digests. A program has no mutable statics, so all its vats
 * share its classes. A version that no kernel runs is unloaded when memory is short.
 */
public final class ProgramCache {
    private final Map<String, SoftReference<LoadedProgram>> loaded = new ConcurrentHashMap<>();

    private final Set<String> loading = ConcurrentHashMap.newKeySet();

    /** Each is given out once, since a jar may pass when it is sent again. */
    private final Map<String, ProgramRefused> refused = new ConcurrentHashMap<>();

    private final Executor loader;

    private final boolean allowsTrusted;

    /** @param loader where {@link #loadAhead} works. Its threads must be platform threads. */
    public ProgramCache(Executor loader, boolean allowsTrusted) {
        this.allowsTrusted = allowsTrusted;
        this.loader = loader;
    }

    /** Starts on what {@link #get} would do, which takes about a millisecond a class. It reads the jar on this thread. */
    public void loadAhead(String digest, Supplier<byte[]> source) {
        if (find(digest) == null && !isLoading(digest)) {
            byte[] jar = source.get();
            workAhead(digest, () -> get(digest, () -> jar));
        }
    }

    /** The same for a jar whose libraries must be judged too. */
    public void checkAhead(byte[] jar) {
        String digest = Jar.digest(jar);
        workAhead(digest, () -> {
            LoadedProgram program = get(digest, () -> jar);
            try {
                var _ = program.requireDeployable(() -> jar, Vouches.NONE);
            } catch (ProgramRefused _) {
                // It remembers what it found, for the turn that knows what the deployer vouches for.
            }
        });
    }

    private void workAhead(String digest, Runnable work) {
        if (loading.add(digest)) {
            loader.execute(() -> {
                try {
                    refused.remove(digest);
                    work.run();
                } catch (ProgramRefused refusal) {
                    refused.put(digest, refusal);
                } catch (RuntimeException | OutOfMemoryError | StackOverflowError _) {
                    // This was only a head start. The turn that needs the jar meets the same, and reports it.
                } finally {
                    loading.remove(digest);
                }
            });
        }
    }

    public boolean isLoading(String digest) {
        return loading.contains(digest);
    }

    /** Throws {@link ProgramRefused} if the jar cannot be loaded. One that can may still refuse to run. */
    public LoadedProgram get(String digest, Supplier<byte[]> jar) {
        LoadedProgram program = find(digest);
        if (program == null) {
            ProgramRefused refusal = refused.remove(digest);
            if (refusal != null) {
                throw refusal;
            }
            byte[] stored = jar.get();
            if (Jar.isTrusted(stored) && !allowsTrusted) {
                throw new ProgramRefused(
                        "this node runs no trusted programs, which could read its keys: set allow_trusted = true in every node's file, and restart them");
            }
            // Threads that race each load a copy, and none waits for another.
            program = LoadedProgram.inspect(stored);
            loaded.values().removeIf(reference -> reference.refersTo(null));
            loaded.put(digest, new SoftReference<>(program));
        }
        return program;
    }

    private @Nullable LoadedProgram find(String digest) {
        SoftReference<LoadedProgram> known = loaded.get(digest);
        return known == null ? null : known.get();
    }
}
