package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.log.Replica;
import dev.vatline.node.metadata.ClusterMetadata;
import java.util.HashMap;
import java.util.Map;

/**
 * Whether an absent node may have versions of the metadata that the keepers' log has lost. Nodes take the higher of two versions,
 * so the next one must then skip past all of those. Until it does, a node that returns can still bring them back.
 */
final class LostVersions {
    /** The term in which it was written, and whether the next version must skip. */
    private static final byte[] ROW = {6};

    private final Rows rows;
    private final Map<Integer, Long> versionsByNode = new HashMap<>();
    private int term;
    private boolean areSuspected;

    LostVersions(Rows rows) {
        this.rows = rows;
        byte[] saved = rows.get(ROW);
        if (saved != null) {
            Decoder in = new Decoder(saved);
            term = in.count();
            areSuspected = in.flag();
        }
    }

    /** @param mayBeOld whether the log may be an old copy, with no other replica to say so */
    void elected(int newTerm, boolean mayBeOld) {
        boolean isOverridden = Replica.isOverrideBetween(term, newTerm);
        term = newTerm;
        if (mayBeOld || isOverridden) {
            suspect();
        }
    }

    /** Later leaders might not see the reason, so this is saved with the group's next commit. */
    void suspect() {
        save(true);
    }

    boolean areSuspected() {
        return areSuspected;
    }

    void heard(int node, long version) {
        versionsByNode.put(node, version);
    }

    /** Whether a node has yet to show that it has none of them. */
    boolean mayBeOn(int node, ClusterMetadata latest) {
        return areSuspected && versionsByNode.getOrDefault(node, Long.MAX_VALUE) > latest.version();
    }

    /** Numbers the metadata that is about to commit. Two histories may have skipped from one version, so the time decides between them. */
    ClusterMetadata outrank(ClusterMetadata next, long wallMillis) {
        if (!areSuspected) {
            return next;
        }
        save(false);
        return next.withVersion(Math.max(next.version() + ClusterMetadata.LEAST_SKIP, wallMillis * 1_000));
    }

    private void save(boolean suspected) {
        areSuspected = suspected;
        rows.put(ROW, new Encoder().number(term).flag(suspected).finish());
    }
}
