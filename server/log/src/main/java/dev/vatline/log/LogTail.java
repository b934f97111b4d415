package dev.vatline.log;

import dev.vatline.log.file.LogWriter;
import dev.vatline.log.raft.Log;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.store.CutMark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * Gives a replica's committed entries to readers outside the group, and says how much of the log they still want. It keeps
 * nothing on disk, and nothing ever waits for a reader.
 */
public final class LogTail {
    /** The log is kept this long for a reader that is silent. */
    static final long HOLD_NANOS = TimeUnit.MINUTES.toNanos(5);

    private static final int MOST_READERS = 16;

    /** The number of a reader that is yet to come. No other has it. */
    private static final long EXPECTED = 0;

    /** An entry that is shorter changes no row, and any log may have the like. */
    private static final int TELLING_BYTES = 8;

    /**
     * How far a reader has come. A group that has lost commits can use an index and a term again, so a place also describes the
     * last entries.
     *
     * @param anchor the index of the last entry that is long enough to tell one history from another
     * @param checksum of that entry
     * @param bytesSince the length of the entries after that one
     */
    public record Place(long index, int term, long anchor, long checksum, long bytesSince) {
        /** Before the first entry of a group that began with no rows. */
        public static final Place ORIGIN =
                new Place(LogPosition.ORIGIN.index(), LogPosition.ORIGIN.term(), LogPosition.ORIGIN.index(), 0, 0);

        private Place after(Entry entry) {
            return entry.payload.length < TELLING_BYTES
                    ? new Place(entry.index, entry.term, anchor, checksum, bytesSince + entry.payload.length)
                    : new Place(entry.index, entry.term, entry.index, checksumOf(entry.payload), 0);
        }
    }

    /** A committed entry. */
    public record Entry(long index, int term, LogEntry.Kind kind, byte[] payload) {
        private Entry(LogEntry entry) {
            this(entry.index(), entry.term(), entry.kind(), entry.payload());
        }

        public LogEntry toLogEntry() {
            return new LogEntry(index, term, kind, payload);
        }
    }

    /** The entries after one place, and the place after them. */
    public record Page(List<Entry> entries, Place next, boolean hasMore) {}

    private record Hold(long anchor, long heardNanos) {}

    private final LogWriter writer;
    private final Log log;
    private final LongSupplier steadyNanos;
    private final BooleanSupplier isLeading;
    private final BooleanSupplier expectsReader;
    private final Map<Long, Hold> holds = new HashMap<>();
    private boolean hasHeld;

    LogTail(LogWriter writer, LongSupplier steadyNanos, BooleanSupplier isLeading, BooleanSupplier expectsReader) {
        this.writer = writer;
        this.steadyNanos = steadyNanos;
        this.isLeading = isLeading;
        this.expectsReader = expectsReader;
        log = writer.log();
    }

    /** Keeps the log from a place on for a while, as far as {@link LogTuning#retainedBytes} allows. */
    public void hold(long reader, Place place) {
        holds.remove(EXPECTED);
        hasHeld = true;
        if (holds.size() < MOST_READERS || holds.containsKey(reader)) {
            holds.put(reader, new Hold(place.anchor, steadyNanos.getAsLong()));
        }
    }

    public void release(long reader) {
        holds.remove(EXPECTED);
        holds.remove(reader);
    }

    /** Whether this replica may have the entries before a place later. A leader has all that ever committed. */
    public boolean isBehind(Place place) {
        return place.index > writer.commitIndex() && !isLeading.getAsBoolean();
    }

    /** Empty if the log no longer reaches back to the place, or is not the one that the reader has read. */
    public Optional<Page> read(Place after, int aboutBytes) {
        if (!holds(after)) {
            return Optional.empty();
        }
        List<Entry> entries = new ArrayList<>();
        Place place = after;
        for (long bytes = 0; bytes < aboutBytes && place.index < writer.commitIndex(); ) {
            Entry entry = new Entry(log.entry(place.index + 1));
            entries.add(entry);
            place = place.after(entry);
            bytes += LogEntry.OVERHEAD_BYTES + entry.payload.length;
        }
        return Optional.of(new Page(entries, place, place.index < writer.commitIndex()));
    }

    /** The place after a {@link CutMark} that has committed, if the log still has it. */
    public Optional<Place> find(long cut) {
        for (long index = writer.commitIndex(); index > log.base().index(); index--) {
            if (CutMark.isOf(cut, log.entry(index))) {
                return Optional.of(Place.ORIGIN.after(new Entry(log.entry(index))));
            }
        }
        return Optional.empty();
    }

    /** The index after which readers want the log. One that has yet to find this replica gets one hold on all of it. */
    long neededAfter() {
        if (!hasHeld && expectsReader.getAsBoolean()) {
            hold(EXPECTED, Place.ORIGIN);
        }
        if (holds.isEmpty()) {
            return Long.MAX_VALUE;
        }
        holds.values().removeIf(hold -> steadyNanos.getAsLong() - hold.heardNanos > HOLD_NANOS);
        return holds.values().stream().mapToLong(hold -> hold.anchor - 1).min().orElse(Long.MAX_VALUE);
    }

    private boolean holds(Place place) {
        boolean hasAnchor = place.anchor == LogPosition.ORIGIN.index()
                ? log.base().equals(LogPosition.ORIGIN)
                : place.anchor > log.base().index();
        return hasAnchor
                && place.anchor <= place.index
                && place.index <= writer.commitIndex()
                && log.holds(new LogPosition(place.index, place.term))
                && (place.anchor == LogPosition.ORIGIN.index()
                        || checksumOf(log.entry(place.anchor).payload()) == place.checksum)
                && LongStream.rangeClosed(place.anchor + 1, place.index)
                                .map(index -> log.entry(index).length())
                                .sum()
                        == place.bytesSince;
    }

    private static long checksumOf(byte[] payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(payload);
        return checksum.getValue();
    }
}
