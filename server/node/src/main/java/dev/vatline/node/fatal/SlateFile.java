package dev.vatline.node.fatal;

import dev.vatline.runtime.fatal.Charge;
import dev.vatline.runtime.fatal.Culprit;
import dev.vatline.runtime.fatal.RunningTurns;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.slf4j.LoggerFactory;

/**
 * A page of a file, mapped into memory, so that writing costs no system call and outlasts the process however that ends.
 * It is never synced. A power cut may lose it, and no turn causes one.
 */
final class SlateFile implements RunningTurns.Slate {
    private static final String NAME = "running-turns";
    private static final int LINES = 256;

    /** A line is an object, a hash with a charge, a check of both, the accusation's id or zero, and the turn's time.
     * It has a cache line to itself. */
    private static final int LINE_BYTES = 64;

    private static final int DETAIL = 8;
    private static final int CHECK = 16;
    private static final int ID = 24;
    private static final int TIME = 32;

    private final ByteBuffer page;
    private final List<Culprit> found = new ArrayList<>();

    @SuppressWarnings("EnumOrdinal")
    private SlateFile(ByteBuffer page) {
        this.page = page;
        for (int line = 0; line < LINES; line++) {
            long object = page.getLong(line * LINE_BYTES);
            long detail = page.getLong(line * LINE_BYTES + DETAIL);
            int charge = (int) detail;
            if (page.getLong(line * LINE_BYTES + CHECK) == check(object, detail)
                    && charge >= 0
                    && charge < Charge.values().length) {
                // Peers may have dealt with it already, and know it by its id.
                long told = page.getLong(line * LINE_BYTES + ID);
                long id = told > 0 ? told : new SplittableRandom().nextLong(1L << 62);
                long timeMillis = page.getLong(line * LINE_BYTES + TIME);
                found.add(new Culprit(id, object, (int) (detail >> 32), Charge.values()[charge], timeMillis));
                wipe(line);
            }
        }
    }

    /** A node whose disk is full runs without the file. */
    static SlateFile open(Path folder) {
        try (FileChannel file = FileChannel.open(
                folder.resolve(NAME), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            // Writing to a hole through a mapping is a crash if the disk is full.
            while (file.size() < LINES * LINE_BYTES) {
                file.write(ByteBuffer.allocate(LINES * LINE_BYTES - (int) file.size()), file.size());
            }
            return new SlateFile(file.map(FileChannel.MapMode.READ_WRITE, 0, LINES * LINE_BYTES));
        } catch (IOException e) {
            LoggerFactory.getLogger(SlateFile.class).warn("Cannot note running turns in {}: {}", folder, e.toString());
            return new SlateFile(ByteBuffer.allocate(LINES * LINE_BYTES));
        }
    }

    /** What the last process left. */
    List<Culprit> found() {
        return found;
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public void write(int line, Culprit culprit) {
        if (line < LINES) {
            long object = culprit.object();
            long detail =
                    ((long) culprit.messageHash() << 32) | culprit.charge().ordinal();
            page.putLong(line * LINE_BYTES + ID, culprit.id())
                    .putLong(line * LINE_BYTES + TIME, culprit.timeMillis())
                    .putLong(line * LINE_BYTES, object)
                    .putLong(line * LINE_BYTES + DETAIL, detail)
                    .putLong(line * LINE_BYTES + CHECK, check(object, detail));
        }
    }

    @Override
    public void wipe(int line) {
        if (line < LINES) {
            page.putLong(line * LINE_BYTES + CHECK, 0);
        }
    }

    /** Never zero. */
    private static long check(long object, long detail) {
        return (((object * 0x9E3779B97F4A7C15L) ^ detail) * 0xBF58476D1CE4E5B9L) | 1;
    }
}
