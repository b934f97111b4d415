package dev.vatline.log.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a checkpoint says of itself. It is the row with the empty key, so it changes with the other rows in one step.
 *
 * @param position the last entry whose writes it holds
 * @param spaces those in which it may have rows that are not resident
 * @param pages how many pages of resident rows it has
 */
public record Mark(LogPosition position, Members members, BitSet spaces, int pages) {
    static final byte[] KEY = {};

    static final int VERSION = 4;

    /** For a checkpoint with no resident rows. */
    public Mark(LogPosition position, Members members, BitSet spaces) {
        this(position, members, spaces, 0);
    }

    /** The mark of a replica that has no checkpoint yet. */
    public static Mark origin(List<Integer> founders) {
        return new Mark(LogPosition.ORIGIN, Members.founders(founders), new BitSet());
    }

    /** Returns null if the checkpoint is empty. */
    public static @Nullable Mark of(Checkpoint checkpoint) {
        byte[] bytes = checkpoint.get(KEY);
        if (bytes == null) {
            return null;
        }
        Decoder in = new Decoder(bytes);
        long version = in.number();
        if (version < 1 || version > VERSION) {
            String message =
                    "the checkpoint is in format " + version + ", and this release reads up to format " + VERSION;
            throw new UncheckedIOException(message, new IOException(message));
        }
        return version < VERSION
                ? CheckpointMigration.OldMark.read(bytes).mark()
                : new Mark(LogPosition.decode(in), Members.decode(in), BitSet.valueOf(in.bytes()), in.count());
    }

    public Cell toCell() {
        Encoder out = members.encode(position.encode(new Encoder().number(VERSION)));
        out.bytes(spaces.toByteArray()).number(pages);
        return new Cell(KEY, out.finish(), false);
    }
}
