package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Versions;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.runtime.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lets a shard list, move and end the vats whose constructors are held up by a pause. Such a vat is like any other in its kernel, with
 * the call to its constructor in its inbox. Its builder tells the shard its root, which the shard gives to nobody: the creator and
 * all lookups wait for the constructor.
 *
 * @param roots by name, until the constructor has run or the vat is ended
 * @param ends for each name that has an end in its queue, the last such
 */
record HeldVats(Table<String, Remote> roots, Table<String, QueuedEnd> ends, Shard shard, Hosts hosts)
        implements Calls.OfHeldVats, Steps.OfHeldVats {
    /** @param cancelled the stamp of the last vat that has been cancelled, until an end is told of that */
    record QueuedEnd(Promise<Void> result, Reach reach, Stamp stamp, Optional<Stamp> cancelled) {}

    /** How often a wait for a constructor looks whether a pause has met it. */
    static final Duration LOOK_EVERY = Duration.ofMillis(750);

    /** Before that, every request about such a vat's name waits for the resume. */
    static boolean areKnown(Topology topology) {
        return topology.clusterVersion() >= Versions.V7;
    }

    @Override
    public Promise<Void> holdVat(String name, Remote root, int kernel) {
        roots.put(name, root);
        shard.vats().put(name, shard.listing(name, Reach.UNLIMITED).in(kernel));
        cancelIfEnded(name);
        return Promise.done();
    }

    boolean has(String name) {
        return roots.containsKey(name);
    }

    /** The root of a name's vat, held or built, or else a promise for it. */
    Remote rootOf(String name) {
        return roots.getOrDefault(name, shard.listing(name, Reach.UNLIMITED).root());
    }

    /** Whether a name has the vat with this root, held or built. */
    boolean isNameOf(String name, Remote root) {
        return shard.vats().containsKey(name) && hosts.nameOf(rootOf(name)) == hosts.nameOf(root);
    }

    /** Follows the builder's answer. If that is a failure and the vat is still held, only the builder's kernel may have been lost. */
    Remote release(String name, Promise<Remote> built) {
        Remote change = shard.changeOf(name);
        if (change != null) {
            return hosts.after(change).registered(name, built);
        }
        Shard.Listing vat = shard.listing(name, Reach.UNLIMITED).builtAs(rootOf(name));
        roots.remove(name);
        if (hosts.topology().isAbandoned(hosts.kernelOf(vat))) {
            shard.free(name);
        } else {
            shard.vats().put(name, vat);
        }
        return built;
    }

    /** The heir of a lost shard has listed the vat as built. */
    @Override
    public Promise<Void> discardVat(String name, Remote root) {
        if (!isNameOf(name, root)) {
            return Promise.done();
        }
        HostSteps later = whenAtRest(name);
        if (later != null) {
            return later.discardVat(name, root);
        }
        return has(name) ? demolish(name) : shard.demolish(name);
    }

    /** The constructor's call then fails, which frees the name and lets its queue go on. */
    @Override
    public void cancelIfEnded(String name) {
        QueuedEnd end = has(name) ? waitingEnd(name) : null;
        if (end == null) {
            return;
        }
        HostSteps later = whenAtRest(name);
        if (later != null) {
            later.cancelIfEnded(name);
            return;
        }
        ends.put(
                name,
                new QueuedEnd(
                        end.result,
                        end.reach,
                        end.stamp,
                        Optional.of(shard.stamped().stampOf(name))));
        var _ = demolish(name);
    }

    /** Notes an end that waits in its name's queue, so that it cancels any vat that is held ahead of it. */
    Promise<Void> noteEnd(String name, Promise<Void> result, Reach reach, Stamp stamp) {
        if (areKnown(hosts.topology())) {
            ends.put(name, new QueuedEnd(result, reach, stamp, cancelledStamp(name)));
            cancelIfEnded(name);
        }
        return result;
    }

    /** Whether the end that has reached the head of a name's queue has cancelled a vat. Only one end is told so. */
    boolean takeCancellation(String name) {
        QueuedEnd end = ends.get(name);
        if (end == null || end.cancelled.isEmpty()) {
            return false;
        }
        ends.put(name, new QueuedEnd(end.result, end.reach, end.stamp, Optional.empty()));
        return true;
    }

    /** Present if a vat has been cancelled, and no end has been told so yet. */
    Optional<Stamp> cancelledStamp(String name) {
        return Optional.ofNullable(ends.get(name)).flatMap(QueuedEnd::cancelled);
    }

    /** Follows the last request in a name's queue. */
    void forgetEnd(String name) {
        if (ends.containsKey(name)) {
            ends.remove(name);
        }
    }

    /** A name's entry, or none, in its turn in the name's queue, or as soon as its vat is held. */
    Promise<List<Directory.Entry>> describe(String name) {
        return entryOf(name).orElseGet(() -> {
            Promise<List<Directory.Entry>> queued = shard.describe(name);
            return areKnown(hosts.topology()) ? describeOrWait(name, queued) : queued;
        });
    }

    @Override
    public Promise<List<Directory.Entry>> describeOrWait(String name, Promise<List<Directory.Entry>> queued) {
        return queued.isSettled()
                ? queued
                : entryOf(name).orElseGet(() -> whenSettledOrHeld(queued).describeOrWait(name, queued));
    }

    /** The same for a vat that is to be made beside it. That must be noted before the queue's next request, so no step comes between. */
    @Override
    public Promise<Integer> locateOrWait(String name, Promise<List<Directory.Entry>> queued) {
        Optional<Promise<List<Directory.Entry>>> entry = queued.isSettled() ? Optional.of(queued) : entryOf(name);
        if (entry.isPresent()) {
            return shard.located(entry.get());
        }
        return areKnown(hosts.topology())
                ? whenSettledOrHeld(queued).locateOrWait(name, queued)
                : hosts.after(queued).located(queued);
    }

    /** The step must look for itself which it is, and may have to wait again. */
    HostSteps whenSettledOrHeld(Promise<?> queued) {
        return areKnown(hosts.topology()) && !queued.isSettled()
                ? hosts.within(LOOK_EVERY, queued)
                : hosts.after(queued);
    }

    /** Whether a name's vat is held, and is not about to be cancelled. */
    boolean staysHeld(String name) {
        return has(name) && waitingEnd(name) == null;
    }

    private Optional<Promise<List<Directory.Entry>>> entryOf(String name) {
        return staysHeld(name) && !isLost(name)
                ? Optional.of(Promise.of(List.of(shard.entry(name, shard.listing(name, Reach.UNLIMITED)))))
                : Optional.empty();
    }

    /** Its name is then about to be freed, by its builder's answer. */
    private boolean isLost(String name) {
        return !hosts.topology().isRepairing()
                && hosts.topology().isAbandoned(hosts.kernelOf(shard.listing(name, Reach.UNLIMITED)));
    }

    private Promise<Void> demolish(String name) {
        Remote root = rootOf(name);
        roots.remove(name);
        return hosts.at(hosts.kernelOf(shard.listing(name, Reach.UNLIMITED))).demolish(root);
    }

    /** Null if the listing has the vat's kernel for certain. */
    private @Nullable HostSteps whenAtRest(String name) {
        if (hosts.topology().isRepairing()) {
            return hosts.after(Relisting.REPAIR_POLL);
        }
        Remote change = shard.changeOf(name);
        return change == null ? null : hosts.after(change);
    }

    /** An end that has not been answered is behind whatever is being built. */
    private @Nullable QueuedEnd waitingEnd(String name) {
        QueuedEnd end = ends.get(name);
        return end != null
                        && !end.result.isSettled()
                        && !shard.stamped().isOvertaken(name, end.stamp)
                        && shard.mayEnd(name, shard.listing(name, Reach.UNLIMITED), end.reach)
                ? end
                : null;
    }
}
