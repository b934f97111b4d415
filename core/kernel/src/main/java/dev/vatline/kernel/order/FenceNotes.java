package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.base.Versions;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Saves the fences that sends leave, without writing their entries. Such a fence matters only until its frame has passed, which
 * takes a round trip. So a batch has one <em>note</em> of them all, which is deleted then, and the entries' rows have no positions.
 *
 * <p>An entry is its row and its latest mark in the notes. Deleting a note loses only what {@link Handle#prune} may drop at any
 * time. See journal/design/fence-notes.md.
 */
final class FenceNotes implements Table.Sidecar<Entry> {
    /** Past this age or this many marks in all, the oldest note goes, and the fences that still matter move into their rows. */
    private static final long MOST_MILLIS = 2_000;

    private static final int MOST_MARKS = 8192;

    /** All of an earlier leader's notes grow old at once. One seal writes the entries of only about this many marks for that. */
    private static final int SEAL_MARKS = 1024;

    private static final byte[] PADDING = new byte[Noted.ROW_BYTES];

    /** An entry's own last frames, by their sequence numbers on the link to its home. With neither, it cancels the earlier marks. */
    private record Mark(long note, long holder, long name, int home, long latest, long aside) {
        void write(Encoder out) {
            out.name(holder).name(name).number(home).number(latest).number(aside);
        }

        static Mark read(long note, Decoder in) {
            return new Mark(note, in.name(), in.name(), in.count(), in.amount(), in.amount());
        }

        boolean isEmpty() {
            return (latest | aside) == 0;
        }

        Key key() {
            return new Key(holder, name);
        }

        void giveTo(Handle handle, int kernel) {
            handle.home = home;
            handle.fenceAt(position(kernel, latest));
            handle.aside = position(kernel, aside);
        }
    }

    private static final class Note {
        final long number;
        final long sinceMillis;
        final List<Mark> marks;

        /** How many of its first marks are known to have passed. */
        int passed;

        Note(long number, long sinceMillis, List<Mark> marks) {
            this.number = number;
            this.sinceMillis = sinceMillis;
            this.marks = marks;
        }
    }

    private final int self;
    private final Store store;
    private final Links links;
    private final Table<Entry> entries;
    private final Encoder scratch = new Encoder();
    private final Deque<Note> notes = new ArrayDeque<>();

    /** The latest marks of an earlier leader, for the entries that have not been loaded since. */
    private final Map<Key, Mark> inherited = new HashMap<>();

    private List<Mark> unsealed = new ArrayList<>();
    private int markCount;

    /** The notes' numbers are consecutive. */
    private long first = 1;

    FenceNotes(Store store, Links links, Table<Entry> entries) {
        this.self = store.kernel();
        this.store = store;
        this.links = links;
        this.entries = entries;
        forEach(store.rows(), (number, marks) -> {
            first = notes.isEmpty() ? number : first;
            notes.add(new Note(number, store.timeMillis(), marks));
            markCount += marks.size();
            marks.forEach(mark -> follow(mark, inherited));
        });
    }

    /** Reads the whole entries in a kernel's sealed rows. */
    static void forEachEntry(Rows rows, BiConsumer<Key, Entry> action) {
        Map<Key, Mark> latest = new HashMap<>();
        forEach(rows, (_, marks) -> marks.forEach(mark -> follow(mark, latest)));
        int[] kernel = {0};
        Space.FENCE_NOTES.forEach(rows, (key, _) -> kernel[0] = (int) key.minor());
        Space.ENTRIES.forEach(rows, (key, in) -> {
            Entry entry = Entry.read(in);
            Mark mark = latest.get(key);
            if (mark != null) {
                mark.giveTo(entry.handle, kernel[0]);
            }
            action.accept(key, entry);
        });
    }

    /** Follows the removal of an entry. */
    void forget(long holder, Entry entry) {
        if (isNeeded(entry)) {
            unsealed.add(new Mark(nextNumber(), holder, entry.handle.name, 0, 0, 0));
            entry.note = 0;
        }
    }

    /** Comes last before a flush. */
    void seal() {
        for (int waiting = 0; !notes.isEmpty() && mustGo(notes.getFirst(), waiting); ) {
            waiting += deleteFirst();
        }
        entries.leaveOut(this::takeFence);
        if (!unsealed.isEmpty()) {
            byte[] row = store.encode(unsealed, (marks, out) -> out.list(marks, Mark::write));
            store.rowsToChange().insert(keyOf(nextNumber()), row);
            notes.add(new Note(nextNumber(), store.timeMillis(), unsealed));
            markCount += unsealed.size();
            unsealed = new ArrayList<>(Math.min(unsealed.size(), MOST_MARKS));
        }
    }

    @Override
    public void loaded(long holder, long name, Entry entry) {
        entry.isFenceApart = !entry.handle.hasPositions() && encodesApart(entry);
        if (entry.isFenceApart) {
            entry.rememberRow(scratch.buffer());
        }
        Mark mark = inherited.isEmpty() ? null : inherited.remove(new Key(holder, name));
        if (mark != null) {
            mark.giveTo(entry.handle, self);
            entry.note = mark.note;
        }
    }

    @Override
    public void writeRow(Entry entry, Encoder out) {
        boolean isApart = entry.isFenceApart && encodesApart(entry);
        if (isApart) {
            entry.rememberRow(scratch.buffer());
        } else {
            entry.forgetRow();
        }
        entry.write(out, !isApart);
    }

    @Override
    public boolean isNeeded(Entry entry) {
        return entry.note >= first;
    }

    /** Notes a changed entry's fence if it can, and returns whether its row may then stay as it is. */
    private boolean takeFence(long holder, long name, Entry entry) {
        boolean mayBeNoted = store.version() >= Versions.V6 && !entry.isFenceOverdue && unsealed.size() < MOST_MARKS;
        entry.isFenceOverdue = false;
        entry.isFenceApart = mayBeNoted && encodesApart(entry);
        Handle handle = entry.handle;
        if (entry.isFenceApart && handle.home == self) {
            handle.prune(links);
        }
        if (entry.isFenceApart && handle.hasPositions()) {
            entry.note = nextNumber();
            unsealed.add(new Mark(
                    entry.note,
                    holder,
                    name,
                    handle.home,
                    Position.sequence(handle.latest()),
                    Position.sequence(handle.aside)));
        } else {
            forget(holder, entry);
        }
        return entry.isFenceApart && entry.hasRow(scratch.buffer());
    }

    /** Whether an entry is a lasting one whose fence a mark can hold. If so, {@link #scratch} has the rest of it. */
    private boolean encodesApart(Entry entry) {
        if (Names.kind(entry.handle.name) != Names.Kind.OBJECT
                || entry.mentions == 0
                || !entry.handle.followsOnlyOwn(self)) {
            return false;
        }
        entry.write(scratch.clear(), false);
        boolean fits = scratch.size() <= Noted.ROW_BYTES;
        scratch.raw(PADDING, 0, PADDING.length);
        return fits;
    }

    private boolean hasPassed(Note note) {
        while (note.passed < note.marks.size() && hasPassed(note.marks.get(note.passed))) {
            note.passed++;
        }
        return note.passed == note.marks.size();
    }

    private boolean hasPassed(Mark mark) {
        return (mark.latest == 0 || links.isKnownPassed(mark.home, position(self, mark.latest)))
                && (mark.aside == 0 || links.isKnownPassed(mark.home, position(self, mark.aside)));
    }

    /** @param waitingMarks how many that may not have passed this seal has deleted already */
    private boolean mustGo(Note note, int waitingMarks) {
        return hasPassed(note)
                || markCount > MOST_MARKS
                || (store.timeMillis() - note.sinceMillis > MOST_MILLIS && waitingMarks < SEAL_MARKS);
    }

    /** Returns how many of its marks may not have passed. */
    private int deleteFirst() {
        Note note = notes.removeFirst();
        for (Mark mark : note.marks.subList(note.passed, note.marks.size())) {
            Entry entry = hasPassed(mark) ? null : entries.peek(mark.holder, mark.name);
            if (entry != null && entry.note == note.number) {
                var _ = entries.edit(mark.holder, mark.name);
                entry.isFenceOverdue = true;
            }
        }
        if (!inherited.isEmpty()) {
            note.marks.forEach(mark -> inherited.remove(mark.key(), mark));
        }
        store.rowsToChange().delete(keyOf(first++));
        markCount -= note.marks.size();
        return note.marks.size() - note.passed;
    }

    private long nextNumber() {
        return first + notes.size();
    }

    private byte[] keyOf(long number) {
        return Key.toBytes(Space.FENCE_NOTES, number, self);
    }

    private static void forEach(Rows rows, BiConsumer<Long, List<Mark>> action) {
        Space.FENCE_NOTES.forEach(
                rows, (key, row) -> action.accept(key.major(), row.list(in -> Mark.read(key.major(), in))));
    }

    private static void follow(Mark mark, Map<Key, Mark> latest) {
        if (mark.isEmpty()) {
            latest.remove(mark.key());
        } else {
            latest.put(mark.key(), mark);
        }
    }

    private static long position(int kernel, long sequence) {
        return sequence == 0 ? Position.NONE : Position.of(kernel, sequence);
    }
}
