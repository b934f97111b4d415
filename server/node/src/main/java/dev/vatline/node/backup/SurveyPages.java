package dev.vatline.node.backup;

import dev.vatline.kernel.examine.Longs;
import dev.vatline.node.diagnosis.GraphPages;
import java.nio.LongBuffer;
import java.nio.file.Path;

/** A little of the heap, and then a temporary file. If there is no room for that, the rest of the heap, which no node shares. */
final class SurveyPages implements Longs.Pages, AutoCloseable {
    private final GraphPages pages;
    private boolean isDiskFull;

    SurveyPages(long heapBytes) {
        pages = new GraphPages(heapBytes, Path.of(System.getProperty("java.io.tmpdir")));
    }

    @Override
    public LongBuffer next() {
        try {
            return isDiskFull ? IN_HEAP.next() : pages.next();
        } catch (IllegalStateException _) {
            isDiskFull = true;
            return next();
        }
    }

    @Override
    public void close() {
        pages.close();
    }
}
