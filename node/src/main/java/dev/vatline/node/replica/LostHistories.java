package dev.vatline.node.replica;

import dev.vatline.log.Storage;
import dev.vatline.node.file.SavedFile;
import dev.vatline.platform.Loop;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The groups whose only replica an earlier release found to have lost history, which it noted in files beside them. They
 * must still not be served. A {@link HistoryCheck} keeps its own refusals in the kernel's rows. Any loop may use this.
 */
public final class LostHistories {
    private static final String FILE = "lost-history-";

    private final Loop loop;
    private final Storage storage;
    private final Map<Integer, String> reasons = new ConcurrentHashMap<>();

    public LostHistories(Loop loop, Storage storage) {
        this.loop = loop;
        this.storage = storage;
        for (int group : storage.groups()) {
            byte[] reason = storage.load(FILE + group);
            if (reason != null) {
                reasons.put(group, new String(reason, StandardCharsets.UTF_8));
            }
        }
    }

    /** Why a group must not be served here, or empty. */
    String reason(int group) {
        return reasons.getOrDefault(group, "");
    }

    /** The copy that was refused is being replaced by another node's. */
    void forget(int group) {
        if (!reason(group).isEmpty()) {
            reasons.remove(group);
            new SavedFile(loop, storage, FILE + group).save(new byte[0]);
        }
    }
}
