package dev.vatline.node.peer;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Storage;
import dev.vatline.node.file.SavedFile;
import dev.vatline.platform.Loop;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells apart two restores of one backup that were given the same configuration. Each folder gets a random mark when it is
 * restored, and nodes remember each other's. A folder that was left out of the second restore therefore finds that its peers'
 * marks have changed. Any loop may use this.
 */
public final class RestoreMarks {
    private static final String OWN_FILE = "restored";

    private final long own;
    private final SavedFile file;
    private final Map<Integer, Long> met = new TreeMap<>();

    /** Blocks. */
    public RestoreMarks(Loop loop, Storage storage) {
        byte[] mark = storage.load(OWN_FILE);
        own = mark == null ? Incarnation.UNKNOWN : Decoder.whole(mark, Decoder::number);
        file = new SavedFile(loop, storage, "restored-peers");
        byte[] saved = file.load();
        if (saved != null) {
            Decoder.whole(saved, in -> in.list(each -> Map.entry(each.count(), each.number())))
                    .forEach(entry -> met.put(entry.getKey(), entry.getValue()));
        }
    }

    /** Marks a folder that is being restored. Blocks. */
    public static void mark(Storage storage, long random) {
        storage.save(OWN_FILE, new Encoder().number(random | 1).finish());
    }

    long own() {
        return own;
    }

    /** What is wrong with a node that has this mark, in words that follow its name. A lost disk has none, which is fine. */
    synchronized @Nullable String objectionTo(int node, long mark) {
        if (mark == Incarnation.UNKNOWN) {
            return null;
        }
        Long known = met.putIfAbsent(node, mark);
        if (known == null) {
            file.save(new Encoder()
                    .list(
                            met.entrySet(),
                            (entry, out) -> out.number(entry.getKey()).number(entry.getValue()))
                    .finish());
        }
        return known == null || known == mark
                ? null
                : " has a folder from another restore than its peer's. Restore every node again, or if only this"
                        + " one has lost its disk, start it on an empty folder";
    }
}
