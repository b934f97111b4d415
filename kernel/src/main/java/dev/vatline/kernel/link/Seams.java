package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.store.Agenda;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;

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

        /** Whether it was closed with some of the old path's calls lost. */
        boolean isSevered;

        void write(Encoder out) {
            out.number(calls)
                    .number(awaitedCalls - NO_SPLICE)
                    .flag(isClosed)
                    .flag(expectsSplice)
                    .flag(hasSpliced);
            if (isSevered) {
                out.flag(true);
            }
        }

        static Seam read(Decoder in) {
            Seam seam = new Seam();
            seam.calls = in.number();
            seam.awaitedCalls = in.number() + NO_SPLICE;
            seam.isClosed = in.flag();
            seam.expectsSplice = in.flag();
            seam.hasSpliced = in.flag();
            seam.isSevered = in.remaining() > 0 && in.flag();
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
    public void count(Call.Tag tag) {
        Seam seam = seams.editOrAdd(tag.ticket(), 0, Seam::new);
        seam.calls = tag.calls();
        update(tag.ticket(), seam);
    }

    public void close(Frame.Close close) {
        Seam seam = seams.editOrAdd(close.ticket(), 0, Seam::new);
        seam.isClosed = true;
        seam.expectsSplice = close.reach() != Frame.Reach.SEAM;
        seam.isSevered = close.reach() == Frame.Reach.SEVERED;
        update(close.ticket(), seam);
    }

    /** Whether a splice passes now. If not, the agenda gets a task when it can. */
    boolean admits(Frame.Splice splice, Envelope envelope) {
        Seam seam = seams.editOrAdd(splice.ticket(), 0, Seam::new);
        boolean isOpen = seam.isClosed || seam.calls >= splice.calls();
        if (seam.isSevered && seam.calls < splice.calls()) {
            envelope.strand();
        }
        seam.hasSpliced = isOpen;
        seam.awaitedCalls = isOpen ? NO_SPLICE : splice.calls();
        update(splice.ticket(), seam);
        return isOpen;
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
