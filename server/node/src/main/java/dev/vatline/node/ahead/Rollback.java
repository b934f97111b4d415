package dev.vatline.node.ahead;

import dev.vatline.log.Leadership;
import dev.vatline.node.ahead.Fates.KernelTerm;
import dev.vatline.node.peer.AbortedBatches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A new leader's first job. It learns the fates of the batches that earlier leaders left undecided, and takes back those that
 * are dead. Meanwhile it tells others what it knows so far. A batch needs only batches that were sealed before it, so two
 * leaders never wait for each other.
 *
 * <p>If it finds an {@link AheadFlag} up, neighbours may have run batches that its log lacks. It calls those dead, and opens the
 * kernel, only once the keepers have saved that in its {@link AbortedBatches}. Otherwise the kernel could be lost with that
 * knowledge, and a neighbour would keep the first run of a turn that had run again.
 *
 * <p>A kernel that is gone cannot be asked, so its undecided batches count as final. They may already have had effects
 * elsewhere, unless its {@link AbortedBatches} calls them dead or one of their {@link Causes} is, so those are asked for instead.
 * Keepers that may have lost its list do not answer, and this kernel then stays shut.
 * Only the present leader may reason so, since any other replica may still hold a batch that has been undone.
 */
final class Rollback {
    /** A list of aborted batches speaks of at most this many terms that ran ahead. */
    private static final int MOST_ENDS = 1_024;

    private final Leadership log;
    private final long term;
    private final Fates fates;
    private final AheadRows rows;

    /** The kernels that were seen to be gone, and whether this replica has been confirmed as leader since. */
    private final Map<Integer, Boolean> gone = new HashMap<>();

    /** The keepers' answers, each for one term of an abandoned kernel. */
    private final Map<KernelTerm, AbortedBatches> abortedByTerm = new HashMap<>();

    private final IntConsumer keeper;
    private List<UndecidedBatch> undecided;

    /** How many of them are known to be final. */
    private int finals;

    private boolean owesAbortedBatches;
    private boolean isOldFlagUp;

    Rollback(Leadership log, long term, Fates fates) {
        this.log = log;
        this.term = term;
        this.fates = fates;
        rows = new AheadRows(log.rows());
        BatchLog.Inheritance inheritance = BatchLog.inherit(log);
        undecided = inheritance.batches();
        keeper = inheritance.keeper();
        isOldFlagUp = findsFlag();
        owesAbortedBatches = isOldFlagUp;
        fates.askedTerms().forEach(this::recall);
    }

    /** Goes as far as the known fates allow, and returns whether the kernel may be opened. */
    boolean advance() {
        if (!undecided.isEmpty()) {
            decide();
        }
        boolean isDone = undecided.isEmpty() && !owesAbortedBatches;
        // Not sooner, since an undecided batch may have written the same row.
        if (isDone && isOldFlagUp) {
            isOldFlagUp = false;
            rows.lowerFlagsThrough(term - 1);
            log.commit(() -> {});
        }
        return isDone;
    }

    boolean owesAbortedBatches() {
        return owesAbortedBatches;
    }

    /** The keepers have saved this term's list of aborted batches. */
    void witnessed() {
        if (owesAbortedBatches) {
            owesAbortedBatches = false;
            fates.askedTerms().forEach(this::recall);
        }
    }

    private void decide() {
        long oldTerm = undecided.getFirst().term();
        awaited().stream().filter(cause -> cause.kernel() == fates.kernel).forEach(own -> recall(own.term()));
        while (finals < undecided.size() && isFinal(undecided.get(finals))) {
            finals++;
        }
        if (finals == undecided.size() || premisesOf(undecided.get(finals)).anyMatch(this::isDead)) {
            // The kernel can open at once, since its own batches come after this in the log.
            keeper.accept(finals);
            undecided = List.of();
        }
        recall(oldTerm);
        for (BatchId need : awaited()) {
            if (fates.isGone(need.kernel()) && gone.putIfAbsent(need.kernel(), false) == null) {
                log.confirm(() -> gone.put(need.kernel(), true));
            }
        }
    }

    /** The last undecided need on each term of each kernel. */
    List<BatchId> awaited() {
        Map<List<Long>, BatchId> last = new LinkedHashMap<>();
        undecided.stream()
                .skip(finals)
                .flatMap(this::premisesOf)
                .filter(need -> !countsAsFinal(need))
                .forEach(need -> last.put(List.of((long) need.kernel(), need.term()), need));
        return List.copyOf(last.values());
    }

    /** Its last undecided batch. Another of its replicas may have heard a fate that an override has since made the sender forget. */
    Stream<BatchId> ownAwaited() {
        return undecided.reversed().stream()
                .limit(1)
                .map(last -> new BatchId(fates.kernel, last.term(), last.number()));
    }

    /** Reads the fates of an earlier term. A leader has every batch of that term that will ever be stored. */
    void recall(long oldTerm) {
        if (oldTerm < term) {
            long last = Math.max(rows.lastEarly(oldTerm), lastUndecidedEarly(oldTerm));
            boolean isUndecided =
                    finals < undecided.size() && undecided.getFirst().term() == oldTerm;
            long finalThrough =
                    isUndecided ? Math.min(last, undecided.get(finals).number() - 1) : last;
            fates.decide(oldTerm, finalThrough, owesAbortedBatches ? Fates.OPEN : last);
        }
    }

    /** Takes the keepers' word on a term of an abandoned kernel. Those of release 0.5.0 name no term, and mean all. */
    void take(AbortedBatches aborted, Optional<Long> ofTerm) {
        ofTerm.map(List::of)
                .orElseGet(() -> awaited().stream().map(BatchId::term).toList())
                .forEach(each -> abortedByTerm.put(new KernelTerm(aborted.kernel(), each), aborted));
    }

    /** This kernel's own. It need not await the rollback: a batch that dies of a need has that among its {@link Causes}. */
    AbortedBatches aborted() {
        List<AbortedBatches.End> ends = new ArrayList<>(rows.lastEnds(MOST_ENDS));
        long lastTerm = undecided.isEmpty() ? 0 : undecided.getLast().term();
        if (lastUndecidedEarly(lastTerm) > 0) {
            ends.removeIf(end -> end.term() == lastTerm);
            ends.addFirst(new AbortedBatches.End(lastTerm, lastUndecidedEarly(lastTerm)));
        }
        return new AbortedBatches(
                fates.kernel, ends.size() < MOST_ENDS ? 0 : ends.getLast().term(), term, ends);
    }

    private boolean isFinal(UndecidedBatch batch) {
        return batch.number() <= fates.finalThrough(batch.term())
                || premisesOf(batch).allMatch(this::countsAsFinal);
    }

    /** What decides a batch: its needs, and also its causes if nobody is left to speak for a need. */
    private Stream<BatchId> premisesOf(UndecidedBatch batch) {
        boolean hasLostNeed =
                batch.needs().stream().anyMatch(need -> fates.isGone(need.kernel()) && !fates.isFinal(need));
        return hasLostNeed ? Stream.concat(batch.causes().stream(), batch.needs().stream()) : batch.needs().stream();
    }

    private boolean countsAsFinal(BatchId need) {
        return fates.isFinal(need)
                || (gone.getOrDefault(need.kernel(), false)
                        && (abortedBy(need) != null || !fates.isAbandoned(need.kernel()))
                        && !isDead(need));
    }

    private boolean isDead(BatchId need) {
        AbortedBatches aborted = abortedBy(need);
        return fates.isDead(need)
                || (aborted != null && !fates.isFinal(need) && aborted.isDead(need.term(), need.number()));
    }

    private @Nullable AbortedBatches abortedBy(BatchId need) {
        return abortedByTerm.get(new KernelTerm(need.kernel(), need.term()));
    }

    private boolean findsFlag() {
        return rows.isFlagUp() || undecided.stream().anyMatch(UndecidedBatch::isFlagUp);
    }

    /** What the rows would say of a term's last early batch, if they had the undecided ones. */
    private long lastUndecidedEarly(long oldTerm) {
        return undecided.isEmpty() || undecided.getLast().term() != oldTerm
                ? 0
                : undecided.getLast().lastEarly();
    }
}
