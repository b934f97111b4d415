package dev.vatline.node.archive;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows.Row;
import java.util.List;

/** What a chain's segments hold, each of one kernel. */
sealed interface Item {
    /** In place of a cut, before the first batch of a kernel that began with no rows. */
    long BIRTH = 0;

    int kernel();

    /** The next rows of a full copy. */
    record Copied(int kernel, List<Row> rows) implements Item {}

    /** The next final batch. */
    record Batch(int kernel, List<byte[]> parts) implements Item {}

    /** The kernel's batches so far are those before a cut. */
    record Mark(int kernel, long cut) implements Item {}

    default Encoder write(Encoder out) {
        return switch (this) {
            case Copied(int kernel, List<Row> rows) ->
                out.tag(0)
                        .number(kernel)
                        .list(rows, (row, to) -> to.bytes(row.key()).bytes(row.value()));
            case Batch(int kernel, List<byte[]> parts) ->
                out.tag(1).number(kernel).list(parts, (part, to) -> to.bytes(part));
            case Mark(int kernel, long cut) -> out.tag(2).number(kernel).number(cut);
        };
    }

    static Item read(Decoder in) {
        int tag = in.tag();
        return switch (tag) {
            case 0 -> new Copied(in.count(), in.list(row -> new Row(row.bytes(), row.bytes())));
            case 1 -> new Batch(in.count(), in.list(Decoder::bytes));
            case 2 -> new Mark(in.count(), in.number());
            default -> throw Decoder.unknown("item", tag);
        };
    }
}
