package dev.vatline.kernel.examine;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers one page of a query. It reads the sealed rows and not the tables, so it changes nothing and pushes nothing out
 * of their caches, and it stops after a fixed amount of reading however large the kernel is.
 */
public final class Examination {
    /** Turns a row into facts. */
    public interface Reader {
        List<? extends Fact> read(Space space, byte[] key, Decoder row, int valueBytes);

        /** The stored keys in a range, and those of any rows that they may imply. */
        default List<byte[]> keys(Rows rows, byte[] from, byte[] to, int limit) {
            return rows.keys(from, to, limit);
        }

        /** A stored or an implied row. */
        default byte @Nullable [] row(Rows rows, byte[] key) {
            return rows.get(key);
        }
    }

    public static final int PAGE_ROWS = 1024;

    private static final int PAGE_BYTES = 1 << 20;
    private static final int KEYS_AT_ONCE = 64;

    private final Store store;
    private final Reader reader;
    private final Query query;
    private final List<Fact> facts = new ArrayList<>();
    private int steps;
    private int ranges;
    private long readBytes;

    /** The key after the run that is being read: the names of one maker, in one c-list or among the places. */
    private byte[] runEnd = {};

    private int waitingInRun;

    private Examination(Store store, Reader reader, Query query) {
        this.store = store;
        this.reader = reader;
        this.query = query;
    }

    public static Page page(Store store, Reader reader, Query query) {
        return new Examination(store, reader, query).page();
    }

    private Page page() {
        Deque<Range> rest = new ArrayDeque<>(query.ranges());
        while (!rest.isEmpty() && !isFull()) {
            Range range = rest.removeFirst();
            ranges++;
            byte[] next =
                    query.sieve() == Query.Sieve.HOLDERS && range.space() == Space.ENTRIES ? leap(range) : walk(range);
            if (next != null) {
                rest.addFirst(new Range(range.space(), next, range.to()));
            }
        }
        return new Page(
                store.timeMillis(),
                query.sieve().isRanking() ? Ranking.best(facts, fact -> fact, query) : facts,
                steps,
                List.copyOf(rest));
    }

    private boolean isFull() {
        return steps >= PAGE_ROWS
                || ranges > PAGE_ROWS
                || readBytes >= PAGE_BYTES
                || (!query.sieve().isRanking() && facts.size() >= Math.max(1, query.limit()));
    }

    /** Reads some rows, and returns where to go on, or null at the end of the range. */
    private byte @Nullable [] walk(Range range) {
        // Listing a key can mean loading its row, so few are listed until the rows have proved small.
        int wanted = Math.clamp(
                steps == 0 ? 1 : (PAGE_BYTES - readBytes) * steps / (readBytes + 1),
                1,
                Math.min(KEYS_AT_ONCE, steps + 1));
        List<byte[]> keys = keys(range, wanted);
        for (byte[] key : keys) {
            if (isFull()) {
                return key;
            }
            int before = facts.size();
            read(range, key);
            if (query.sieve() == Query.Sieve.EARLIEST && facts.size() > before && endsRun(facts.getLast())) {
                return runEnd;
            }
        }
        return keys.size() < wanted ? null : Arrays.copyOf(keys.getLast(), keys.getLast().length + 1);
    }

    /** Counts a fact, and returns whether its run has now given as many waiting promises as are wanted. */
    private boolean endsRun(Fact fact) {
        if (!Ranking.isWaiting(fact)) {
            return false;
        }
        long nextMakers = Names.of(Names.maker(Ranking.name(fact)) + 1, 0, Names.Kind.RECORD);
        byte[] end = fact instanceof Fact.Holding entry ? Range.key(entry.holder(), nextMakers) : Range.key(nextMakers);
        waitingInRun = Arrays.equals(end, runEnd) ? waitingInRun + 1 : 1;
        runEnd = end;
        return waitingInRun >= query.limit();
    }

    private byte @Nullable [] leap(Range range) {
        List<byte[]> keys = keys(range, 1);
        if (keys.isEmpty()) {
            return null;
        }
        long major = major(keys.getFirst());
        read(range, Range.key(major, query.subject()));
        return Range.key(major + 1);
    }

    private List<byte[]> keys(Range range, int limit) {
        if (Arrays.compareUnsigned(range.from(), range.to()) >= 0) {
            return List.of();
        }
        return reader.keys(store.rows(), range.stored(range.from()), range.stored(range.to()), limit).stream()
                .map(key -> Arrays.copyOfRange(key, 1, key.length))
                .toList();
    }

    private void read(Range range, byte[] key) {
        steps++;
        byte[] row = query.sieve() == Query.Sieve.TOTALS
                ? store.rows().get(range.stored(key))
                : reader.row(store.rows(), range.stored(key));
        if (row == null) {
            return;
        }
        long bytesBefore = readBytes;
        readBytes += row.length;
        Decoder in = Store.open(store.rows(), row, blobBytes -> readBytes += blobBytes);
        List<? extends Fact> found = reader.read(range.space(), key, in, query.valueBytes());
        if (query.sieve() == Query.Sieve.TOTALS) {
            count(range.space(), major(key), readBytes - bytesBefore);
            return;
        }
        steps += Math.max(0, found.size() - 1);
        found.stream().filter(this::isWanted).forEach(facts::add);
    }

    private boolean isWanted(Fact fact) {
        return (query.sieve() != Query.Sieve.CONCERNING || fact.concerns(query.subject()))
                && !(fact instanceof Fact.Hosted vat && !vat.name().startsWith(query.prefix()));
    }

    private void count(Space space, long owner, long bytes) {
        long vat = Names.kind(owner) == Names.Kind.OBJECT ? vatOf(owner) : owner;
        if (!facts.isEmpty()
                && facts.getLast() instanceof Fact.Total last
                && last.vat() == vat
                && last.space() == space) {
            facts.set(facts.size() - 1, new Fact.Total(vat, space, last.rows() + 1, last.bytes() + bytes));
        } else {
            facts.add(new Fact.Total(vat, space, 1, bytes));
        }
    }

    private long vatOf(long object) {
        Range range = Range.row(Space.EXPORTS, object, 0);
        byte[] row = store.rows().get(range.stored(range.from()));
        return row != null
                        && reader.read(Space.EXPORTS, range.from(), new Decoder(row), 0)
                                        .getFirst()
                                instanceof Fact.Exported export
                ? export.vat()
                : Names.systemVat(store.kernel());
    }

    private static long major(byte[] key) {
        return ByteBuffer.wrap(key).getLong();
    }
}
