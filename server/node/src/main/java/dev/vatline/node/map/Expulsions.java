package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import java.util.List;
import java.util.stream.Stream;

/**
 * The groups that have given up a node's replica, at an override that accepted loss, in the keepers' rows. Its folder may hold
 * another history of them, so it gets none of them again until an operator accepts a new folder. See journal/design/overrides.md.
 */
final class Expulsions {
    private static final byte ROWS = 31;

    private final Rows rows;
    private final CheckIns roll;

    Expulsions(Rows rows, CheckIns roll) {
        this.rows = rows;
        this.roll = roll;
        for (Rows.Row row : rows.scan(new byte[] {ROWS}, new byte[] {ROWS + 1}, Integer.MAX_VALUE, false)) {
            Decoder key = new Decoder(row.key());
            key.tag();
            roll.setExpelled(key.count(), Decoder.whole(row.value(), in -> in.list(Decoder::count)));
        }
    }

    void add(int node, int group) {
        List<Integer> groups = Stream.concat(roll.expelledFrom(node).stream(), Stream.of(group))
                .distinct()
                .toList();
        rows.put(
                rowOf(node),
                new Encoder().list(groups, (each, to) -> to.number(each)).finish());
        roll.setExpelled(node, groups);
    }

    void pardon(int node) {
        if (!roll.expelledFrom(node).isEmpty()) {
            rows.delete(rowOf(node));
            roll.setExpelled(node, List.of());
        }
    }

    private static byte[] rowOf(int node) {
        return new Encoder().tag(ROWS).number(node).finish();
    }
}
