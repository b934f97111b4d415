package dev.vatline.kernel.store;

import java.util.Objects;

/**
 * The work that is ready, taken in turn. Each task does a small step and joins the end again if it has more, so a long
 * queue anywhere cannot stall the rest, and a crash loses none of it.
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

    private final Table<Span> spans;
    private final Table<Task> table;
    private final Queues<Task> tasks;

    public Agenda(Store store) {
        spans = store.table(Space.AGENDA_SPAN, Span::write, Span::read);
        table = store.table(
                Space.AGENDA,
                (task, out) -> out.choice(task.kind).name(task.subject),
                in -> new Task(in.choice(Kind.values()), in.name()));
        tasks = new Queues<>(table);
    }

    public void add(Kind kind, long subject) {
        tasks.push(0, spans.editOrAdd(0, 0, Span::new), new Task(kind, subject));
    }

    public boolean isEmpty() {
        return table.size() == 0;
    }

    public Task take() {
        Task task = tasks.pop(0, Objects.requireNonNull(spans.edit(0, 0)));
        if (isEmpty()) {
            spans.remove(0, 0);
        }
        return task;
    }
}
