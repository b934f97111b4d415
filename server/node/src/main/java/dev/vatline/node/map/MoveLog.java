package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.node.load.ListedMove;
import java.util.List;
import java.util.stream.Stream;

/** The latest moves, in a row of the keepers' group, so that the list outlasts its leader. */
final class MoveLog {
    static final int MOST_MOVES = 100;

    private static final byte[] ROW = {1};

    private final Rows rows;
    private List<ListedMove> moves;

    MoveLog(Rows rows) {
        this.rows = rows;
        byte[] saved = rows.get(ROW);
        moves = saved == null ? List.of() : Decoder.whole(saved, in -> in.list(ListedMove::read));
    }

    /** The newest first. */
    List<ListedMove> moves() {
        return moves;
    }

    /** They are saved with the group's next commit. */
    void add(List<ListedMove> oldestFirst) {
        if (!oldestFirst.isEmpty()) {
            moves = Stream.concat(oldestFirst.reversed().stream(), moves.stream())
                    .limit(MOST_MOVES)
                    .toList();
            rows.put(ROW, new Encoder().list(moves, ListedMove::write).finish());
        }
    }
}
