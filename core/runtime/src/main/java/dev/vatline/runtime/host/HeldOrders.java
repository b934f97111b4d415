package dev.vatline.runtime.host;

import dev.vatline.api.Deferred;
import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.api.spi.CurrentTurn;
import dev.vatline.base.Versions;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.runtime.Topology;
import dev.vatline.values.Outcomes;
import dev.vatline.values.directory.Order;
import dev.vatline.wire.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the orders for vats whose names are paused, at the names' shard. A constructor is a turn, so such a vat cannot be made.
 * Its kernel gives the order back without running it, and so no kernel has half a vat that it could neither move nor end.
 *
 * <p>The name stays taken, and calls to it wait as for any vat that is being built. It is listed, moved and ended as an order.
 *
 * @param ends for each name that has an end in its queue, the last such
 */
record HeldOrders(Table<String, Held> orders, Table<String, QueuedEnd> ends, Shard shard, Hosts hosts)
        implements Calls.OfHeldOrders, Steps.OfHeldOrders {
    /**
     * @param kernel where the vat is to be made
     * @param keeper the kernel that has it among its {@link OrderCopies}
     */
    record Held(Order order, int kernel, int keeper) {}

    record QueuedEnd(Promise<Void> result, Reach reach, boolean hasCancelled) {}

    /** How a paused vat's constructor ends. No code of the program has run. */
    static final Outcome.Failure GIVEN_BACK = Errors.pausedBeforeItWasMade();

    private static final Duration LOOK_EVERY = Duration.ofMillis(750);

    /** Before that, a paused vat waits in its kernel with its constructor. */
    static boolean areKept(Topology topology) {
        return topology.clusterVersion() >= Versions.V7;
    }

    static boolean isGivenBack(Promise<?> construction) {
        return construction
                .failure()
                .filter(failure -> failure.type().equals(GIVEN_BACK.type())
                        && failure.origin().equals(GIVEN_BACK.origin()))
                .isPresent();
    }

    /** The failure of the order's building follows this. */
    @Override
    public Promise<Void> holdOrder(Order order, int kernel) {
        Shard.Listing vat = shard.vats().get(order.name());
        if (vat != null && !shard.isBuilt(vat.root())) {
            orders.put(order.name(), new Held(order, kernel, kernel));
        }
        return Promise.done();
    }

    /** Takes a free name for an order that a lost shard held. */
    void inherit(Order order, int keeper) {
        orders.put(order.name(), new Held(order, keeper, keeper));
        Deferred<Remote> root = CurrentTurn.get().newPromise();
        shard.vats()
                .put(
                        order.name(),
                        new Shard.Listing(
                                root.promise(),
                                order.program(),
                                order.className(),
                                Optional.of(Relocation.Tie.UNKNOWN),
                                Optional.empty()));
        root.resolver().forward(Promise.of(lookLater(order.name())));
    }

    /** Follows the failure of a building, and returns whether its order is to be tried again. */
    boolean keepsAfter(String name, Promise<Remote> built) {
        if (!orders.containsKey(name)) {
            return false;
        } else if (isGivenBack(built)) {
            return true;
        }
        orders.remove(name);
        return false;
    }

    /** A step that awaits no promise would lose the creator's caller, so this one awaits the vat. */
    Remote lookLater(String name) {
        return hosts.within(LOOK_EVERY, shard.listing(name, Reach.UNLIMITED).root())
                .buildOrHold(name);
    }

    @Override
    public Remote buildOrHold(String name) {
        if (hosts.topology().isRepairing()
                || (hosts.topology().isPaused(name) && kernelOf(name).isPresent())) {
            return lookLater(name);
        }
        int keeper = Objects.requireNonNull(orders.get(name)).keeper;
        return hosts.after(hosts.at(keeper).dropOrderCopy(name)).buildOrCancel(name);
    }

    /** The copy is gone by now, so that no heir can revive an order that has been cancelled or carried out. */
    @Override
    public Remote buildOrCancel(String name) {
        Held held = Objects.requireNonNull(orders.get(name));
        orders.remove(name);
        QueuedEnd end = waitingEnd(name, shard.listing(name, Reach.UNLIMITED));
        if (end != null) {
            ends.put(name, new QueuedEnd(end.result, end.reach, true));
            return shard.registered(name, Promise.failed(Outcomes.toFailure(Errors.vatEnded())));
        }
        Promise<Integer> place = placeOf(held);
        if (!place.succeeded()) {
            return shard.registered(name, Promise.failed(place.failure().orElseThrow()));
        }
        Remote built = hosts.at(place.get()).build(held.order);
        return hosts.after(built).registered(name, Promise.of(built));
    }

    /** Notes an end that waits in its name's queue, so that it cancels any order that is held ahead of it. */
    Promise<Void> noteEnd(String name, Promise<Void> result, Reach reach) {
        if (areKept(hosts.topology())) {
            QueuedEnd earlier = ends.get(name);
            ends.put(name, new QueuedEnd(result, reach, earlier != null && earlier.hasCancelled));
        }
        return result;
    }

    /** Whether the end that has reached the head of a name's queue has cancelled an order. Only one end is told so. */
    boolean takeCancellation(String name) {
        QueuedEnd end = ends.get(name);
        if (end == null || !end.hasCancelled) {
            return false;
        }
        ends.put(name, new QueuedEnd(end.result, end.reach, false));
        return true;
    }

    /** Follows the last request in a name's queue. */
    void forgetEnd(String name) {
        if (ends.containsKey(name)) {
            ends.remove(name);
        }
    }

    /** A name's entry, or none, in its turn in the name's queue, or as soon as its order is held. */
    Promise<List<Directory.Entry>> describe(String name) {
        return entryOf(name).orElseGet(() -> {
            Promise<List<Directory.Entry>> queued = shard.describe(name);
            return areKept(hosts.topology()) ? describeOrWait(name, queued) : queued;
        });
    }

    @Override
    public Promise<List<Directory.Entry>> describeOrWait(String name, Promise<List<Directory.Entry>> queued) {
        return queued.isSettled()
                ? queued
                : entryOf(name).orElseGet(() -> hosts.within(LOOK_EVERY, queued).describeOrWait(name, queued));
    }

    /** The same for a vat that is to be made beside it. That must be noted before the queue's next request, so no step comes between. */
    @Override
    public Promise<Integer> locateOrWait(String name, Promise<List<Directory.Entry>> queued) {
        Optional<Promise<List<Directory.Entry>>> entry = queued.isSettled() ? Optional.of(queued) : entryOf(name);
        if (entry.isPresent()) {
            return shard.located(entry.get());
        }
        return areKept(hosts.topology())
                ? hosts.within(LOOK_EVERY, queued).locateOrWait(name, queued)
                : hosts.after(queued).located(queued);
    }

    /** Where a name's vat is to be made, if its order is held and is not about to be cancelled or to fail. */
    Optional<Integer> kernelOf(String name) {
        return Optional.ofNullable(orders.get(name))
                .filter(_ -> waitingEnd(name, shard.listing(name, Reach.UNLIMITED)) == null)
                .map(this::placeOf)
                .filter(Promise::succeeded)
                .map(Promise::get);
    }

    void move(String name, int kernel) {
        Held held = Objects.requireNonNull(orders.get(name));
        orders.put(name, new Held(held.order, kernel, held.keeper));
    }

    private Optional<Promise<List<Directory.Entry>>> entryOf(String name) {
        return kernelOf(name)
                .map(kernel -> Promise.of(List.of(
                        shard.entry(name, shard.listing(name, Reach.UNLIMITED).in(kernel)))));
    }

    /** Its kernel may have retired, or been abandoned, during the pause. It fails if no other kernel is where the order asks. */
    private Promise<Integer> placeOf(Held held) {
        if (!hosts.topology().isAbandoned(held.kernel)) {
            return Promise.of(hosts.topology().destinationOf(held.kernel));
        }
        Order order = held.order;
        Optional<Integer> number = order.beside().isPresent() ? Optional.of(held.kernel) : order.kernel();
        try {
            return Promise.of(hosts.chooseKernel(order.name(), number, order.region()));
        } catch (Refusals.NoSuchPlace refusal) {
            return Promise.failed(hosts.failureOf(refusal));
        }
    }

    /** An end that has not been answered is behind whatever is being built. */
    private @Nullable QueuedEnd waitingEnd(String name, Shard.Listing vat) {
        QueuedEnd end = ends.get(name);
        return end != null && !end.result.isSettled() && shard.mayEnd(name, vat, end.reach) ? end : null;
    }
}
