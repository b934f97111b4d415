package dev.vatline.kernel.vat;

import dev.vatline.kernel.order.CLists;
import dev.vatline.kernel.store.SavedSizes;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Refuses a turn that would grow its vat past its quota. It goes by {@link SavedSizes}, which counts rows where they are written. */
record QuotaCheck(
        int kernel,
        SavedSizes sizes,
        Vats vats,
        ObjectStore heap,
        Continuations continuations,
        CLists clists,
        Surroundings surroundings) {
    /** Deleting much takes steps, so a full vat may still have this many small ones. */
    private static final int FREE_STEPS = 1000;

    /** Failed calls may pass a quota by half of it, or by this much. */
    private static final long LEAST_RESERVE_BYTES = 4 << 20;

    /**
     * @param endedStep the message of the step that the turn uses up, if it is one
     * @param upgrade the acts that only bring the turn's object up to date, which no turn could do without
     */
    Outcome.@Nullable Failure check(Vat vat, List<Act> acts, @Nullable Value endedStep, Supplier<List<Act>> upgrade) {
        long mostBytes = 0;
        for (int i = 0; i < acts.size(); i++) {
            mostBytes += Growth.mostOf(acts.get(i));
        }
        Outcome.Failure refusal = mostBytes == 0 ? null : refusal(vat, mostBytes);
        if (refusal == null) {
            return null;
        }
        Growth growth = new Growth(heap, continuations, vat, acts);
        growth.stepBytes -= Growth.weigh(endedStep);
        if (isFree(vat, growth)) {
            return null;
        }
        Growth forced = new Growth(heap, continuations, vat, upgrade.get());
        growth.stateBytes -= Math.max(0, forced.stateBytes);
        growth.stepBytes -= Math.max(0, forced.stepBytes);
        return isFree(vat, growth) ? null : refusal;
    }

    /** A call that throws is kept for a retry, so it grows its vat too. It has a reserve, so that a full vat goes on working. */
    Outcome.@Nullable Failure checkFailedCall(Vat vat) {
        long mostKeptBytes = sizes.weightOutsideTables(vat.id, Growth.ITEM_BYTES);
        Outcome.Failure refusal = mostKeptBytes <= LEAST_RESERVE_BYTES ? null : refusal(vat, Growth.ITEM_BYTES);
        if (refusal == null) {
            return null;
        }
        long quotaBytes = surroundings.quotaBytes(vat.name, kernel);
        long reserveBytes = Math.max(LEAST_RESERVE_BYTES, quotaBytes / 2);
        boolean mayBeUsedUp = Math.min(mostKeptBytes, weight(vat) - quotaBytes) > reserveBytes;
        return mayBeUsedUp && continuations.keptCalls(vat).exceed(reserveBytes) ? refusal : null;
    }

    /** Whether the refusal that was just given rests on an estimate. The turn must then wait for the vat's weighing, and run again. */
    boolean isEstimating(Vat vat) {
        return sizes.weighing(vat.id) != null && sizes.of(vat.id).isEstimate();
    }

    /** Follows a turn's effects. */
    void noteLinks(Vat vat, List<Act> acts) {
        for (int i = 0; i < acts.size(); i++) {
            if (acts.get(i) instanceof Act.Resolve resolve && Growth.mostOf(resolve) > 0) {
                noteLink(vat, resolve);
            }
        }
    }

    private void noteLink(Vat vat, Act.Resolve link) {
        long promise = Growth.promiseOf(link);
        UncountedLinks links = vat.links;
        if (links != null) {
            links.reviewNowAndThen();
        }
        if ((links != null && links.leadTo(promise)) || continuations.lastingMentions(vat.id, promise) > 0) {
            links = links == null ? new UncountedLinks(clists, continuations, vat) : links;
            links.add(promise, Growth.mostOf(link), link.outcome().references());
            vat.links = links;
        }
    }

    private boolean isFree(Vat vat, Growth growth) {
        boolean areStepsFree = sizes.continuations(vat.id) < FREE_STEPS && growth.stepBytes <= Growth.SMALL_BYTES;
        // A step that was saved for nothing must not pay for state.
        return growth.stateBytes <= 0 && (areStepsFree || growth.stateBytes + growth.stepBytes <= 0);
    }

    private Outcome.@Nullable Failure refusal(Vat vat, long addedBytes) {
        long savedBytes = weight(vat);
        long mostBytes = savedBytes + addedBytes;
        // An estimate need not show what is added.
        vat.clearedBytes -= addedBytes;
        if (mostBytes <= vat.clearedBytes) {
            return null;
        }
        // A service has its policy's limit, and must be able to hand out calls while it is full.
        if (!SavedSizes.isListed(vat.id) || vat.program.equals(Surroundings.SERVICE)) {
            vat.clearedBytes = Long.MAX_VALUE;
            return null;
        }
        long quotaBytes = surroundings.quotaBytes(vat.name, kernel);
        if (quotaBytes != Long.MAX_VALUE && sizes.startWeighing(vat.id) && heap.weighSome(vat.id)) {
            vats.startErrand(vat, vat.id);
        }
        quotaBytes = Math.max(quotaBytes, Surroundings.LEAST_QUOTA_BYTES);
        if (vat.links != null && weight(vat) + addedBytes > quotaBytes) {
            vat.links.review();
        }
        savedBytes = weight(vat);
        vat.clearedBytes = Math.min(quotaBytes, savedBytes + Surroundings.LEAST_QUOTA_BYTES);
        return savedBytes + addedBytes > quotaBytes ? Errors.overQuota(vat.name, savedBytes, quotaBytes) : null;
    }

    /** All that counts toward a vat's quota. */
    private long weight(Vat vat) {
        return sizes.weight(vat.id, Growth.ITEM_BYTES) + (vat.links == null ? 0 : vat.links.bytes());
    }
}
