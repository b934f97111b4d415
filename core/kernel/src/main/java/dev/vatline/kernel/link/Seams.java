package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Seams: where a holder's old path meets its direct one, at the object's home. A seam counts the calls that come by the
 * old path, and opens for the holder's splice when the last has passed. It goes when the old path has been closed.
 */
public final class Seams {
    private static final long NO_SPLICE = -1;
    private static final int STEP_SEAMS = 512;

    static final class Seam {
        long calls;
        long awaitedCalls = NO_SPLICE;
        boolean isClosed;
        boolean expectsSplice;
        boolean hasSpliced;

        /** Its old path's target, if that is known. */
        long object = Names.NONE;

        /** Whether it was closed with some of the old path's calls lost. */
        boolean isSevered;

        void write(Encoder out) {
            write(out, awaitedCalls);
        }

        private void write(Encoder out, long awaited) {
            out.number(calls)
                    .number(awaited - NO_SPLICE)
                    .flag(isClosed)
                    .flag(expectsSplice)
                    .flag(hasSpliced)
                    .name(object);
            out.flag(isSevered);
        }

        static Seam read(Decoder in) {
            Seam seam = new Seam();
            seam.calls = in.number();
            seam.awaitedCalls = in.number() + NO_SPLICE;
            seam.isClosed = in.flag();
            seam.expectsSplice = in.flag();
            seam.hasSpliced = in.flag();
            seam.object = in.name();
            seam.isSevered = in.flag();
            return seam;
        }
    }

    /** Hears of each seam that is made, changed or removed by a frame. */
    public interface Listener {
        void changed(long ticket, long object);
    }

    /** A search for the seams at some objects, a page at a time. */
    public final class Search {
        private final LongPredicate objects;
        private long fromTicket;
        private boolean isOver;

        public Search(LongPredicate objects) {
            this.objects = objects;
        }

        public boolean isOver() {
            return isOver;
        }

        /** The tickets in the next page. That is longer by what its batch has added, so the search ends. */
        public long[] next() {
            int limit = STEP_SEAMS + seams.changedKeys().size();
            List<Key> page = isOver ? List.of() : seams.keys(new Key(fromTicket, 0), Key.END, limit);
            isOver = page.size() < limit;
            fromTicket = isOver ? fromTicket : page.getLast().major() + 1;
            return among(page, objects);
        }
    }

    public Listener listener = (ticket, object) -> {};

    private final RunQueue agenda;
    private final Table<Seam> seams;

    public Seams(Store store, RunQueue agenda) {
        this.agenda = agenda;
        seams = store.table(Space.SEAMS, Seam::write, Seam::read);
    }

    /** Counts a call that has come by an old path. */
    public void count(long object, Call.Tag tag) {
        Seam seam = edit(tag.ticket(), object);
        seam.calls = tag.calls();
        update(tag.ticket(), seam);
    }

    public void close(Frame.Close close) {
        Seam seam = edit(close.ticket(), close.target());
        seam.isClosed = true;
        seam.expectsSplice = close.reach() != Frame.Reach.SEAM;
        seam.isSevered = close.reach() == Frame.Reach.SEVERED;
        update(close.ticket(), seam);
    }

    /** Each lasts only until its close has come, so there are few unless some kernel is silent or far behind. */
    public long size() {
        return seams.size();
    }

    /** The tickets of the seams at some objects. It reads all the seams. */
    private long[] at(LongPredicate objects) {
        return among(seams.allKeys(), objects);
    }

    private long[] among(List<Key> keys, LongPredicate objects) {
        return keys.stream()
                .mapToLong(Key::major)
                .filter(ticket -> objects.test(Objects.requireNonNull(seams.peek(ticket, 0)).object))
                .toArray();
    }

    public boolean hasAnyWithoutObject() {
        return at(object -> object == Names.NONE).length > 0;
    }

    /** A seam's row for its object's next kernel, or null if it has gone. No splice waits there yet. */
    public byte @Nullable [] copy(long ticket) {
        Seam seam = seams.peek(ticket, 0);
        if (seam == null) {
            return null;
        }
        Encoder out = new Encoder(32);
        seam.write(out, NO_SPLICE);
        return out.finish();
    }

    /** Removes a seam whose object is not here. A splice that waits for it goes after the object. */
    public void remove(long ticket) {
        if (Objects.requireNonNull(seams.remove(ticket, 0)).awaitedCalls != NO_SPLICE) {
            agenda.add(RunQueue.Kind.SEAM, ticket);
        }
    }

    /** Whether a splice passes now. If not, the agenda gets a task when it can. */
    boolean admits(Frame.Splice splice, Envelope envelope) {
        Seam seam = edit(splice.ticket(), splice.target());
        boolean isOpen = seam.isClosed || seam.calls >= splice.calls();
        if (seam.isSevered && seam.calls < splice.calls()) {
            envelope.strand();
        }
        seam.hasSpliced = isOpen;
        seam.awaitedCalls = isOpen ? NO_SPLICE : splice.calls();
        update(splice.ticket(), seam);
        return isOpen;
    }

    private Seam edit(long ticket, long object) {
        Seam seam = seams.editOrAdd(ticket, 0, Seam::new);
        seam.object = object == Names.NONE ? seam.object : object;
        listener.changed(ticket, seam.object);
        return seam;
    }

    private void update(long ticket, Seam seam) {
        if (seam.awaitedCalls != NO_SPLICE && (seam.isClosed || seam.calls >= seam.awaitedCalls)) {
            seam.awaitedCalls = NO_SPLICE;
            agenda.add(RunQueue.Kind.SEAM, ticket);
        }
        if (seam.isClosed && seam.hasSpliced == seam.expectsSplice) {
            seams.remove(ticket, 0);
        }
    }
}
