package dev.vatline.log.file;

import dev.vatline.platform.disk.Disk;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files that a replica no longer uses, and keeps for an operator since they may be the only copy of some commits. */
public final class GivenUpFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(GivenUpFiles.class);
    private static final String PREFIX = "damaged-";

    private GivenUpFiles() {}

    public static boolean areIn(Disk folder) {
        return folder.list().stream().anyMatch(name -> name.startsWith(PREFIX));
    }

    /** How the names of those that are given up together start. */
    public static String prefix(long salt) {
        return PREFIX + "%08x-".formatted((int) salt);
    }

    /** Makes their names durable, and tells the operator. Blocks. */
    public static void finish(Disk folder, String prefix) {
        folder.sync();
        LOGGER.warn(
                "The files that the replica gives up are kept in {} as {}*. Delete them when they are of no more use",
                folder,
                prefix);
    }

    /** Blocks. */
    static void keepCopies(Disk folder, List<Segment> segments, long salt) {
        String prefix = prefix(salt);
        segments.forEach(segment -> segment.copyTo(folder, prefix + segment.name()));
        finish(folder, prefix);
    }
}
