package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.base.RowFetcher;
import dev.vatline.base.RowFetcher.Read;
import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The vats whose last turn wanted a row that is on a slow disk. That turn has had no effect, and its message waits in its object's
 * stall, to run again when the row has been fetched. Other vats go on meanwhile. See journal/design/cold-reads.md.
 *
 * <p>Nothing here is saved. A waiting vat has an alarm, which wakes it under a new leader.
 */
public final class DiskWaits {
    /** A turn that has waited this often reads as it goes, however long that takes. So it ends, whatever the cache keeps. */
    private static final int MOST_WAITS = 3;

    private static final int MOST_FETCHES = 32;
    private static final int MOST_READS_IN_A_FETCH = 8;

    /** Reads that can keep this many fetches busy go a few to each. */
    private static final int FEW_FETCHES = 8;

    private static final int USUAL_READS_IN_A_FETCH = 3;

    /** Past this many reads that have not started, a vat adds only one. */
    private static final int MOST_QUEUED_READS = 16_384;

    private static final long ALARM_MILLIS = 100;

    private static final class Waiting {
        final long vat;
        final List<Read> reads;
        int started;
        int ended;
        long alarmMillis;
        long alarm = Names.NONE;

        Waiting(long vat, List<Read> reads) {
            this.vat = vat;
            this.reads = reads;
        }
    }

    private record Waits(long vat, int count) {}

    /** As the fetcher said at the start of this piece of work. */
    boolean isDiskSlow;

    RowFetcher fetcher = RowFetcher.NONE;
    Pressure pressure = Pressure.NONE;

    private final Store store;
    private final Vats vats;
    private final Alarms alarms;
    private final Map<Long, Waiting> byVat = new HashMap<>();

    /** Those that have reads to start. They take turns. */
    private final Deque<Waiting> queue = new ArrayDeque<>();

    private final Deque<Waiting> fetched = new ArrayDeque<>();

    /** By object: how often its next turn has waited. */
    private final Map<Long, Waits> waits = new HashMap<>();

    private int fetches;
    private int queuedReads;

    public DiskWaits(Store store, Vats vats, Alarms alarms) {
        this.store = store;
        this.vats = vats;
        this.alarms = alarms;
    }

    public void heed(Pressure source) {
        pressure = source;
        fetcher = source.rowFetcher();
    }

    public boolean has(long vat) {
        return !byVat.isEmpty() && byVat.containsKey(vat);
    }

    /** Ends the slice of a vat that waits. Its mail does not wake it. */
    public void postpone(Vat vat) {
        Waiting waiting = Objects.requireNonNull(byVat.get(vat.id));
        waiting.alarmMillis = store.timeMillis() + ALARM_MILLIS;
        waiting.alarm = store.fresh(Names.Kind.RECORD);
        vats.noteBacklog(vat, false);
        alarms.set(waiting.alarmMillis, new Alarms.Alarm(Alarms.Kind.VAT, vat.id, waiting.alarm, 0));
    }

    public void wakeFetched() {
        isDiskSlow = fetcher.isSlow();
        startFetches();
        while (!fetched.isEmpty()) {
            Waiting waiting = fetched.remove();
            byVat.remove(waiting.vat);
            // If its alarm has rung, it is on the agenda already.
            if (alarms.cancel(waiting.alarmMillis, waiting.alarm) && vats.has(waiting.vat)) {
                Vat vat = vats.edit(waiting.vat);
                vat.isScheduled = false;
                vats.wake(vat);
            }
        }
    }

    boolean mayWait(long object) {
        Waits earlier = waits.isEmpty() ? null : waits.get(object);
        return earlier == null || earlier.count < MOST_WAITS;
    }

    /** How many reads one more vat may wait for. */
    int room() {
        return Math.max(1, (MOST_QUEUED_READS - queuedReads) / 4);
    }

    void start(long vat, long object, List<Read> reads) {
        waits.merge(object, new Waits(vat, 1), (earlier, _) -> new Waits(vat, earlier.count + 1));
        Waiting waiting = new Waiting(vat, reads);
        byVat.put(vat, waiting);
        queue.add(waiting);
        queuedReads += reads.size();
        startFetches();
    }

    /** Follows a turn that has taken effect or is parked. */
    void turnEnded(long object) {
        if (!waits.isEmpty()) {
            waits.remove(object);
        }
    }

    /** Drops what is in memory of a vat that is no longer here. Its fetches end by themselves. */
    void forget(long vat) {
        waits.values().removeIf(each -> each.vat == vat);
    }

    /** Waking a thread costs as much as a turn, so with many reads to make each fetch takes several. */
    private void startFetches() {
        int least = Math.clamp(queuedReads / FEW_FETCHES, 1, USUAL_READS_IN_A_FETCH);
        int share = Math.clamp(queuedReads / MOST_FETCHES, least, MOST_READS_IN_A_FETCH);
        while (fetches < MOST_FETCHES && !queue.isEmpty()) {
            Waiting waiting = queue.remove();
            int count = Math.min(share, waiting.reads.size() - waiting.started);
            List<Read> reads = new ArrayList<>(waiting.reads.subList(waiting.started, waiting.started + count));
            waiting.started += count;
            queuedReads -= count;
            if (waiting.started < waiting.reads.size()) {
                queue.add(waiting);
            }
            fetches++;
            fetcher.fetch(reads, () -> {
                fetches--;
                waiting.ended += count;
                if (waiting.ended == waiting.reads.size()) {
                    fetched.add(waiting);
                }
            });
        }
    }
}
