package dev.vatline.runtime.host;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.api.spi.CurrentTurn;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.values.directory.Order;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a request from passing the creation of its vat. A name is text and carries no fence, so a request that finds its name free
 * is a <em>miss</em>, and waits at the shard in its name's line. It fails once a {@linkplain CreationSearch search} has found no
 * creation under way. If a creation arrives first, the miss goes behind it, unless the miss is known to have been sent first.
 *
 * <p>A name has a line only while it is free. No creation waits for a line, and neither does a request that finds its vat.
 * Nor does an {@code end}, which could otherwise end a vat that was made after it was sent. See
 * journal/design/names-and-order.md.
 */
record Misses(Table<String, Line> lines, Shard shard, ServiceNames services, CreationSearch search, Hosts hosts)
        implements Calls.OfMisses, Steps.OfMisses {
    /** @param last the result of the line's last miss */
    record Line(Deferred<Optional<Creation>> creation, Remote last) {}

    /** @param result settles when the vat has been built, or has failed to be */
    record Creation(Optional<Asker> creator, Remote result) {}

    enum Kind {
        FIND,
        LOCATE
    }

    record Miss(Kind kind, String name, String lane, Reach reach, Optional<Asker> asker) {
        boolean wasSentBefore(Creation creation) {
            return asker.flatMap(own -> creation.creator.map(own::keepsOrderWith))
                    .orElse(false);
        }
    }

    @Override
    public Remote findFor(String name, String lane, Reach reach, Optional<Asker> asker) {
        return shard.isFree(name)
                ? join(new Miss(Kind.FIND, name, lane, reach, asker))
                : shard.findLane(name, lane, reach);
    }

    @Override
    public Promise<Integer> locateFor(String name, Optional<Asker> asker) {
        return shard.isFree(name)
                ? typed(join(new Miss(Kind.LOCATE, name, "", Reach.UNLIMITED, asker)))
                : shard.locate(name);
    }

    @Override
    public Remote registerFor(
            Order order,
            boolean mayExist,
            Reach reach,
            Optional<Promise<Integer>> beside,
            boolean isAdopted,
            Optional<Asker> creator,
            Stamp stamp) {
        if (isAdopted) {
            shard.requireAdopter(order);
        }
        return endLine(order.name(), creator, shard.stamped().register(order, mayExist, reach, beside, stamp));
    }

    @Override
    public Promise<Void> addServiceFor(Order order, Optional<Asker> creator, Stamp stamp) {
        Remote root = shard.stamped().register(order, false, Reach.UNLIMITED, Optional.empty(), stamp);
        return endLine(order.name(), creator, services.noteOnceBuilt(order.name(), root));
    }

    /** Each miss starts its search at once, and is answered after the one before it. */
    private Remote join(Miss miss) {
        Line line = lines.get(miss.name);
        Deferred<Optional<Creation>> creation = line == null ? CurrentTurn.get().newPromise() : line.creation;
        Promise<Boolean> searched = search.start(miss.name, creation.promise());
        Remote result = line == null
                ? awaitCreation(miss, searched, creation.promise())
                : hosts.after(line.last).awaitCreation(miss, searched, creation.promise());
        lines.put(miss.name, new Line(creation, result));
        hosts.after(result).leftLine(miss.name);
        return result;
    }

    @Override
    public Remote awaitCreation(Miss miss, Promise<Boolean> searched, Promise<Optional<Creation>> creation) {
        return hosts.afterAny(List.of(searched, creation)).answerMiss(miss, searched, creation);
    }

    @Override
    public Remote answerMiss(Miss miss, Promise<Boolean> searched, Promise<Optional<Creation>> creation) {
        Line line = lines.get(miss.name);
        if (line != null && hosts.nameOf(line.creation.promise()) == hosts.nameOf(creation)) {
            return refuse(miss, searched.get());
        } else if (!creation.isSettled()) {
            return hosts.after(creation).answerMiss(miss, searched, creation);
        }
        Creation made = creation.get().orElseThrow();
        if (miss.wasSentBefore(made)) {
            return refuse(miss, true);
        }
        HostSteps later = hosts.after(made.result);
        return switch (miss.kind) {
            case FIND -> later.findLaneNow(miss.name, miss.lane, miss.reach);
            case LOCATE -> shard.held().locateOrWait(miss.name, later.describeNow(miss.name));
        };
    }

    private static Remote refuse(Miss miss, boolean haveAllAnswered) {
        if (miss.kind == Kind.LOCATE) {
            return Promise.of(Shard.NOWHERE);
        }
        throw haveAllAnswered ? new Refusals.NoSuchVat(miss.name) : Refusals.NoSuchVat.unlessUnheard(miss.name);
    }

    /** The name's later requests follow both the creation and the line. */
    private <R extends Remote> R endLine(String name, Optional<Asker> creator, R result) {
        Line line = lines.get(name);
        if (line != null) {
            lines.remove(name);
            line.creation.resolver().resolve(Optional.of(new Creation(creator, result)));
            var _ = shard.queue(name, hosts.after(List.of(line.last, result)).lineEnded());
        }
        return result;
    }

    @Override
    public Promise<Void> lineEnded() {
        return Promise.done();
    }

    @Override
    public void leftLine(String name) {
        Line line = lines.get(name);
        if (line != null && Promise.of(line.last).isSettled()) {
            lines.remove(name);
            line.creation.resolver().resolve(Optional.empty());
        }
    }

    /** A miss's result has the type of its kind's request. */
    @SuppressWarnings("unchecked")
    private static <T> Promise<T> typed(Remote result) {
        return (Promise<T>) Promise.of(result);
    }
}
