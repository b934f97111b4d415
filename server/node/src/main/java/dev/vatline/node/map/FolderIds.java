package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Leadership;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The data folder that belongs to each node, in the keepers' rows. It is the first that the node shows, until an operator accepts
 * another: only an operator knows a replaced disk from a volume that is not mounted. See journal/design/folder-ids.md.
 */
final class FolderIds {
    private static final byte ROWS = 17;

    /** Every real id is odd. */
    private static final long LOST = 0;

    private final Leadership leadership;
    private final Map<Integer, Long> shown = new HashMap<>();

    FolderIds(Leadership leadership) {
        this.leadership = leadership;
    }

    /** Takes the id in a check-in, which has none while its folder is moments old. */
    void show(int node, Optional<Long> id) {
        id.ifPresentOrElse(number -> shown.put(node, number), () -> shown.remove(node));
        if (recorded(node).isEmpty()) {
            accept(node);
        }
    }

    /** Whether a node that has checked in runs on another folder than its own. */
    boolean isNew(int node) {
        return recorded(node).filter(id -> !id.equals(shown.get(node))).isPresent();
    }

    /** Whether a node's last check-in had this folder, or any if none is named. */
    boolean hasShown(int node, Optional<Long> id) {
        return shown.containsKey(node) && id.stream().allMatch(named -> named.equals(shown.get(node)));
    }

    /** Makes the folder that a node has shown its own. */
    void accept(int node) {
        Long id = shown.get(node);
        if (id != null) {
            record(node, id);
        }
    }

    /** Whether a node's folder is neither its own nor one that it had, and left without an operator's word, at cluster version 4. */
    boolean isUnknown(int node) {
        Long id = shown.get(node);
        return isNew(node) && (id == null || leadership.rows().get(formerRow(node, id)) == null);
    }

    /** Notes that a node had a folder, whose id went with it. */
    void lose(int node) {
        record(node, LOST);
    }

    private Optional<Long> recorded(int node) {
        return Optional.ofNullable(leadership.rows().get(rowOf(node))).map(row -> Decoder.whole(row, Decoder::number));
    }

    private void record(int node, long id) {
        leadership.rows().put(rowOf(node), new Encoder().number(id).finish());
        leadership.commit(() -> {});
    }

    private static byte[] formerRow(int node, long id) {
        return new Encoder().tag(ROWS).number(node).number(id).finish();
    }

    private static byte[] rowOf(int node) {
        return new Encoder().tag(ROWS).number(node).finish();
    }
}
