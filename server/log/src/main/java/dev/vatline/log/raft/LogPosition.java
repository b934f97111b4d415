package dev.vatline.log.raft;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;

/** Where an entry is in a log. Of two logs, the one whose last position compares higher is ahead. */
public record LogPosition(long index, int term) implements Comparable<LogPosition> {
    /** What comes before the first entry. Its index is one in every stored log. */
    public static final LogPosition ORIGIN = new LogPosition(1, 0);

    public static LogPosition decode(Decoder in) {
        return new LogPosition(decodeIndex(in), in.count());
    }

    public static long decodeIndex(Decoder in) {
        long index = in.number();
        if (index < 0 || index >= 1L << 62) {
            throw new MalformedException("an index of " + index + " is out of range");
        }
        return index;
    }

    public Encoder encode(Encoder out) {
        return out.number(index).number(term);
    }

    public boolean isBehind(LogPosition other) {
        return compareTo(other) < 0;
    }

    public LogPosition max(LogPosition other) {
        return isBehind(other) ? other : this;
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
    }
}
