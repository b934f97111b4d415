package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.runtime.service.Service;
import dev.vatline.runtime.service.ServiceProgram;
import dev.vatline.values.directory.Order;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One host's part of the directory: the names that hash to it. Requests about one name take effect in the order in which
 * they arrive, so those that find its vat still being built wait in a queue.
 *
 * @param queues for each name that has a queue, the result of its last request
 * @param moves for each name whose vat is moving, the result of that
 * @param ends for each name whose vat is being ended, the result of that
 * @param neighbours for each name whose vat waits to be built beside another, that one's name
 */
record Shard(
        Table<String, Listing> vats,
        Table<String, Remote> queues,
        Table<String, Promise<Directory.Entry>> moves,
        Table<String, Promise<Void>> ends,
        Table<String, String> neighbours,
        Table<String, Remote> heldRoots,
        Table<String, HeldVats.QueuedEnd> queuedEnds,
        Table<String, Stamp> stamps,
        Hosts hosts)
        implements Calls.OfShard, Steps.OfShard {
    /**
     * One name.
     *
     * @param root the vat's first object, or a promise for it while the vat is being built
     * @param tie absent if the first release made it, which kept no record of that
     * @param kernel present once it has moved, or has been held
     */
    record Listing(
            Remote root, String program, String className, Optional<Relocation.Tie> tie, Optional<Integer> kernel) {
        boolean isService() {
            return ServiceProgram.isNamed(program);
        }

        Service service() {
            return Promise.of(root).as(Service.class);
        }

        Listing builtAs(Remote built) {
            return new Listing(built, program, className, tie, kernel);
        }

        Listing in(int newKernel) {
            return new Listing(root, program, className, tie, Optional.of(newKernel));
        }

        Listing withCompanion() {
            boolean isFree = tie.orElse(Relocation.Tie.NONE) == Relocation.Tie.NONE;
            return isFree ? new Listing(root, program, className, Optional.of(Relocation.Tie.COMPANION), kernel) : this;
        }
    }

    static final int NOWHERE = -1;

    HeldVats held() {
        return new HeldVats(heldRoots, queuedEnds, this, hosts);
    }

    StampedChanges stamped() {
        return new StampedChanges(stamps, this);
    }

    @Override
    public Remote find(String name, Reach reach) {
        return inOrder(name, () -> findNow(name, reach), steps -> steps.findNow(name, reach));
    }

    @Override
    public Remote findNow(String name, Reach reach) {
        return findLaneNow(name, "", reach);
    }

    @Override
    public Remote findLane(String name, String lane, Reach reach) {
        return inOrder(name, () -> findLaneNow(name, lane, reach), steps -> steps.findLaneNow(name, lane, reach));
    }

    /** A service's first object would let its holder serve it and change its address, so nobody is given that. */
    @Override
    public Remote findLaneNow(String name, String lane, Reach reach) {
        Listing vat = listing(name, reach);
        return vat.isService() ? vat.service().lane(lane) : vat.root();
    }

    /** For the shard's own use. */
    Remote root(String name, Reach reach) {
        return inOrder(name, () -> rootNow(name, reach), steps -> steps.rootNow(name, reach));
    }

    @Override
    public Remote rootNow(String name, Reach reach) {
        return listing(name, reach).root();
    }

    @Override
    public Remote register(Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside) {
        return inOrder(
                order.name(),
                () -> registerNow(order, mayExist, reach, beside),
                steps -> steps.registerNow(order, mayExist, reach, beside));
    }

    @Override
    public Remote registerAdopted(Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside) {
        requireAdopter(order);
        return register(order, mayExist, reach, beside);
    }

    void requireAdopter(Order order) {
        if (hosts.adopter() == null && !vats.containsKey(order.name())) {
            throw new Refusal("the blueprint names no program: deploy its class, and choose that with fromProgram");
        }
    }

    @Override
    public Remote registerNow(Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside) {
        if (vats.containsKey(order.name())) {
            if (mayExist) {
                return findNow(order.name(), reach);
            }
            throw new Refusals.VatExists(order.name());
        }
        reach.check(order.name(), hosts.programOf(order.program()));
        if (order.beside().equals(Optional.of(order.name()))) {
            throw new Refusals.NoSuchVat(order.name());
        }
        Remote built = order.beside().isPresent()
                ? buildBeside(order, beside)
                : hosts.chosenFor(order).build(order);
        // The creator hears through this step, so that after a failure it finds the name free.
        Remote root = hosts.after(built).registered(order.name(), Promise.of(built));
        Relocation.Tie tie = order.beside().isPresent()
                ? Relocation.Tie.NEIGHBOUR
                : order.kernel().isPresent() ? Relocation.Tie.KERNEL : Relocation.Tie.NONE;
        vats.put(
                order.name(),
                new Listing(root, order.program(), order.className(), Optional.of(tie), Optional.empty()));
        return root;
    }

    @Override
    public Remote registered(String name, Promise<Remote> built) {
        neighbours.remove(name);
        if (held().has(name)) {
            return held().release(name, built);
        } else if (!built.succeeded()) {
            free(name);
            return built;
        }
        vats.put(name, listing(name, Reach.UNLIMITED).builtAs(built.get()));
        return built.get();
    }

    @Override
    public Promise<Void> unregister(String name, Reach reach) {
        return queueEnd(
                name,
                reach,
                Stamp.NONE,
                () -> unregisterBuilt(name, reach),
                steps -> steps.unregisterBuilt(name, reach));
    }

    Promise<Void> queueEnd(
            String name,
            Reach reach,
            Stamp stamp,
            Supplier<Promise<Void>> now,
            Function<HostSteps, Promise<Void>> later) {
        Remote ahead = ahead(name);
        return ahead == null ? queue(name, now.get()) : held().noteEnd(name, enqueue(name, ahead, later), reach, stamp);
    }

    @Override
    public Promise<Void> unregisterBuilt(String name, Reach reach) {
        if (hosts.topology().isRepairing()) {
            // The listing may name a kernel that the vat has left, and relisting could put an ended vat's name back.
            return hosts.after(Relisting.REPAIR_POLL).unregisterBuilt(name, reach);
        }
        if (held().takeCancellation(name) && !vats.containsKey(name)) {
            return Promise.done();
        }
        Remote root = rootNow(name, reach);
        if (!mayEnd(name, listing(name, reach), reach)) {
            throw new Refusals.NotAllowed("only an operator can end the service " + name);
        }
        // Only a step that format 1 saved, which is in no queue, can find this.
        if (!isBuilt(root)) {
            return hosts.after(root).unregisterBuilt(name, reach);
        }
        Remote change = changeOf(name);
        if (change != null) {
            return hosts.after(change).unregisterBuilt(name, reach);
        }
        return demolish(name);
    }

    /** Ends a name's vat, which is built and is in the middle of no change. */
    Promise<Void> demolish(String name) {
        Listing vat = listing(name, Reach.UNLIMITED);
        Promise<Void> demolished = hosts.at(hosts.kernelOf(vat)).demolish(vat.root());
        Promise<Void> result = hosts.after(demolished).unregistered(name, demolished);
        ends.put(name, result);
        return result;
    }

    boolean mayEnd(String name, Listing vat, Reach reach) {
        return reach.covers(name, hosts.programOf(vat.program()))
                && (reach.program().isEmpty() || !vat.isService());
    }

    /** A vat that has not ended keeps its name, or nobody could end it later. */
    @Override
    public Promise<Void> unregistered(String name, Promise<Void> demolished) {
        ends.remove(name);
        if (demolished.succeeded()) {
            free(name);
        }
        return demolished;
    }

    void free(String name) {
        vats.remove(name);
        stamped().forget(name);
    }

    /** The result of the move or the end that a name's vat is in the middle of, if any. It has not settled. */
    @Nullable
    Remote changeOf(String name) {
        return Stream.<@Nullable Promise<?>>of(moves.get(name), ends.get(name))
                .filter(result -> result != null && !result.isSettled())
                .findFirst()
                .orElse(null);
    }

    /** The name's entry, or none. */
    Promise<List<Directory.Entry>> describe(String name) {
        return inOrder(name, () -> describeNow(name), steps -> steps.describeNow(name));
    }

    @Override
    public Promise<List<Directory.Entry>> describeNow(String name) {
        return Promise.of(Stream.ofNullable(vats.get(name))
                .filter(vat -> isBuilt(vat.root()))
                .map(vat -> entry(name, vat))
                .toList());
    }

    @Override
    public Promise<List<Directory.Entry>> listShard(String prefix, String after, int limit, Reach reach) {
        return goOnListing(ShardListing.start(prefix, after, limit, reach));
    }

    @Override
    public Promise<List<Directory.Entry>> goOnListing(ShardListing listing) {
        return listing.finish(this);
    }

    Directory.Entry entry(String name, Listing vat) {
        int kernel = hosts.kernelOf(vat);
        return new Directory.Entry(
                name, hosts.programOf(vat.program()), vat.className(), kernel, hosts.regionOf(kernel));
    }

    @Override
    public Promise<Integer> locate(String name) {
        return held().locateOrWait(name, describe(name));
    }

    /** A vat is about to be made beside this one, which from now on stays where it is, or where it is going. */
    @Override
    public Promise<Integer> located(Promise<List<Directory.Entry>> entry) {
        if (!entry.succeeded() || entry.get().isEmpty()) {
            return Promise.of(NOWHERE);
        }
        String name = entry.get().getFirst().name();
        Remote change = changeOf(name);
        Listing vat = vats.get(name);
        if (change != null) {
            return hosts.after(change).located(entry);
        }
        if (vat == null || (!isBuilt(vat.root()) && !held().staysHeld(name))) {
            return Promise.of(entry.get().getFirst().kernel());
        }
        vats.put(name, vat.withCompanion());
        return Promise.of(hosts.kernelOf(vat));
    }

    /** A request that format 1 saved has not asked for its neighbour's kernel yet. */
    Remote buildBeside(Order order, Optional<Promise<Integer>> asked) {
        String neighbour = order.beside().orElseThrow();
        Promise<Integer> kernel =
                asked.orElseGet(() -> hosts.awaitShardOf(neighbour).locate(neighbour));
        return new Neighbours(this).await(kernel, order);
    }

    Remote buildIn(Promise<Integer> kernel, Order order) {
        neighbours.remove(order.name());
        if (kernel.get() == NOWHERE) {
            throw new Refusals.NoSuchVat(order.beside().orElseThrow());
        }
        return hosts.at(kernel.get()).build(order);
    }

    @Override
    public void leftQueue(String name) {
        Remote last = queues.get(name);
        if (last != null && Promise.of(last).isSettled()) {
            queues.remove(name);
            held().forgetEnd(name);
        }
    }

    /** Whether a name has no vat, and no request in its queue that could give it one. */
    boolean isFree(String name) {
        if (vats.containsKey(name)) {
            return false;
        }
        Remote last = queues.get(name);
        return last == null || Promise.of(last).isSettled();
    }

    boolean isBuilt(Remote root) {
        return !Names.isPromise(hosts.nameOf(root));
    }

    /** What a new request about a name must wait for, if anything. */
    private @Nullable Remote ahead(String name) {
        Remote last = queues.get(name);
        Listing vat = last == null ? vats.get(name) : null;
        return vat == null || isBuilt(vat.root()) ? last : vat.root();
    }

    <R extends Remote> R inOrder(String name, Supplier<R> now, Function<HostSteps, R> later) {
        Remote ahead = ahead(name);
        return ahead == null ? now.get() : enqueue(name, ahead, later);
    }

    private <R extends Remote> R enqueue(String name, Remote ahead, Function<HostSteps, R> later) {
        return queue(name, later.apply(hosts.after(ahead)));
    }

    /** Has later requests about a name wait for this result. */
    <R extends Remote> R queue(String name, R result) {
        queues.put(name, result);
        hosts.after(result).leftQueue(name);
        return result;
    }

    Listing listing(String name, Reach reach) {
        Listing listing = vats.get(name);
        if (listing == null) {
            throw new Refusals.NoSuchVat(name);
        }
        reach.check(name, hosts.programOf(listing.program()));
        return listing;
    }
}
