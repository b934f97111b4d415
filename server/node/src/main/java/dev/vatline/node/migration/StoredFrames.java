package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.MoveFrame.CopiedRow;
import dev.vatline.kernel.store.Space;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Frames as formats 1 to 3 left them in outboxes and at gates. Only those of vats' moves have changed since. */
final class StoredFrames {
    private static final int DETOUR = 0;
    private static final int CUT_WITHOUT_VERSION = 10;
    private static final int UNDONE_WITH_ROW = 11;
    private static final int STRANDED_DETOUR = 20;

    private StoredFrames() {}

    /** Those of a kernel that has had no migration yet. */
    static Stream<Frame> all(StoredGroup kernel) {
        return Stream.concat(
                kernel.all(Space.OUTBOXES).flatMap(row -> SentFrames.in(kernel, row).stream()),
                kernel.all(Space.PARKED).map(row -> ParkedFrames.in(kernel, row)));
    }

    /** Any rows that it carries are still in their old form. */
    static Frame read(Decoder in) {
        int tag = in.tag();
        if (tag != MoveFrame.TAG) {
            return Frame.read(tag, in);
        }
        int kind = in.tag();
        return switch (kind) {
            case DETOUR, STRANDED_DETOUR ->
                new MoveFrame.Detour(in.name(), in.name(), kind == STRANDED_DETOUR, read(in));
            case CUT_WITHOUT_VERSION ->
                new MoveFrame.Cut(
                        in.name(),
                        in.amount(),
                        in.list(_ -> new CopiedRow(in.bytes(), in.optional(Decoder::bytes))),
                        "");
            case UNDONE_WITH_ROW -> readUndone(in);
            default -> MoveFrame.readFields(kind, in);
        };
    }

    static boolean carriesRows(Frame frame) {
        return switch (MoveFrame.inside(frame)) {
            case MoveFrame.Copied _, MoveFrame.Cut _, MoveFrame.Undone _ -> true;
            default -> false;
        };
    }

    /** A page's rows only grow, so its target confirms at least as many bytes as its source has counted. */
    static Frame withCompletedRows(Frame frame) {
        return switch (frame) {
            case MoveFrame.Detour it ->
                new MoveFrame.Detour(it.vat(), it.position(), it.isStranded(), withCompletedRows(it.frame()));
            case MoveFrame.Copied it -> new MoveFrame.Copied(it.vat(), complete(it.rows()));
            case MoveFrame.Cut it -> new MoveFrame.Cut(it.vat(), it.timeMillis(), complete(it.rows()), it.version());
            case MoveFrame.Undone it -> new MoveFrame.Undone(it.vat(), it.call(), complete(Space.FAILURES, it.row()));
            default -> frame;
        };
    }

    private static List<CopiedRow> complete(List<CopiedRow> rows) {
        return rows.stream()
                .map(row -> new CopiedRow(row.key(), complete(Space.of(row.key()), row.value())))
                .toList();
    }

    private static byte @Nullable [] complete(Space space, byte @Nullable [] row) {
        // A connection travels in a form of its own, which has not changed.
        boolean isOpenEnded = OpenEndedRow.SPACES.contains(space) && space != Space.CONNECTIONS;
        return row != null && isOpenEnded ? OpenEndedRow.complete(space, row) : row;
    }

    /** Format 2 always has the failure's row, which starts with the vat and the call. */
    private static MoveFrame.Undone readUndone(Decoder in) {
        long vat = in.name();
        byte[] row = in.bytes();
        Decoder start = new Decoder(row);
        start.name();
        return new MoveFrame.Undone(vat, start.name(), in.flag() ? row : null);
    }
}
