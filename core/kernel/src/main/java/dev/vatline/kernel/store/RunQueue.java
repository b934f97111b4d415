package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.flow.FairQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The work that is ready. Each task does a small step and joins the end again if it has more, so a crash loses none of it.
 * Every flow has a queue of tasks: a vat's own, and those that its work has caused. A {@link FairQueue} says whose is next.
 * Most tasks are done in the batch that adds them, so only those that are left at a seal become rows.
 */
public final class RunQueue {
    /** What a task works on. Stored by position, so new kinds go at the end. */
    public enum Kind {
        /** A vat with mail. */
        VAT,
        /** A resolved place that still holds frames or watchers. */
        PLACE,
        /** A position that has passed, and that frames were parked for. */
        POSITION,
        /** A seam that has opened for its splice. */
        SEAM,
        /** A peer at which frames have passed that entries linger for. */
        LINGERING,
        /** The position of a frame that this kernel sent to itself in a step that had gone on too long. */
        POSTPONED,
        /** An abandoned kernel whose outbox still has frames. */
        ABANDONED_LINK,
        /** A position whose frame has passed at the end of a detour, and that frames were parked for. */
        RELAY,
        /** The position of a request to the host, whose caller has its next turn. */
        REQUEST,
        /** The position from which to look for frames that wait for its sender's lost ones. */
        LOST_POSITIONS,
        /** The position from which to look for frames that were relayed to a lost kernel. */
        LOST_RELAYS,
        /** The {@linkplain Alarms crowd} has alarms that are due. From version 6 on. */
        CROWD
    }

    /** One piece of work. */
    public record Task(Kind kind, long subject) {
        void write(Encoder out) {
            out.choice(kind).name(subject);
        }

        public static Task read(Decoder in) {
            return new Task(in.choice(Kind.values()), in.name());
        }
    }

    /** One flow's tasks: those that have rows, and then those that have come since the last seal. */
    public static final class Lane extends FairQueue.Flow {
        /** What its vat has used in one period of metering. These are here because each slice touches its lane anyway. */
        public long calls;

        public long nanos;
        public int period;

        private long head;
        private long tail;

        /** Whether the first new task is the vat's own. It is usually the only one, and then takes no memory. */
        private boolean isVatFirst;

        private @Nullable Deque<Task> later;

        private Lane(long id) {
            super(id);
        }

        private boolean hasNew() {
            return isVatFirst || later != null;
        }

        private Task takeNew() {
            if (isVatFirst) {
                isVatFirst = false;
                return new Task(Kind.VAT, id);
            }
            Task task = Objects.requireNonNull(later).remove();
            later = later.isEmpty() ? null : later;
            return task;
        }
    }

    private static final int KEYS_AT_ONCE = 256;

    private final Table<Task> stored;
    private final FairQueue<Lane> lanes = new FairQueue<>(Costs.QUANTUM_NANOS, Lane::new);
    private final List<Lane> grownLanes = new ArrayList<>();
    private final Store store;
    private long newTasks;
    private long flow;

    public RunQueue(Store store) {
        this.store = store;
        stored = store.table(Space.AGENDA, Task::write, Task::read);
        findStored();
    }

    /** The flow of what a kernel causes, and no vat. No vat has serial number zero. */
    public static long flowOf(int kernel) {
        return Names.of(Math.floorMod(kernel, Names.MAX_KERNELS), 0, Names.Kind.RECORD);
    }

    /** Whose work is being done. */
    public long flow() {
        return flow;
    }

    /** That of the task which was taken. */
    public Lane serving() {
        return lanes.serving();
    }

    /** Says whose work follows, when that is not a task. */
    public void workFor(long newFlow) {
        flow = newFlow;
    }

    public void add(Kind kind, long subject) {
        add(lanes.flow(kind == Kind.VAT ? subject : flow), kind, subject);
    }

    /**
     * Adds a vat's own task, and returns its lane.
     *
     * @param known what that returned the last time, which saves a search
     */
    public Lane addVat(long vat, @Nullable Lane known) {
        Lane lane = known == null || known.isForgotten() ? lanes.flow(vat) : known;
        add(lane, Kind.VAT, vat);
        return lane;
    }

    public long size() {
        return stored.size() + newTasks;
    }

    public boolean hasTask(boolean admitsHeavyWork) {
        return lanes.hasFlow(admitsHeavyWork);
    }

    /** The next task, or null. {@link #finish} must follow it. */
    public @Nullable Task take(boolean admitsHeavyWork) {
        if (lanes.take(admitsHeavyWork) == FairQueue.NONE) {
            return null;
        }
        Lane lane = lanes.serving();
        flow = lane.id;
        if (lane.head < lane.tail) {
            return Objects.requireNonNull(stored.remove(flow, lane.head++));
        }
        newTasks--;
        return lane.takeNew();
    }

    /** Charges the task's flow. Returns the cost if the work was heavy, or else zero. */
    public long finish(Slice slice, long elapsedNanos) {
        Lane lane = lanes.serving();
        lanes.setTime(store.timeMillis());
        return lanes.worked(elapsedNanos, slice.bytes(), lane.head < lane.tail || lane.hasNew());
    }

    /** Comes last before a flush, and gives each task that is left a row. */
    public void seal() {
        for (int index = 0; newTasks > 0; index++) {
            Lane lane = grownLanes.get(index);
            if (lane.head == lane.tail) {
                // A vat that stays busy then keeps one row, which does not change.
                lane.head = 0;
                lane.tail = 0;
            }
            for (; lane.hasNew(); newTasks--) {
                stored.add(lane.id, lane.tail++, lane.takeNew());
            }
        }
        grownLanes.clear();
    }

    private void add(Lane lane, Kind kind, long subject) {
        boolean isFirst = !lane.hasNew();
        if (isFirst) {
            grownLanes.add(lane);
        }
        if (isFirst && kind == Kind.VAT) {
            lane.isVatFirst = true;
        } else {
            lane.later = Objects.requireNonNullElseGet(lane.later, () -> new ArrayDeque<>(1));
            lane.later.add(new Task(kind, subject));
        }
        newTasks++;
        store.noteChange();
        lanes.wake(lane);
    }

    /** A lane's rows have consecutive indexes, so of a long one it reads only the ends. */
    private void findStored() {
        List<Key> keys = stored.keys(new Key(0, 0), Key.END, KEYS_AT_ONCE);
        while (!keys.isEmpty()) {
            for (Key key : keys) {
                Lane lane = lanes.flow(key.major());
                lane.head = lane.head < lane.tail ? lane.head : key.minor();
                lane.tail = key.minor() + 1;
                lanes.wake(lane);
            }
            long last = keys.getLast().major();
            List<Rows.Row> end = store.rows()
                    .scan(Key.toBytes(Space.AGENDA, last, 0), Key.toBytes(Space.AGENDA, last + 1, 0), 1, true);
            lanes.flow(last).tail = Key.of(end.getFirst().key()).minor() + 1;
            keys = stored.keys(new Key(last + 1, 0), Key.END, KEYS_AT_ONCE);
        }
    }
}
