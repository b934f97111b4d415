package dev.vatline.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Has Linux supply the pages of a heap that has grown, in the background. Otherwise the collector is the first to touch many of
 * them, which makes its pauses three times as long. The JVM's own option for this would do it all in one pause.
 */
final class HeapPages {
    private static final Path MAPS = Path.of("/proc/self/maps");
    private static final Pattern ANONYMOUS = Pattern.compile("(?m)^(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0 *$");

    /** Of a node's mappings, only the heap is usually so large. */
    static final long LEAST_BYTES = 256 << 20;

    /** Other threads cannot map memory during a step. */
    private static final long STEP_BYTES = 2 << 20;

    /** This advice changes no byte. */
    private static final int MADV_POPULATE_WRITE = 23;

    private HeapPages() {}

    /** Takes seconds, and does nothing on other systems. */
    static void supplyAhead() {
        try {
            supply();
        } catch (Throwable e) {
            LoggerFactory.getLogger(HeapPages.class).debug("The heap's pages will come as they are touched", e);
        }
    }

    /** The collector fills the heap from both ends. Linux before 5.14 refuses each step, which does no harm. */
    @SuppressWarnings("restricted")
    private static void supply() throws Throwable {
        Linker linker = Linker.nativeLinker();
        MethodHandle advise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
        for (Matcher mapping = ANONYMOUS.matcher(Files.readString(MAPS, StandardCharsets.ISO_8859_1));
                mapping.find(); ) {
            long low = Long.parseUnsignedLong(mapping.group(1), 16);
            long high = Long.parseUnsignedLong(mapping.group(2), 16);
            for (long done = 0; high - low >= LEAST_BYTES && 2 * done < high - low; done += STEP_BYTES) {
                advise.invokeExact(low + done, STEP_BYTES, MADV_POPULATE_WRITE);
                advise.invokeExact(high - done - STEP_BYTES, STEP_BYTES, MADV_POPULATE_WRITE);
            }
        }
    }
}
