package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.values.directory.Order;
import java.util.Optional;

/**
 * Keeps an {@code end} from ending a vat whose creation was sent after it, and has reached the shard first. Each has the
 * {@linkplain Stamp stamp} that it was given when it was sent.
 *
 * @param stamps by name: that of its vat's creation, if it had one.
 */
record StampedChanges(Table<String, Stamp> stamps, Shard shard)
        implements Calls.OfStampedChanges, Steps.OfStampedChanges {
    Remote register(Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside, Stamp stamp) {
        return shard.inOrder(
                order.name(),
                () -> registerStamped(order, mayExist, reach, beside, stamp),
                steps -> steps.registerStamped(order, mayExist, reach, beside, stamp));
    }

    @Override
    public Remote registerStamped(
            Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside, Stamp stamp) {
        stampIfFree(order.name(), stamp);
        return shard.registerNow(order, mayExist, reach, beside);
    }

    /** A vat is about to be listed whose stamp was lost with its shard. The news of it has brought a clock that is no lower. */
    void inherit(String name) {
        stampIfFree(name, shard.hosts().scope().delivery().latestStamp());
    }

    private void stampIfFree(String name, Stamp stamp) {
        if (!stamp.isNone() && !shard.vats().containsKey(name)) {
            stamps.put(name, stamp);
        }
    }

    @Override
    public Promise<Void> unregisterFor(String name, Reach reach, Stamp stamp) {
        return shard.queueEnd(
                name,
                reach,
                stamp,
                () -> unregisterStamped(name, reach, stamp),
                steps -> steps.unregisterStamped(name, reach, stamp));
    }

    /** It is at the head of its name's queue, so no other vat can get the name before it is done. */
    @Override
    public Promise<Void> unregisterStamped(String name, Reach reach, Stamp stamp) {
        boolean precedesCancelled =
                stamp.mayPrecede(shard.held().cancelledStamp(name).orElse(Stamp.NONE));
        boolean precedesPresent = isOvertaken(name, stamp);
        if (precedesPresent && !precedesCancelled && shard.held().takeCancellation(name)) {
            return Promise.done();
        }
        if ((precedesCancelled || precedesPresent)
                && (!shard.vats().containsKey(name) || shard.mayEnd(name, shard.listing(name, reach), reach))) {
            throw new Refusals.EndOvertaken(name);
        }
        return shard.unregisterBuilt(name, reach);
    }

    void forget(String name) {
        if (stamps.containsKey(name)) {
            stamps.remove(name);
        }
    }

    /** Whether the name's vat may have been ordered after an end with this stamp was sent. */
    boolean isOvertaken(String name, Stamp stamp) {
        return stamp.mayPrecede(stampOf(name));
    }

    Stamp stampOf(String name) {
        return stamps.getOrDefault(name, Stamp.NONE);
    }
}
