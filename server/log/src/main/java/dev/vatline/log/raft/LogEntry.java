package dev.vatline.log.raft;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One entry of a log. Its payload leaves the heap some time after it has been written. */
public final class LogEntry {
    /** Stored by position. */
    public enum Kind {
        /** A piece of a batch that the next entry continues. */
        PART,
        /** A whole batch, or its last piece. */
        BATCH,
        /** A leader's first entry. It discards the pieces of a batch that an earlier leader left unfinished. */
        TERM,
        MEMBERS,
        /** As {@link #BATCH}, for a batch that may yet be void. It begins with a final mark and a note. Since version 6. */
        TENTATIVE,
        /** A final mark, which also makes every other undecided batch void. Since version 6. */
        DECISION
    }

    /** Where payloads are once they have left the heap. */
    public interface Home {
        byte[] read(int offset, int length, int checksum);
    }

    /** What an entry takes in a file or a packet besides its payload, at most. */
    public static final int OVERHEAD_BYTES = 24;

    private static final Kind[] KINDS = Kind.values();

    private final long index;
    private final int term;
    private final Kind kind;
    private final int length;
    private byte @Nullable [] payload;
    private @Nullable Home home;
    private int offset;
    private int checksum;

    public LogEntry(long index, int term, Kind kind, byte[] payload) {
        this.index = index;
        this.term = term;
        this.kind = kind;
        this.length = payload.length;
        this.payload = payload;
    }

    public static LogEntry decode(long index, Decoder in) {
        LogEntry entry = new LogEntry(index, in.count(), in.choice(KINDS), in.bytes());
        if (entry.kind == Kind.MEMBERS && entry.members().index() != index) {
            throw new MalformedException("the members in entry " + index + " name another entry");
        }
        return entry;
    }

    /** Writes all but the index. The payload comes last. */
    public void encode(Encoder out) {
        encodeHead(out).bytes(payload());
    }

    /** Writes what comes before the payload and its length. */
    public Encoder encodeHead(Encoder out) {
        return out.number(term).choice(kind);
    }

    public long index() {
        return index;
    }

    public int term() {
        return term;
    }

    public LogPosition position() {
        return new LogPosition(index, term);
    }

    public Kind kind() {
        return kind;
    }

    public int length() {
        return length;
    }

    /** Reads the file, if the payload has left the heap. */
    public byte[] payload() {
        return payload != null ? payload : Objects.requireNonNull(home).read(offset, length, checksum);
    }

    public Members members() {
        return Decoder.whole(payload(), Members::decode);
    }

    /** Says where the payload can be read back. */
    public void place(Home home, int offset, int checksum) {
        this.home = home;
        this.offset = offset;
        this.checksum = checksum;
    }

    /** Only once it has been placed and written. */
    public void evict() {
        payload = null;
    }
}
