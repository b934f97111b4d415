package dev.vatline.kernel.store;

import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.flow.FairQueue;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The work that is ready. Each task does a small step and joins the end again if it has more, so a crash loses none of it.
 * Every flow has a queue of tasks: a vat's own, and those that its work has caused. A {@link FairQueue} says whose is next.
 */
public final class Agenda {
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
        RELAY
    }

    /** One piece of work. */
    public record Task(Kind kind, long subject) {}

    private final Table<Span> spans;
    private final Table<Task> table;
    private final Queues<Task> tasks;
    private final FairQueue flows = new FairQueue(Costs.QUANTUM_NANOS);
    private final Store store;
    private long flow;
    private long takenFlow;

    public Agenda(Store store) {
        this.store = store;
        spans = store.table(Space.AGENDA_SPAN, Span::write, Span::read);
        table = store.table(
                Space.AGENDA,
                (task, out) -> out.choice(task.kind).name(task.subject),
                in -> new Task(in.choice(Kind.values()), in.name()));
        tasks = new Queues<>(table);
        spans.allKeys().forEach(key -> flows.wake(key.major()));
    }

    /** Whose work is being done. */
    public long flow() {
        return flow;
    }

    /** Says whose work follows, when that is not a task. */
    public void workFor(long newFlow) {
        flow = newFlow;
    }

    public void add(Kind kind, long subject) {
        long owner = kind == Kind.VAT ? subject : flow;
        Span span = spans.editOrAdd(owner, 0, Span::new);
        if (span.isEmpty()) {
            flows.setTime(store.timeMillis());
            flows.wake(owner);
        }
        tasks.push(owner, span, new Task(kind, subject));
    }

    public long size() {
        return table.size();
    }

    public boolean hasTask(boolean admitsHeavyWork) {
        return flows.hasFlow(admitsHeavyWork);
    }

    /** The next task, or null. {@link #finish} must follow it. */
    public @Nullable Task take(boolean admitsHeavyWork) {
        takenFlow = flows.take(admitsHeavyWork);
        if (takenFlow == FairQueue.NONE) {
            return null;
        }
        flow = takenFlow;
        return tasks.pop(flow, Objects.requireNonNull(spans.edit(flow, 0)));
    }

    /** Charges the task's flow. Returns the cost if the work was heavy, or else zero. */
    public long finish(Slice slice) {
        boolean hasMore = !Objects.requireNonNull(spans.peek(takenFlow, 0)).isEmpty();
        if (!hasMore) {
            spans.remove(takenFlow, 0);
        }
        flows.setTime(store.timeMillis());
        return flows.worked(slice.elapsedNanos(), slice.bytes(), hasMore);
    }
}
