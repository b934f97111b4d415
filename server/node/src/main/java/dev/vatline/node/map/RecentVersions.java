package dev.vatline.node.map;

import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Difference;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.PeerMessage.CharterStep;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** The last steps by which this node's metadata has changed, as far back as they are smaller than a whole copy. */
final class RecentVersions {
    /** Their receiver decodes a whole metadata for each. */
    private static final int MOST_STEPS = 32;

    private final Queue<CharterStep> steps = new ArrayDeque<>();
    private long sizeBytes;

    void add(ClusterMetadata old, ClusterMetadata next) {
        byte[] whole = next.encode();
        Difference difference = Difference.between(old.encode(), whole);
        steps.add(new CharterStep(old.version(), next.version(), difference));
        sizeBytes += difference.sizeBytes();
        while (sizeBytes > whole.length || steps.size() > MOST_STEPS) {
            sizeBytes -= steps.remove().difference().sizeBytes();
        }
    }

    /** What takes a peer from an earlier version to the latest. */
    List<? extends PeerMessage> since(long version, ClusterMetadata latest) {
        List<CharterStep> needed =
                steps.stream().dropWhile(step -> step.from() != version).toList();
        return needed.isEmpty() ? List.of(new PeerMessage.CharterCopy(latest.encode())) : needed;
    }
}
