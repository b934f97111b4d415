package dev.vatline.node.metadata;

import dev.vatline.node.access.Token;
import dev.vatline.platform.Address;
import dev.vatline.runtime.Grant;
import java.util.List;
import java.util.Optional;

/** A change to the metadata that an operator asks for. Each is safe to ask for again when its answer was lost. */
public sealed interface MetadataChange {
    /** The zone may be empty in a region that has none. */
    record Add(String name, String region, String zone, Address address) implements MetadataChange {
        public Add(String name, String region, Address address) {
            this(name, region, "", address);
        }
    }

    /** Puts nodes in zones, or takes them out with empty ones. A region gains or loses its zones as a whole. */
    record Zone(List<Assignment> nodes) implements MetadataChange {
        public record Assignment(String name, String zone) {}
    }

    /** Moves a running node's replicas elsewhere, and then removes it. */
    record Drain(String name) implements MetadataChange {}

    /** Adds a node in a dead one's region, and removes the dead one once its replicas have been rebuilt. */
    record Replace(String dead, String name, String zone, Address address) implements MetadataChange {
        /** An empty zone means the dead node's. */
        public Replace(String dead, String name, Address address) {
            this(dead, name, "", address);
        }
    }

    /**
     * Says that the data folder on which a node now runs is its own, as after its disk was replaced.
     *
     * @param folder its id. Release 0.5.0 names none, and means the one in the node's last check-in.
     */
    record Accept(String name, Optional<Long> folder) implements MetadataChange {
        public Accept(String name) {
            this(name, Optional.empty());
        }
    }

    /** Gives every group this many replicas, placed as it says or as they are. It needs version 6. */
    record Replicate(int replicas, Optional<Placement> placement) implements MetadataChange {}

    /** Removes nodes from one group for good, after an override that accepted loss. It needs version 6. */
    record Expel(int group, List<String> nodes) implements MetadataChange {}

    /**
     * Gives up kernels that are lost for good, and the silent nodes that held them. With a region, also all its nodes.
     *
     * @param keepsUnsureCalls whether the calls that any abandoned kernel sent early count, even if it may have taken them back
     */
    record Abandon(List<Integer> kernels, String region, Optional<Boolean> keepsUnsureCalls) implements MetadataChange {
        public Abandon(List<Integer> kernels, String region) {
            this(kernels, region, Optional.empty());
        }
    }

    /** Says that nothing waits for these abandoned kernels any more, and that their heirs have their names. */
    record Repaired(List<Integer> kernels) implements MetadataChange {}

    /** Empties kernels and closes them. Their heirs are in the region, or in each one's own if that is empty. */
    record Retire(List<Integer> kernels, String region) implements MetadataChange {}

    /** Opens kernels again that are retired, or being retired. */
    record Keep(List<Integer> kernels) implements MetadataChange {}

    /** From the leader of a retiring kernel, once its vats have left. */
    record Emptied(int kernel) implements MetadataChange {}

    /** Moves every kernel's followers to where another placement has them. */
    record Place(Placement placement) implements MetadataChange {}

    /**
     * Raises the {@link ClusterVersion}. The node that passes this on has found that every node has it.
     *
     * @param vouched the words that answered its conditions. It is absent from release 0.5.0, which does not know those.
     * @param unclearNames to add to {@link ClusterMetadata#unclearNames}
     */
    record Raise(int version, Optional<List<String>> vouched, Optional<List<String>> unclearNames)
            implements MetadataChange {
        public Raise(int version, List<String> vouched, List<String> unclearNames) {
            this(version, Optional.of(List.copyOf(vouched)), Optional.of(List.copyOf(unclearNames)));
        }

        public Raise(int version) {
            this(version, List.of(), List.of());
        }
    }

    /** Gives a cluster that has no token its first, and its {@link ClusterId}. */
    record Found(String digest) implements MetadataChange {}

    record Issue(Token token) implements MetadataChange {}

    /** Gives all of a holder's tokens these rights, and every other that it has had. */
    record Widen(Grant more) implements MetadataChange {}

    /** Gives all of a holder's tokens a rate, or none. It needs version 6. */
    record Rate(String holder, Optional<Integer> callsPerSecond) implements MetadataChange {}

    /** Gives a token from before 0.4.0 a new secret, and ends its old one. Only that token can ask, from cluster version 6. */
    record Rekey(String oldDigest, String digest) implements MetadataChange {}

    record Revoke(String name) implements MetadataChange {}

    /** Sets the holders of {@link ClusterMetadata#callers}, and adds to its methods. It needs version 6. */
    record Callers(List<String> holders, boolean isOnlyIfNone, List<String> methods) implements MetadataChange {}

    /** Sets {@link ClusterMetadata#historyDays}. It needs version 6. */
    record Retain(int days) implements MetadataChange {}

    /** Adds a name or a prefix to {@link ClusterMetadata#paused}, or removes it. It needs version 6. */
    record Pause(String vats, boolean isPaused) implements MetadataChange {}

    /** Sets a quota, or removes it if its size is zero. */
    record Limit(Quota quota) implements MetadataChange {}
}
