package dev.vatline.log.store;

import dev.vatline.platform.disk.Disk;
import java.util.List;
import java.util.stream.IntStream;

/** The files in which a checkpoint builds its next tables. Every method blocks. */
public final class Drafts {
    private static final String PREFIX = "draft-";

    private Drafts() {}

    /**
     * Names that no file has. A draft becomes a table by a hard link, so one that outlived its write is another name for a
     * live table, and writing to it would overwrite that table.
     */
    public static List<String> fresh(Disk folder, int count) {
        delete(folder);
        return IntStream.range(0, count).mapToObj(number -> PREFIX + number).toList();
    }

    public static void delete(Disk folder) {
        folder.list().stream().filter(name -> name.startsWith(PREFIX)).forEach(folder::delete);
    }
}
