package dev.vatline.kernel.merge;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.MoveFrame.CopiedRow;
import dev.vatline.kernel.order.Homes;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Leaps;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.Heap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Takes the rows out of a retiring kernel, and puts them into its heir. Names are unique in a cluster, so the two kernels' keys differ. */
public final class KernelRows {
    /** What describes one kernel's store or links, and so means nothing in another. */
    private static final Set<Space> STAYING = EnumSet.of(
            Space.HEADER,
            Space.BLOBS,
            Space.BLOB_COUNTS,
            Space.ENTRY_COUNTS,
            Space.SAVED_SIZES,
            Space.AGENDA_SPAN,
            Space.AGENDA,
            Space.LINKS,
            Space.OUTBOXES,
            Space.LEAVING_CHUNKS,
            Space.ARRIVED_CHUNKS,
            Space.BLOB_PARTS,
            Space.BLOB_DRAFTS,
            Space.ARRIVALS,
            Space.GAPS,
            Space.PARKED,
            Space.OBSTACLES,
            Space.SEAMS,
            Space.LINGERING_SPANS,
            Space.LINGERING,
            Space.KEPT_ENTRIES,
            Space.ABANDONED,
            Space.STRANDED,
            Space.UNREPORTED,
            Space.LAST_REPAIR,
            Space.LAST_BREAK,
            Space.SUCCESSORS,
            Space.MERGE,
            Space.TIED_ALARMS,
            Space.VATS_AHEAD,
            Space.AWAITED_KERNELS);

    /** These go last: the heir needs a vat's row before its alarms, and this kernel needs the whereabouts to choose what it sends. */
    private static final List<Space> LAST = List.of(Space.ALARMS, Space.WHEREABOUTS);

    private static final List<Space> SHIPPED = Stream.concat(
                    Arrays.stream(Space.values()).filter(space -> !STAYING.contains(space) && !LAST.contains(space)),
                    LAST.stream())
            .toList();

    private static final int KEYS_AT_ONCE = 128;

    /** A row counts as at least this much, since a small one takes longer than its size suggests. */
    private static final int ROW_BYTES = 256;

    private final Store store;
    private final Alarms alarms;
    private final Heap heap;
    private final Protocol protocol;

    /** Rows are deleted as they go, so a new leader simply starts again. */
    private int space;

    private byte[] from = {};

    public KernelRows(Store store, Alarms alarms, Heap heap, Protocol protocol) {
        this.store = store;
        this.alarms = alarms;
        this.heap = heap;
        this.protocol = protocol;
    }

    /** Removes about so many bytes of rows, and adds those that the heir needs to a page. Returns whether none is left. */
    boolean take(long bytes, List<CopiedRow> page) {
        long left = bytes;
        while (space < SHIPPED.size() && left > 0) {
            List<byte[]> keys = nextKeys(SHIPPED.get(space));
            for (int i = 0; i < keys.size() && left > 0; i++) {
                from = keys.get(i);
                boolean isNeeded = isNeeded(from);
                CopiedRow row = remove(from);
                left -= Math.max(ROW_BYTES, row.sizeBytes());
                if (isNeeded) {
                    page.add(row);
                }
            }
            if (keys.isEmpty()) {
                space++;
                from = new byte[0];
            }
        }
        return space == SHIPPED.size();
    }

    /** Removes the seams. A splice that waits at one is passed on. */
    List<CopiedRow> takeSeams() {
        return Arrays.stream(protocol.seams.at(_ -> true))
                .mapToObj(ticket -> new CopiedRow(Key.toBytes(Space.SEAMS, ticket, 0), protocol.seams.handOver(ticket)))
                .toList();
    }

    /** Removes the failures that were listed after the others had gone, for frames that an abandoned kernel never got. */
    List<CopiedRow> takeFailures() {
        List<CopiedRow> rows = new ArrayList<>();
        for (Key key : store.tableOf(Space.FAILURES).allKeys()) {
            rows.add(remove(Key.toBytes(Space.FAILURES, key.major(), key.minor())));
        }
        return rows;
    }

    /** The heir needs this before any alarm. */
    CopiedRow time() {
        return new CopiedRow(Leaps.key(), alarms.leaps.bequeath());
    }

    /** At the heir. */
    void put(int source, CopiedRow row) {
        byte[] key = row.key();
        byte[] value = Objects.requireNonNull(row.value());
        switch (Space.of(key)) {
            case HEADER -> alarms.leaps.inherit(value);
            case OBJECT_ROWS -> heap.putCopy(ownerOf(key), key, value);
            case SESSION_NAMES -> {
                if (store.rows().get(key) == null) {
                    store.rowsToChange().insert(key, value);
                }
            }
            case ENTRIES ->
                protocol.retirement.putMerged(Key.of(key).major(), Key.of(key).minor(), value);
            case WHEREABOUTS -> protocol.homes.putMerged(Key.of(key).major(), value, source);
            case ALARMS -> {
                Alarms.Alarm alarm = Decoder.whole(value, Alarms.Alarm::read);
                long vat = isOfVat(alarm) ? alarm.vat() : Names.systemVat(source);
                alarms.set(Key.of(key).major(), new Alarms.Alarm(alarm.kind(), vat, alarm.id(), alarm.detail()));
            }
            default -> store.tableOf(Space.of(key)).putEncoded(Key.of(key), value);
        }
    }

    private List<byte[]> nextKeys(Space of) {
        if (!hasTable(of)) {
            byte[] first = from.length == 0 ? new byte[] {of.code()} : from;
            return store.rows().keys(first, new byte[] {(byte) (of.code() + 1)}, KEYS_AT_ONCE);
        }
        Key first = from.length == 0 ? new Key(0, 0) : Key.of(from);
        return store.tableOf(of).keys(first, new Key(Long.MAX_VALUE, Long.MAX_VALUE), KEYS_AT_ONCE).stream()
                .map(key -> Key.toBytes(of, key.major(), key.minor()))
                .toList();
    }

    /** A vat that has left may still have an alarm here, or an empty connection. */
    private boolean isNeeded(byte[] key) {
        return switch (Space.of(key)) {
            case CONNECTIONS -> protocol.homes.isHere(Key.of(key).major());
            case ALARMS -> {
                Alarms.Alarm alarm = (Alarms.Alarm) Objects.requireNonNull(store.tableOf(Space.ALARMS)
                        .peek(Key.of(key).major(), Key.of(key).minor()));
                yield !isOfVat(alarm) || protocol.homes.isHere(alarm.vat());
            }
            default -> true;
        };
    }

    private CopiedRow remove(byte[] key) {
        Space of = Space.of(key);
        CopiedRow row = new CopiedRow(
                key,
                hasTable(of)
                        ? store.tableOf(of).encoded(Key.of(key))
                        : store.rows().get(key));
        store.noteBytes(row.sizeBytes());
        switch (of) {
            case OBJECT_ROWS -> heap.putCopy(ownerOf(key), key, null);
            case SESSION_NAMES -> store.rowsToChange().delete(key);
            case ENTRIES ->
                protocol.retirement.putCopy(Key.of(key).major(), Key.of(key).minor(), null, Homes.NOWHERE);
            default -> store.tableOf(of).putEncoded(Key.of(key), null);
        }
        return row;
    }

    private static boolean hasTable(Space of) {
        return of != Space.OBJECT_ROWS && of != Space.SESSION_NAMES;
    }

    private static boolean isOfVat(Alarms.Alarm alarm) {
        return alarm.kind() != Alarms.Kind.PLACE && alarm.kind() != Alarms.Kind.PARTING;
    }

    /** With every vat gone, only hosts and sessions have rows. */
    private static long ownerOf(byte[] key) {
        long owner = ByteBuffer.wrap(key).getLong(1);
        return Names.isHost(owner) ? Names.systemVat(Names.maker(owner)) : owner;
    }
}
