package dev.vatline.node.diagnosis;

import dev.vatline.kernel.examine.Longs;
import dev.vatline.node.load.DiskReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The memory of one search or survey: a share of the heap, and then a mapped file, which has no name and so cannot outlast the process. */
public final class GraphPages implements Longs.Pages, AutoCloseable {
    private static final int PAGE_BYTES = Longs.PAGE_LONGS * Long.BYTES;
    private static final int MAPPED_BYTES = 4 << 20;

    private final Path folder;
    private final Arena arena = Arena.ofConfined();
    private long heapBytesLeft;
    private @Nullable FileChannel file;
    private ByteBuffer mapped = ByteBuffer.allocate(0);

    public GraphPages(long heapBytes, Path folder) {
        heapBytesLeft = heapBytes;
        this.folder = folder;
    }

    @Override
    public LongBuffer next() {
        if (heapBytesLeft >= PAGE_BYTES) {
            heapBytesLeft -= PAGE_BYTES;
            return IN_HEAP.next();
        }
        try {
            mapped = mapped.hasRemaining() ? mapped : extend();
        } catch (IOException e) {
            throw new IllegalStateException("the search has no room in " + folder + ": " + e.getMessage(), e);
        }
        LongBuffer page = mapped.slice(mapped.position(), PAGE_BYTES).asLongBuffer();
        mapped.position(mapped.position() + PAGE_BYTES);
        return page;
    }

    @Override
    public void close() {
        arena.close();
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The disk may be a node's own. Zeros are written first, since a mapped write to a full disk is not an ordinary error. */
    private ByteBuffer extend() throws IOException {
        FileStore disk = Files.getFileStore(folder);
        if (new DiskReport(disk.getUsableSpace() - MAPPED_BYTES, disk.getTotalSpace(), List.of()).isNearlyFull()) {
            throw new IOException("its disk is nearly full");
        }
        if (file == null) {
            file = FileChannel.open(
                    Files.createTempFile(folder, "vatline-cycles", ""),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        }
        long start = file.position();
        ByteBuffer zeros = ByteBuffer.allocate(PAGE_BYTES);
        while (file.position() < start + MAPPED_BYTES) {
            file.write(zeros.hasRemaining() ? zeros : zeros.clear());
        }
        return file.map(FileChannel.MapMode.READ_WRITE, start, MAPPED_BYTES, arena)
                .asByteBuffer();
    }
}
