package dev.vatline.kernel.vat;

import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Table;
import dev.vatline.wire.Value;
import java.util.Objects;

/**
 * Weighs the failed calls that one vat keeps, which are stored among its steps and have no counter of their own. This is not stored,
 * and may know too few of them until it has searched all the steps. See journal/design/quotas.md.
 */
final class KeptCalls {
    private static final int PAGE_STEPS = 1024;
    private static final long PAGE_BYTES = 16 << 20;

    private final Table<Continuation> steps;
    private final long vat;

    /** The steps with lower ids have been searched. */
    private long nextId;

    private long searchedBytes;

    /** It also has calls that were kept ahead of the search. */
    private long knownBytes;

    KeptCalls(Table<Continuation> steps, long vat) {
        this.steps = steps;
        this.vat = vat;
    }

    /** Whether they are known to weigh more, after another page of the search if that is needed. */
    boolean exceed(long bytes) {
        if (knownBytes <= bytes && nextId != Long.MAX_VALUE) {
            searchPage();
            knownBytes = Math.max(knownBytes, searchedBytes);
        }
        return knownBytes > bytes;
    }

    /** Follows a call that is kept, as 1, or removed, as -1. */
    void follow(long id, Continuation call, int change) {
        long bytes = change * weigh(call);
        searchedBytes += id < nextId ? bytes : 0;
        knownBytes = Math.max(knownBytes + bytes, searchedBytes);
    }

    private void searchPage() {
        long[] ids = steps.minors(vat, nextId, PAGE_STEPS);
        long mostBytes = searchedBytes + PAGE_BYTES;
        for (long id : ids) {
            if (Objects.requireNonNull(steps.skim(new Key(vat, id))).isCall) {
                searchedBytes += weigh(Objects.requireNonNull(steps.peek(vat, id)));
            }
            nextId = id + 1;
            if (searchedBytes >= mostBytes) {
                return;
            }
        }
        if (ids.length < PAGE_STEPS) {
            nextId = Long.MAX_VALUE;
        }
    }

    private static long weigh(Continuation call) {
        return call.chain == null
                ? weigh(call.message)
                : call.chain.toList().stream()
                        .mapToLong(each -> weigh(each.value()))
                        .sum();
    }

    private static long weigh(Value message) {
        return Growth.weigh(message) + (long) Growth.ITEM_BYTES * message.references().length;
    }
}
