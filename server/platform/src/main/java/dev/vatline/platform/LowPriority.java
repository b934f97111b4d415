package dev.vatline.platform;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes threads give way to the others when cores are short, for the rest of their lives. Java's own priorities do nothing on
 * Linux, and this does nothing elsewhere. journal/measurements/thirty-machines.md has what it gains.
 */
public final class LowPriority {
    private static final Logger LOG = LoggerFactory.getLogger(LowPriority.class);
    private static final Path THREADS = Path.of("/proc/self/task");

    /** Such a thread gets a tenth of a core that it shares, so its work still ends on a machine that is never idle. */
    private static final int NICER_BY = 10;

    private static final int PRIO_PROCESS = 0;
    private static final int CALLER = 0;

    private LowPriority() {}

    public static void forThisThread() {
        // On other systems, the same call would lower the whole process.
        if (Files.isDirectory(THREADS)) {
            lower(CALLER);
        }
    }

    /** For the threads whose names now begin so. Linux keeps only 15 characters of a name. */
    public static void forThreads(List<String> prefixes) {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
            for (Path thread : threads) {
                lowerIfNamed(thread, prefixes);
            }
        } catch (IOException e) {
            LOG.trace("This is not Linux", e);
        }
    }

    private static void lowerIfNamed(Path thread, List<String> prefixes) {
        try {
            String name = Files.readString(thread.resolve("comm"), StandardCharsets.ISO_8859_1);
            if (prefixes.stream().anyMatch(name::startsWith)) {
                lower(Integer.parseInt(thread.getFileName().toString()));
            }
        } catch (IOException e) {
            LOG.trace("A thread has just ended", e);
        }
    }

    @SuppressWarnings("restricted")
    private static void lower(int thread) {
        try {
            Linker linker = Linker.nativeLinker();
            int usual = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("getpriority"),
                            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT))
                    .invokeExact(PRIO_PROCESS, (int) ProcessHandle.current().pid());
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("setpriority"),
                            FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT))
                    .invokeExact(PRIO_PROCESS, thread, usual + NICER_BY);
        } catch (Throwable e) {
            LOG.debug("A thread keeps its priority", e);
        }
    }
}
