package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.link.Abandonments;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.wire.Outcome;
import java.util.List;

/**
 * The answers for vats that an abandoned kernel has not acknowledged, or that were made since. Such a vat may have left in time,
 * and if it only awaited the result, this is the one copy of its outcome. A {@link Survey} has each of them sent on or dropped.
 *
 * <p>The lost kernel may have had the answer after all, and passed it on. So the weights of its references count as lost,
 * unless the survey finds that they are unspent.
 */
final class KeptAnswers {
    private final Store store;
    private final Links links;
    private final Abandonments abandonments;
    private final Transit transit;
    private final Table<Answer> answers;

    KeptAnswers(Store store, Links links, Abandonments abandonments, Transit transit) {
        this.store = store;
        this.links = links;
        this.abandonments = abandonments;
        this.transit = transit;
        answers = store.table(Space.KEPT_ANSWERS, KeptAnswers::write, KeptAnswers::read);
    }

    /** Returns whether it keeps a frame that is being discarded. None is kept once its peer has been given up, since no survey need follow. */
    boolean offer(int peer, Frame frame) {
        return !abandonments.isRepaired(peer)
                && switch (frame) {
                    case Frame.Resolved resolved -> keep(resolved.holder(), resolved.ticket(), resolved.answer());
                    case MoveFrame.Told told ->
                        told.ticket() == told.promise() && keep(told.vat(), told.promise(), told.answer());
                    default -> false;
                };
    }

    void pass(Repair.PassAnswer repair) {
        Answer answer = answers.remove(repair.vat(), repair.result());
        if (answer != null && repair.isAwaited()) {
            store.noteBytes(answer.sizeBytes());
            Envelope envelope = links.post(repair.home(), Fence.NONE, true);
            envelope.fill(new MoveFrame.Told(
                    repair.vat(), repair.result(), repair.result(), transit.move(answer, Carrier.of(envelope))));
        }
    }

    private boolean keep(long holder, long result, Answer answer) {
        boolean isForVat = holder != Names.NONE && !Names.isPromise(holder) && !Names.isSystemVat(holder);
        boolean isKept = isForVat && (answer.copies().isEmpty() || store.version() >= Versions.V6);
        if (isKept) {
            answers.put(holder, result, new Answer(answer.outcome(), answer.copies(), Via.NONE));
        }
        return isKept;
    }

    private static void write(Answer answer, Encoder out) {
        answer.outcome().write(out);
        if (!answer.copies().isEmpty()) {
            out.list(answer.copies(), Copy::write);
        }
    }

    static Answer read(Decoder in) {
        return new Answer(Outcome.read(in), in.remaining() > 0 ? in.list(Copy::read) : List.of(), Via.NONE);
    }
}
