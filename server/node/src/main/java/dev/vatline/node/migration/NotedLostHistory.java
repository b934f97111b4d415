package dev.vatline.node.migration;

import dev.vatline.log.Storage;
import dev.vatline.node.metadata.ClusterMetadata;
import java.util.Optional;

/**
 * The first two releases noted in a file that a kernel's only replica had lost history. That is now one of the kernel's rows, but
 * the note cannot become one: it speaks of this node's copy, which a sound one may be about to replace.
 */
final class NotedLostHistory implements Obstacle {
    @Override
    public Optional<String> inFolder(Storage folder, ClusterMetadata metadata) {
        for (int kernel : folder.groups()) {
            byte[] reason = folder.load("lost-history-" + kernel);
            if (reason != null && reason.length > 0 && !FolderCheck.isGone(kernel, metadata)) {
                return Optional.of("kernel " + kernel
                        + " was stopped here because it had lost history. Put this node's latest data"
                        + " folder back, or give the kernel up with `vatline abandon` in the third release");
            }
        }
        return Optional.empty();
    }
}
