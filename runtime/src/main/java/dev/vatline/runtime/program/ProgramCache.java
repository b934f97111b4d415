package dev.vatline.runtime.program;

import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The programs that a process has loaded, by their jars' digests. A program has no mutable statics, so all its vats
 * share its classes. A version that no kernel runs is unloaded when memory is short.
 */
public final class ProgramCache {
    private final Map<String, SoftReference<LoadedProgram>> loaded = new ConcurrentHashMap<>();

    /** Throws {@link ProgramRefused} if the jar does not pass its checks. */
    public LoadedProgram get(String digest, Supplier<byte[]> jar) {
        SoftReference<LoadedProgram> known = loaded.get(digest);
        LoadedProgram program = known == null ? null : known.get();
        if (program == null) {
            // Threads that race each load a copy, and none waits for another.
            program = LoadedProgram.load(jar.get());
            loaded.values().removeIf(reference -> reference.refersTo(null));
            loaded.put(digest, new SoftReference<>(program));
        }
        return program;
    }
}
