package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.CLists;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A call whose path was pruned may have come through any promise that leads to its object, or that a loss has broken. This looks
 * for one among those that a vat's stalled steps awaited, a page in each step. Nothing is stored, so a new leader starts again.
 */
final class PrunedCalls {
    private static final int STEP_PROMISES = 256;
    private static final int REMEMBERED_OBJECTS = 64;
    private static final long END = Long.MAX_VALUE;

    /** How far one vat's promises are known not to matter. */
    private static final class Progress {
        /** No promise before this one leads to any object. */
        long forAll;

        final SequencedMap<Long, Long> byObject = new LinkedHashMap<>();
    }

    private final Table<Long> awaited;
    private final CLists clists;
    private final Map<Long, Progress> byVat = new HashMap<>();

    PrunedCalls(Table<Long> awaited, CLists clists) {
        this.awaited = awaited;
        this.clists = clists;
        clists.whenSettled = this::review;
    }

    /** Searches a page, and returns whether {@link #found} now has the answer. */
    boolean search(long vat, long object) {
        Progress progress = byVat.computeIfAbsent(vat, _ -> new Progress());
        long from = progress.byObject.getOrDefault(object, progress.forAll);
        long[] page = from == END ? new long[0] : awaited.minors(vat, from, STEP_PROMISES + 1);
        long next = page.length == 0 ? END : page[0];
        boolean isForAll = from == progress.forAll;
        boolean isFound = false;
        for (int i = 0; i < Math.min(page.length, STEP_PROMISES) && !isFound; i++) {
            Outcome outcome = outcome(vat, page[i]);
            isFound = mayLead(outcome, object);
            if (!isFound) {
                next = i + 1 < page.length ? page[i + 1] : END;
                isForAll &= !(outcome instanceof Outcome.Reference);
                progress.forAll = isForAll ? next : progress.forAll;
            }
        }
        progress.byObject.putLast(object, next);
        if (progress.byObject.size() > REMEMBERED_OBJECTS) {
            progress.byObject.pollFirstEntry();
        }
        return isFound || next == END;
    }

    /** Ends the search, and returns its promise or {@link Names#NONE}. */
    long found(long vat, long object) {
        boolean isOver;
        do {
            isOver = search(vat, object);
        } while (!isOver);
        long promise = byVat.getOrDefault(vat, new Progress()).byObject.getOrDefault(object, END);
        return promise == END ? Names.NONE : promise;
    }

    /** Takes searches back to a promise that has just settled, or that a step has just stalled with. */
    void review(long vat, long promise) {
        Progress progress = byVat.isEmpty() ? null : byVat.get(vat);
        if (progress == null || awaited.peek(vat, promise) == null) {
            return;
        }
        Outcome outcome = outcome(vat, promise);
        if (outcome instanceof Outcome.Reference || isLoss(outcome)) {
            progress.forAll = Math.min(progress.forAll, promise);
            progress.byObject.replaceAll((object, next) -> mayLead(outcome, object) ? Math.min(next, promise) : next);
        }
    }

    /** For a vat that leaves or ends. */
    void forget(long vat) {
        byVat.remove(vat);
    }

    private @Nullable Outcome outcome(long vat, long name) {
        return Names.isPromise(name) ? clists.outcome(vat, name) : null;
    }

    private static boolean mayLead(@Nullable Outcome outcome, long object) {
        return (outcome instanceof Outcome.Reference(long name) && name == object) || isLoss(outcome);
    }

    private static boolean isLoss(@Nullable Outcome outcome) {
        return outcome instanceof Outcome.Failure failure && Errors.isLoss(failure);
    }
}
