package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.stream.Abandonments;
import dev.vatline.kernel.stream.Fence;
import dev.vatline.kernel.stream.Links;
import dev.vatline.wire.Outcome;
import java.util.List;

/**
 * The answers for vats that an abandoned kernel had not acknowledged. Such a vat may have left in time, and if it only awaited
 * the result, this is the one copy of its outcome. A {@link Survey} has each of them sent on or dropped.
 */
final class KeptAnswers {
    private final Store store;
    private final Links links;
    private final Abandonments abandonments;
    private final Table<Outcome> outcomes;

    KeptAnswers(Store store, Links links, Abandonments abandonments) {
        this.store = store;
        this.links = links;
        this.abandonments = abandonments;
        outcomes = store.table(Space.KEPT_ANSWERS, Outcome::write, Outcome::read);
    }

    /** Takes a frame that is being discarded. None is kept once its peer has been given up, since no survey need follow. */
    void offer(int peer, Frame frame) {
        if (abandonments.isRepaired(peer)) {
            return;
        }
        if (frame instanceof Frame.Resolved resolved) {
            keep(resolved.holder(), resolved.ticket(), resolved.answer());
        } else if (frame instanceof MoveFrame.Told told && told.ticket() == told.promise()) {
            keep(told.vat(), told.promise(), told.answer());
        }
    }

    void pass(Repair.PassAnswer repair) {
        Outcome outcome = outcomes.remove(repair.vat(), repair.result());
        if (outcome != null && repair.isAwaited()) {
            store.noteBytes(outcome.sizeBytes());
            Answer answer = new Answer(outcome, List.of(), Via.NONE);
            links.post(repair.home(), Fence.NONE, true)
                    .fill(new MoveFrame.Told(repair.vat(), repair.result(), repair.result(), answer));
        }
    }

    /** The lost kernel may have had the answer after all, and used the weights of its references. */
    private void keep(long holder, long result, Answer answer) {
        boolean isForVat = holder != Names.NONE && !Names.isPromise(holder) && !Names.isSystemVat(holder);
        if (isForVat && answer.copies().isEmpty()) {
            outcomes.put(holder, result, answer.outcome());
        }
    }
}
