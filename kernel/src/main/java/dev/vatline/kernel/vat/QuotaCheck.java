package dev.vatline.kernel.vat;

import dev.vatline.kernel.store.SavedSizes;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Refuses a turn that would grow its vat past its quota. Most turns only draw on an allowance, and read no table. */
record QuotaCheck(SavedSizes sizes, Heap heap, Surroundings surroundings) {
    /** What an object, row, reference or step counts beyond its value, since the counters leave keys out. */
    private static final int ITEM_BYTES = 64;

    /** Deleting much takes steps, so a full vat may still have this many small ones. */
    private static final int FREE_STEPS = 1000;

    private static final int FREE_STEP_BYTES = 1024;

    /** @param endedStep the message of the step that the turn uses up, if it is one */
    Outcome.@Nullable Failure check(Vat vat, List<Act> acts, @Nullable Value endedStep) {
        long writtenBytes = 0;
        for (int i = 0; i < acts.size(); i++) {
            writtenBytes += weigh(writtenBy(acts.get(i)));
        }
        if (writtenBytes <= vat.allowanceBytes) {
            vat.allowanceBytes -= writtenBytes;
            return null;
        }
        // A service has its policy's limit, and must be able to hand out calls while it is full.
        if (!SavedSizes.isListed(vat.id) || vat.program.equals(Surroundings.SERVICE)) {
            vat.allowanceBytes = Long.MAX_VALUE;
            return null;
        }
        SavedSizes.Totals saved = sizes.of(vat.id);
        long items = saved.objects() + saved.tableRows() + saved.references() + saved.continuations();
        long savedBytes = saved.bytes() + ITEM_BYTES * items;
        long mostBytes = savedBytes + writtenBytes;
        long quotaBytes = mostBytes <= Surroundings.LEAST_QUOTA_BYTES
                ? Surroundings.LEAST_QUOTA_BYTES
                : surroundings.quotaBytes(vat.name);
        vat.allowanceBytes = Math.clamp(quotaBytes - mostBytes, 0, Surroundings.LEAST_QUOTA_BYTES);
        return mostBytes > quotaBytes && grows(vat, acts, endedStep, saved.continuations())
                ? Errors.overQuota(vat.name, savedBytes, quotaBytes)
                : null;
    }

    private boolean grows(Vat vat, List<Act> acts, @Nullable Value endedStep, long savedSteps) {
        long stateBytes = 0;
        long stepBytes = -weigh(endedStep);
        for (Act act : acts) {
            switch (act) {
                case Act.Save save -> stateBytes += weigh(save.state()) - weigh(heap.state(vat.id, save.object()));
                case Act.Put put -> stateBytes += weigh(put.row()) - weigh(heap.row(put.object(), put.key()));
                case Act.Await _, Act.AwaitCut _ -> stepBytes += weigh(writtenBy(act));
                default -> {}
            }
        }
        boolean areStepsFree = savedSteps < FREE_STEPS && stepBytes <= FREE_STEP_BYTES;
        // A step that was saved for nothing must not pay for state.
        return stateBytes > 0 || (!areStepsFree && stateBytes + stepBytes > 0);
    }

    private static @Nullable Value writtenBy(Act act) {
        return switch (act) {
            case Act.Save save -> save.state();
            case Act.Put put -> put.row();
            case Act.Await step -> step.message();
            case Act.AwaitCut step -> step.message();
            default -> null;
        };
    }

    private static long weigh(@Nullable Value value) {
        return value == null ? 0 : (long) ITEM_BYTES + value.sizeBytes();
    }
}
