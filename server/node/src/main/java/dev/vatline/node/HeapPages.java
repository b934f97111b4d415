package dev.vatline.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Has Linux give huge pages to the heap and to compiled code, and supply them in the background. The JVM's own options for
 * those two do their work in the pause in which the heap grows, which then lasts long enough to lose a lead.
 */
final class HeapPages {
    private static final Path MAPS = Path.of("/proc/self/maps");
    private static final Pattern MAPPING = Pattern.compile("(?m)^(\\p{XDigit}+)-(\\p{XDigit}+) (...)");

    /** A smaller heap gets its pages as it touches them, so that a node with little work stays small. */
    private static final long SUPPLIED_HEAP_BYTES = 256 << 20;

    /** Other threads cannot map memory while one is being supplied. */
    private static final long PAGE_BYTES = 2 << 20;

    // Neither advice changes a byte. An old Linux refuses them, which does no harm.
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;

    private static final AtomicLong SUPPLYING_NANOS = new AtomicLong();

    /** A range of addresses. */
    record Mapping(long low, long high, String access) {
        private Mapping(MatchResult line) {
            this(Long.parseUnsignedLong(line.group(1), 16), Long.parseUnsignedLong(line.group(2), 16), line.group(3));
        }
    }

    private HeapPages() {}

    /** Can take seconds, and does nothing on other systems. */
    static void prepare() {
        try {
            advise();
        } catch (Throwable e) {
            LoggerFactory.getLogger(HeapPages.class).debug("The heap's pages will come as they are touched", e);
        }
    }

    static long supplyingMillis() {
        return SUPPLYING_NANOS.get() / 1_000_000;
    }

    /** The parts in use of the first unbroken range that could hold the whole heap. */
    static List<Mapping> heapAmong(List<Mapping> mappings, long mostBytes) {
        List<Mapping> range = new ArrayList<>();
        for (Mapping mapping : mappings) {
            if (!range.isEmpty() && range.getLast().high != mapping.low) {
                if (range.getLast().high - range.getFirst().low >= mostBytes) {
                    break;
                }
                range.clear();
            }
            range.add(mapping);
        }
        // A very large heap lies among other things, such as threads' stacks.
        range.removeIf(part -> !part.access.equals("rw-") || (part.low | part.high) % PAGE_BYTES != 0);
        return range;
    }

    private static List<Mapping> mappings() throws IOException {
        return MAPPING.matcher(Files.readString(MAPS, StandardCharsets.ISO_8859_1))
                .results()
                .map(Mapping::new)
                .toList();
    }

    @SuppressWarnings("restricted")
    private static void advise() throws Throwable {
        List<Mapping> mappings = mappings();
        List<Mapping> heap = heapAmong(mappings, Runtime.getRuntime().maxMemory());
        Linker linker = Linker.nativeLinker();
        MethodHandle advise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
        for (Mapping part : mappings) {
            if (heap.contains(part) || part.access.equals("rwx")) {
                advise.invokeExact(part.low, part.high - part.low, MADV_HUGEPAGE);
            }
        }
        if (Runtime.getRuntime().totalMemory() <= SUPPLIED_HEAP_BYTES) {
            return;
        }
        // The collector fills the heap from both ends, and would be the first to touch many pages, in a pause.
        for (Mapping part : heap.reversed()) {
            for (long done = 0; 2 * done < part.high - part.low; done += PAGE_BYTES) {
                long startNanos = System.nanoTime();
                advise.invokeExact(part.low + done, PAGE_BYTES, MADV_POPULATE_WRITE);
                advise.invokeExact(part.high - done - PAGE_BYTES, PAGE_BYTES, MADV_POPULATE_WRITE);
                SUPPLYING_NANOS.addAndGet(System.nanoTime() - startNanos);
            }
        }
    }
}
