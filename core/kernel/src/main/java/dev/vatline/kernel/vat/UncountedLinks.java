package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.CLists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The links that a vat has added to streams that it keeps, and that its counters have yet to see. Each comes back as an answer,
 * behind all the mail that was waiting, and is counted when that batch is sealed. This is not stored.
 */
final class UncountedLinks {
    private static final int MOST_RUNS = 512;
    private static final int MOST_TAILS = 8;

    /** A run is at most about this part of the whole, since one that has come back in part counts twice. */
    private static final int PARTS = 32;

    /** Links that follow each other. */
    private static final class Run {
        final long first;
        long last;
        long[] tails = {};
        long bytes;

        /** The run that leads to it, for as long as that is here. */
        @Nullable
        Run before;

        boolean isGone;

        Run(long first, @Nullable Run before) {
            this.first = first;
            this.before = before;
        }
    }

    private final CLists clists;
    private final Continuations continuations;
    private final Vat vat;
    private final List<Run> runs = new ArrayList<>();

    /** By each promise that its last link mentions. */
    private final Map<Long, Run> byTail = new HashMap<>();

    private long bytes;
    private int addedSinceReview;

    UncountedLinks(CLists clists, Continuations continuations, Vat vat) {
        this.clists = clists;
        this.continuations = continuations;
        this.vat = vat;
    }

    /** Too many, unless it follows a {@link #review}. */
    long bytes() {
        return bytes;
    }

    boolean leadTo(long promise) {
        return byTail.containsKey(promise);
    }

    void add(long promise, long linkBytes, long[] references) {
        Run run = byTail.remove(promise);
        if (run == null || run.bytes > bytes / PARTS) {
            if (runs.size() == MOST_RUNS) {
                return;
            }
            run = new Run(promise, run);
            runs.add(run);
        }
        forgetTails(run);
        run.last = promise;
        run.tails = Arrays.stream(references)
                .filter(Names::isPromise)
                .limit(MOST_TAILS)
                .toArray();
        for (long tail : run.tails) {
            byTail.put(tail, run);
        }
        run.bytes += linkBytes;
        bytes += linkBytes;
    }

    /** Reviews so seldom that each call pays for about one run. */
    void reviewNowAndThen() {
        if (++addedSinceReview > runs.size()) {
            review();
        }
    }

    /** Forgets the runs that have been counted, or that the vat has let go. */
    void review() {
        addedSinceReview = 0;
        for (Run run : runs) {
            run.before = run.before == null || run.before.isGone ? null : run.before;
            boolean isLetGo = run.before == null
                    && clists.outcome(vat.id, run.first) == null
                    && continuations.lastingMentions(vat.id, run.first) <= 0;
            // Someone else may have decided its first promise before the vat did.
            boolean isVoid = vat.answers == 0
                    && clists.outcome(vat.id, run.first) != null
                    && clists.peek(vat.id, run.last) == null;
            if (isLetGo || isVoid || clists.isSealedAsSettled(vat.id, run.last)) {
                run.isGone = true;
                forgetTails(run);
                bytes -= run.bytes;
            }
        }
        runs.removeIf(run -> run.isGone);
    }

    private void forgetTails(Run run) {
        for (long tail : run.tails) {
            byTail.remove(tail, run);
        }
    }
}
