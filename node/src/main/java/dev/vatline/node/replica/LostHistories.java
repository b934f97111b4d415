package dev.vatline.node.replica;

import dev.vatline.log.Storage;
import dev.vatline.platform.Loop;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups that this node must not serve, because their only replica has lost history. That is saved: after a restart
 * the kernel might run on, past the point where a peer could tell. Any loop may use it.
 */
public final class LostHistories {
    private static final Logger LOG = LoggerFactory.getLogger(LostHistories.class);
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

    void record(int group, String reason) {
        reasons.put(group, reason);
        loop.execute(() ->
                loop.offload(() -> storage.save(FILE + group, reason.getBytes(StandardCharsets.UTF_8)), failure -> {
                    if (failure != null) {
                        LOG.warn("Cannot save a refusal: {}", failure.getMessage());
                    }
                }));
    }

    /** The copy that was refused is being replaced by another node's. */
    void forget(int group) {
        if (!reason(group).isEmpty()) {
            record(group, "");
        }
    }
}
