package dev.vatline.kernel.store;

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
    private static final int PUT_OFF_LANE = 2;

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

    /** Keeps a heavy task whose turn has come. It goes before the usual lane when heavy work is next admitted. */
    public void putOff(Task task) {
        add(PUT_OFF_LANE, task);
    }

    public boolean isEmpty() {
        return table.size() == 0;
    }

    public boolean hasTask(boolean admitsHeavy) {
        return admitsHeavy ? !isEmpty() : has(USUAL_LANE) || has(BRIEF_LANE);
    }

    public @Nullable Task takeBrief() {
        briefTasks = 0;
        return has(BRIEF_LANE) ? take(false) : null;
    }

    public @Nullable Task take(boolean admitsHeavy) {
        int other = admitsHeavy && has(PUT_OFF_LANE) ? PUT_OFF_LANE : USUAL_LANE;
        int lane = (briefTasks < MOST_BRIEF_TASKS && has(BRIEF_LANE)) || !has(other) ? BRIEF_LANE : other;
        Span span = spans.edit(lane, 0);
        if (span == null) {
            return null;
        }
        briefTasks = lane == BRIEF_LANE ? briefTasks + 1 : 0;
        Task task = tasks.pop(lane, span);
        if (span.isEmpty()) {
            spans.remove(lane, 0);
        }
        return task;
    }

    private boolean has(int lane) {
        return spans.peek(lane, 0) != null;
    }

    private void add(int lane, Task task) {
        tasks.push(lane, spans.editOrAdd(lane, 0, Span::new), task);
    }
}
