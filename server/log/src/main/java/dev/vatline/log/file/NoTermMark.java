package dev.vatline.log.file;

import dev.vatline.platform.disk.Disk;

/**
 * An empty file that shows that a log has never had a term. It is deleted before the first is written, so damage to a log that
 * still has it hides no vote and no entry. Every method blocks.
 */
final class NoTermMark {
    private static final String FILE = "no-term";

    private NoTermMark() {}

    static boolean isIn(Disk folder) {
        return folder.list().contains(FILE);
    }

    static void put(Disk folder) {
        folder.replace(FILE, new byte[0]);
    }

    static void remove(Disk folder) {
        folder.delete(FILE);
        folder.sync();
    }
}
