package dev.vatline.kernel.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The work that is ready, taken in turn. Each task does a small step and joins the end again if it has more, so a long
 * queue anywhere cannot stall the rest, and a crash loses none of it. Tasks that are expected to be brief have a lane of
 * their own, so that they do not wait for a round of all the long ones.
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
        POSTPONED
    }

    /** One piece of work. */
    public record Task(Kind kind, long subject) {}

    private static final int USUAL_LANE = 0;
    private static final int BRIEF_LANE = 1;

    /** After this many brief tasks in a row, a usual one has its turn. */
    private static final int MOST_BRIEF_TASKS = 8;

    private final Table<Span> spans;
    private final Table<Task> table;
    private final Queues<Task> tasks;
    private int briefTasks;

    public Agenda(Store store) {
        spans = store.table(Space.AGENDA_SPAN, Span::write, Span::read);
        table = store.table(
                Space.AGENDA,
                (task, out) -> out.choice(task.kind).name(task.subject),
                in -> new Task(in.choice(Kind.values()), in.name()));
        tasks = new Queues<>(table);
    }

    public void add(Kind kind, long subject) {
        add(USUAL_LANE, new Task(kind, subject));
    }

    public void addBrief(Kind kind, long subject) {
        add(BRIEF_LANE, new Task(kind, subject));
    }

    /** Adds a task that takes turns with the usual lane as a whole, and not with each task in it. */
    public void addPressing(Kind kind, long subject) {
        addBrief(kind, subject);
        briefTasks = MOST_BRIEF_TASKS;
    }

    public boolean isEmpty() {
        return table.size() == 0;
    }

    public @Nullable Task takeBrief() {
        briefTasks = 0;
        return spans.peek(BRIEF_LANE, 0) == null ? null : take();
    }

    public Task take() {
        int lane = briefTasks < MOST_BRIEF_TASKS ? BRIEF_LANE : USUAL_LANE;
        Span span = spans.edit(lane, 0);
        if (span == null) {
            lane = BRIEF_LANE + USUAL_LANE - lane;
            span = Objects.requireNonNull(spans.edit(lane, 0));
        }
        briefTasks = lane == BRIEF_LANE ? briefTasks + 1 : 0;
        Task task = tasks.pop(lane, span);
        if (span.isEmpty()) {
            spans.remove(lane, 0);
        }
        return task;
    }

    private void add(int lane, Task task) {
        tasks.push(lane, spans.editOrAdd(lane, 0, Span::new), task);
    }
}
