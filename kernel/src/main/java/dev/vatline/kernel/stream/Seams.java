package dev.vatline.kernel.stream;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.store.Agenda;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Seams: where a holder's old path meets its direct one, at the object's home. A seam counts the calls that come by the
 * old path, and opens for the holder's splice when the last has passed. It goes when the old path has been closed.
 */
public final class Seams {
    private static final long NO_SPLICE = -1;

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
            out.number(calls)
                    .number(awaitedCalls - NO_SPLICE)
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

    private final Agenda agenda;
    private final Table<Seam> seams;

    public Seams(Store store, Agenda agenda) {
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
    public long[] at(LongPredicate objects) {
        return seams.allKeys().stream()
                .mapToLong(Key::major)
                .filter(ticket -> objects.test(Objects.requireNonNull(seams.peek(ticket, 0)).object))
                .toArray();
    }

    public boolean hasAnyWithoutObject() {
        return at(object -> object == Names.NONE).length > 0;
    }

    /** Removes a seam whose object is leaving, and returns its row. A splice that waits for it goes after the object. */
    public byte @Nullable [] handOver(long ticket) {
        Seam seam = Objects.requireNonNull(seams.edit(ticket, 0));
        if (seam.awaitedCalls != NO_SPLICE) {
            seam.awaitedCalls = NO_SPLICE;
            agenda.add(Agenda.Kind.SEAM, ticket);
        }
        byte[] row = seams.encoded(new Key(ticket, 0));
        seams.remove(ticket, 0);
        return row;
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
        return seam;
    }

    private void update(long ticket, Seam seam) {
        if (seam.awaitedCalls != NO_SPLICE && (seam.isClosed || seam.calls >= seam.awaitedCalls)) {
            seam.awaitedCalls = NO_SPLICE;
            agenda.add(Agenda.Kind.SEAM, ticket);
        }
        if (seam.isClosed && seam.hasSpliced == seam.expectsSplice) {
            seams.remove(ticket, 0);
        }
    }
}
