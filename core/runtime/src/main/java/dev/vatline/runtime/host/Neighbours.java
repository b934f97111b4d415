package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.values.directory.Order;
import java.time.Duration;
import java.util.Optional;

/**
 * Has an order wait for its neighbour's kernel, however long that takes, unless it would wait for ever: two callers can each
 * ask for a vat beside the other's. So a long wait follows the neighbours, to see whether they lead back to it.
 */
record Neighbours(Shard shard) implements Calls.OfNeighbours, Steps.OfNeighbours {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(20);

    Remote await(Promise<Integer> kernel, Order order) {
        shard.neighbours().put(order.name(), order.beside().orElseThrow());
        return lookLater(kernel, order, Optional.empty());
    }

    /** @param isInRing the answer to the last search, if there has been one */
    @Override
    public Remote lookForNeighbour(Promise<Integer> kernel, Order order, Optional<Promise<Boolean>> isInRing) {
        if (kernel.isSettled()) {
            return shard.buildIn(kernel, order);
        } else if (isInRing.isPresent() && !isInRing.get().isSettled()) {
            return lookLater(kernel, order, isInRing);
        } else if (isInRing.isPresent()
                && isInRing.get().succeeded()
                && isInRing.get().get()) {
            throw new Refusals.NoSuchVat(order.beside().orElseThrow());
        }
        return lookLater(kernel, order, Optional.of(leadsTo(order.name(), order.name(), order.name(), 0)));
    }

    /**
     * Of a ring's searches, only that of its last name goes round. So a long chain does not search itself once for each link.
     *
     * @param passed a name on the way, taken anew at each power of two. A search that meets it again is in a ring of others.
     */
    @Override
    public Promise<Boolean> leadsTo(String origin, String name, String passed, int hops) {
        String next = shard.neighbours().get(name);
        if (next == null || next.compareTo(origin) >= 0 || next.equals(passed)) {
            return Promise.of(origin.equals(next));
        }
        return shard.hosts().shardOf(next).leadsTo(origin, next, Integer.bitCount(hops) == 1 ? next : passed, hops + 1);
    }

    private Remote lookLater(Promise<Integer> kernel, Order order, Optional<Promise<Boolean>> isInRing) {
        return shard.hosts().within(LOOK_EVERY, kernel).lookForNeighbour(kernel, order, isInRing);
    }
}
