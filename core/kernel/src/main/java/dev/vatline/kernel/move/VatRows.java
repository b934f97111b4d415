package dev.vatline.kernel.move;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.frame.MoveFrame.CopiedRow;
import dev.vatline.kernel.link.Seams;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Export;
import dev.vatline.kernel.order.Homes;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.Failures;
import dev.vatline.kernel.vat.MoveOut;
import dev.vatline.kernel.vat.ObjectStore;
import dev.vatline.kernel.vat.Parking;
import dev.vatline.kernel.vat.RowWalk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Finds, reads and writes the rows that belong to one vat, for a move. */
public final class VatRows {
    /** What is copied while the vat runs. A space comes after the one that its rows are found through. */
    public static final List<Space> SAVED = List.of(
            Space.STATES,
            Space.EXPORTS,
            Space.OBJECT_ROWS,
            Space.CONTINUATIONS,
            Space.FAILURES,
            Space.ENTRIES,
            Space.WAITERS);

    /** What is handed over once it has stopped. Each row is removed, so a space comes before the one that its rows are found through. */
    static final List<Space> WAITING = List.of(
            Space.STALLED_CALLS,
            Space.STALLED_STEPS,
            Space.PARKED_TURNS,
            Space.STALLS,
            Space.STALLED_PROMISES,
            Space.PACED_CALLS,
            Space.PACED_CONTINUATIONS,
            Space.PACES,
            Space.NOTICES,
            Space.INBOXES);

    private static final int KEYS_AT_ONCE = 32;

    /** A row counts as at least this much, since a small one takes longer than its size suggests. */
    static final int ROW_BYTES = 512;

    /** A deletion costs about this much less than a copy. */
    private static final int CLEARED_PAGES = 4;

    /** How many bytes of rows are copied in one piece. Other vats' calls wait behind a {@linkplain PageBudget few}, so it is small. */
    public final long pageBytes;

    /** No vat is stopped while its kernel has more. */
    final long mostSeams;

    /** Nor is one whose kept chains would take more of the heap. */
    final long mostChainBytes;

    /** What all walks have counted as. */
    long walkedBytes;

    private final Store store;
    private final ObjectStore heap;
    private final Continuations continuations;
    private final Parking parking;
    final Failures failures;
    private final Protocol protocol;

    /** The values that this walk's scans have brought, by their keys. */
    private final Map<ByteBuffer, byte[]> scanned = new HashMap<>();

    /** By the vat whose rows are being deleted. A new leader searches again. */
    private final Map<Long, Seams.Search> seamsToClear = new HashMap<>();

    public VatRows(
            Store store,
            Settings settings,
            ObjectStore heap,
            Continuations continuations,
            Parking parking,
            Failures failures,
            Protocol protocol) {
        pageBytes = Math.ceilDiv(settings.chunkBytes(), 4);
        mostSeams = settings.caps().seamsAtOnce();
        mostChainBytes = Math.min(512 << 20, settings.caps().nodeBytes() / 2);
        this.store = store;
        this.heap = heap;
        this.continuations = continuations;
        this.parking = parking;
        this.failures = failures;
        this.protocol = protocol;
    }

    /**
     * Visits the keys of a vat's next rows, and returns whether there are no more.
     *
     * @param visitor returns the size of the row
     */
    boolean walk(long vat, List<Space> spaces, RowWalk walk, long bytes, ToLongFunction<byte[]> visitor) {
        long left = bytes;
        // A space whose rows are removed comes after all that are found through it, so one scan does for them all.
        Map<Space, long[]> firstParents = new EnumMap<>(Space.class);
        while (walk.space < spaces.size() && left > 0) {
            Space space = spaces.get(walk.space);
            long first = walk.parent;
            long[] parents = first == 0
                    ? firstParents.computeIfAbsent(
                            parentOf(space), of -> store.tableOf(of).minors(vat, 0, KEYS_AT_ONCE))
                    : store.tableOf(parentOf(space)).minors(vat, first, KEYS_AT_ONCE);
            if (space == Space.OBJECT_ROWS) {
                parents = ObjectStore.rowOwners(vat, first, parents, KEYS_AT_ONCE);
            }
            for (int i = 0; i < parents.length && left > 0; i++) {
                left -= visitUnder(vat, space, parents[i], walk, left, visitor);
            }
            if (parents.length < KEYS_AT_ONCE && left > 0) {
                walk.space++;
                walk.parent = 0;
                walk.lastKey = RowWalk.NO_KEY;
            }
        }
        scanned.clear();
        walkedBytes += bytes - left + ROW_BYTES;
        return walk.space == spaces.size();
    }

    /** The keys of a vat's saved rows that have changed since the last flush, in {@link #SAVED} up to an index. */
    List<byte[]> changed(long vat, int lastSpace, ChangedRows changes) {
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> objectRows = heap.takeChangedRows(vat);
        for (Space space : SAVED.subList(0, Math.min(SAVED.size(), lastSpace + 1))) {
            if (space == Space.OBJECT_ROWS) {
                keys.addAll(objectRows);
            } else {
                changes.of(vat, space).forEach(key -> keys.add(Key.toBytes(space, key.major(), key.minor())));
            }
        }
        return keys;
    }

    void forgetChanges(long vat) {
        var _ = heap.takeChangedRows(vat);
    }

    /** The size of the stored values that would go with a vat's changed rows, though only their counts may have changed. */
    long changedValueBytes(long vat, ChangedRows changes) {
        long bytes = 0;
        for (Space space : List.of(Space.ENTRIES, Space.CONTINUATIONS)) {
            for (Key key : changes.of(vat, space)) {
                bytes += store.tableOf(space).unreadBytes(key);
            }
        }
        return bytes;
    }

    /** Whether a key is that of a stalled call whose first references the vat has adopted. */
    boolean isTriedCall(long vat, byte[] key) {
        if (Space.of(key) != Space.STALLED_CALLS) {
            return false;
        }
        Parking.Stall stall = parking.stallOf(vat, Key.of(key).major());
        return stall.isCallTried && stall.calls.head() == Key.of(key).minor();
    }

    CopiedRow read(byte[] key) {
        Space space = Space.of(key);
        if (space != Space.OBJECT_ROWS) {
            Key id = Key.of(key);
            byte[] row = store.tableOf(space).encoded(id);
            return new CopiedRow(
                    key, space == Space.ENTRIES ? protocol.retirement.forTarget(id.major(), id.minor(), row) : row);
        }
        byte[] value = scanned.get(ByteBuffer.wrap(key));
        return new CopiedRow(
                key, value != null && value.length > 0 ? value : store.rows().get(key));
    }

    /** Writes or deletes a row of a vat that does not run here. No count changes, since those are copied too. */
    void write(long vat, CopiedRow row, int source) {
        Space space = Space.of(row.key());
        switch (space) {
            case OBJECT_ROWS -> heap.putCopy(vat, row.key(), row.value());
            case ENTRIES -> protocol.retirement.putCopy(vat, Key.of(row.key()).minor(), row.value(), source);
            case CONTINUATIONS -> continuations.putCopy(vat, Key.of(row.key()).minor(), row.value());
            case FAILURES -> failures.putCopy(Key.of(row.key()), row.value());
            case CONNECTIONS ->
                protocol.connections.takeOver(
                        vat, (int) Key.of(row.key()).minor(), Objects.requireNonNull(row.value()));
            case CONNECTION_WAITERS ->
                protocol.connections.takeOverWaits(
                        vat, (int) Key.of(row.key()).minor(), new Decoder(Objects.requireNonNull(row.value())));
            default -> store.tableOf(space).putEncoded(Key.of(row.key()), row.value());
        }
    }

    /** Deletes a page of the rows of a vat that has left, and returns whether all are gone. */
    boolean clearDeparted(MoveOut move) {
        parking.forget(move.vat);
        return clear(move.vat, move.walk, key -> {
            if (Space.of(key) == Space.EXPORTS) {
                protocol.homes.noteDeparted(Key.of(key).major(), move.vat);
            } else if (Space.of(key) == Space.ENTRIES) {
                protocol.retirement.awaitFrames(move.vat, Key.of(key).minor(), move.unpassed);
            }
        });
    }

    /** The same, for a vat that will not come after all. */
    boolean discardCopy(long vat, RowWalk walk) {
        return clear(vat, walk, key -> {
            if (Space.of(key) == Space.CONTINUATIONS && !protocol.abandonments.isEmpty()) {
                // Its source may have been lost between handing over this kept call and the cut.
                Continuation kept = continuations.peek(vat, Key.of(key).minor());
                protocol.transit.forget(kept == null ? null : kept.rest());
            }
        });
    }

    Seams.Search searchSeams(long vat) {
        return protocol.seams.new Search(object -> protocol.exports.isOf(vat, object));
    }

    /** Deletes a page of the seams of a vat that is not here, and returns whether all are gone. They are found through its other rows. */
    boolean clearSeams(long vat) {
        Seams.Search search = seamsToClear.computeIfAbsent(vat, this::searchSeams);
        Arrays.stream(search.next()).forEach(protocol.seams::remove);
        return search.isOver();
    }

    private boolean clear(long vat, RowWalk walk, Consumer<byte[]> beforeDeleting) {
        boolean isCleared = clearSeams(vat)
                && walk(vat, SAVED.reversed(), walk, CLEARED_PAGES * pageBytes, key -> {
                    beforeDeleting.accept(key);
                    write(vat, new CopiedRow(key, null), Homes.NOWHERE);
                    return 0;
                });
        if (isCleared) {
            seamsToClear.remove(vat);
        }
        return isCleared;
    }

    /** Returns what the visits have cost. The walk goes past the parent unless that comes to {@code bytes}. */
    private long visitUnder(
            long vat, Space space, long parent, RowWalk walk, long bytes, ToLongFunction<byte[]> visitor) {
        walk.lastKey = walk.parent == parent ? walk.lastKey : RowWalk.NO_KEY;
        walk.parent = parent;
        long cost = 0;
        List<byte[]> keys;
        do {
            keys = keysUnder(vat, space, parent, walk.lastKey);
            for (byte[] key : keys) {
                if (cost >= bytes) {
                    return cost;
                }
                cost += Math.max(ROW_BYTES, visitor.applyAsLong(key));
                walk.lastKey = key;
            }
        } while (keys.size() == KEYS_AT_ONCE);
        walk.parent = parent + 1;
        walk.lastKey = RowWalk.NO_KEY;
        return Math.max(cost, ROW_BYTES / 2);
    }

    /** The space, keyed by vat, through whose rows those of another are found. */
    private static Space parentOf(Space space) {
        return switch (space) {
            case EXPORTS, OBJECT_ROWS -> Space.STATES;
            case FAILURES -> Space.CONTINUATIONS;
            case WAITERS -> Space.ENTRIES;
            case STALLED_CALLS, STALLED_STEPS, PARKED_TURNS -> Space.STALLS;
            case PACED_CALLS, PACED_CONTINUATIONS -> Space.PACES;
            default -> space;
        };
    }

    private List<byte[]> keysUnder(long vat, Space space, long parent, byte[] lastKey) {
        return switch (space) {
            case EXPORTS -> keyIfPresent(space, parent, 0);
            case FAILURES -> keyIfPresent(space, 0, parent);
            case PARKED_TURNS -> keyIfPresent(space, 0, parking.stallOf(vat, parent).parked);
            case OBJECT_ROWS -> {
                Export export = protocol.exports.find(parent);
                yield export != null && !export.hasRows() ? List.of() : scanRows(parent, lastKey);
            }
            case WAITERS -> {
                Entry entry = Objects.requireNonNull(protocol.clists.peek(vat, parent));
                long roster = entry.waiters().id();
                yield roster == Names.NONE ? List.of() : keysAfter(space, roster, lastKey);
            }
            default ->
                parentOf(space) == space ? List.of(Key.toBytes(space, vat, parent)) : keysAfter(space, parent, lastKey);
        };
    }

    private List<byte[]> scanRows(long object, byte[] lastKey) {
        List<Rows.Row> rows = heap.storedRows(object, lastKey, KEYS_AT_ONCE, pageBytes);
        rows.forEach(row -> scanned.put(ByteBuffer.wrap(row.key()), row.value()));
        return rows.stream().map(Rows.Row::key).toList();
    }

    private List<byte[]> keyIfPresent(Space space, long major, long minor) {
        return store.tableOf(space).peek(major, minor) == null ? List.of() : List.of(Key.toBytes(space, major, minor));
    }

    private List<byte[]> keysAfter(Space space, long major, byte[] lastKey) {
        long from = lastKey.length == 0 ? 0 : Key.of(lastKey).minor() + 1;
        return Arrays.stream(store.tableOf(space).minors(major, from, KEYS_AT_ONCE))
                .mapToObj(minor -> Key.toBytes(space, major, minor))
                .toList();
    }
}
