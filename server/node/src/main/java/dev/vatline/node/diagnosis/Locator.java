package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Space;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds rows across the cluster: who holds a name, and where the frame or the watcher for it has come to rest. */
final class Locator {
    /** Those that are usually short come first.  */
    static final List<Range> FRAMES = Stream.of(
                    Space.PARKED,
                    Space.OPEN_CALLS,
                    Space.STALLED_CALLS,
                    Space.PACED_CALLS,
                    Space.INBOXES,
                    Space.OUTBOXES,
                    Space.HELD)
            .map(Range::all)
            .toList();

    private static final List<Range> WATCHERS = List.of(Range.all(Space.WATCHERS), Range.all(Space.PLACES));
    private static final int KEPT_HOLDERS = 1000;

    /** A name's place, if it has one, and its c-list entries, of which those that have not been told come first. */
    record Holders(@Nullable Found<Fact.Home> place, List<Found<Fact.Holding>> entries, long count) {
        @Nullable
        Found<Fact.Holding> untold() {
            return entries.isEmpty() || !entries.getFirst().fact().isUnresolved() ? null : entries.getFirst();
        }
    }

    private final Probe probe;
    private final Map<Long, String> vatNames = new HashMap<>();

    Locator(Probe probe) {
        this.probe = probe;
    }

    Holders holders(long name) {
        List<Found<Fact.Home>> places = new ArrayList<>();
        Deque<Found<Fact.Holding>> entries = new ArrayDeque<>();
        long[] count = {0};
        List<Range> rows = List.of(Range.row(Space.PLACES, name, 0), Range.all(Space.ENTRIES));
        probe.forEach(probe.everywhere(Query.of(Query.Sieve.HOLDERS, name, rows)), Fact.class, (kernel, fact) -> {
            if (fact instanceof Fact.Home home) {
                places.add(new Found<>(kernel, home));
            } else if (fact instanceof Fact.Holding entry) {
                if (entry.isUnresolved()) {
                    entries.addFirst(new Found<>(kernel, entry));
                } else {
                    entries.addLast(new Found<>(kernel, entry));
                }
                if (++count[0] > KEPT_HOLDERS) {
                    entries.removeLast();
                }
            }
        });
        return new Holders(places.isEmpty() ? null : places.getFirst(), List.copyOf(entries), count[0]);
    }

    Fact.@Nullable Home place(int kernel, long promise) {
        return probe.row(kernel, Space.PLACES, promise, 0, Fact.Home.class);
    }

    /** The call whose result a place is. It is in the same kernel, in one of the queues of its target. */
    Fact.@Nullable Resting callOf(int kernel, Fact.Home place) {
        long target = place.cause();
        List<Range> queues = List.of(Range.under(Space.HELD, target));
        if (!Names.isPromise(target)) {
            long vat = vatOf(target);
            queues = List.of(
                    Range.under(Space.OPEN_CALLS, vat),
                    Range.under(Space.STALLED_CALLS, target),
                    Range.under(Space.PACED_CALLS, target),
                    Range.under(Space.INBOXES, vat));
        }
        Found<Fact.Resting> call =
                search(List.of(kernel), place.name(), queues, Fact.Resting.class, frame -> frame.decides(place.name()));
        return call == null ? null : call.fact();
    }

    /** What a promise or a ticket will be answered by: a frame at rest, or the place in which its watcher waits. */
    @Nullable
    Found<Fact> decider(long name) {
        List<Range> everywhere =
                Stream.concat(FRAMES.stream(), WATCHERS.stream()).toList();
        Found<Fact> found = search(probe.kernels(), name, everywhere, Fact.class, fact -> switch (fact) {
            case Fact.Resting frame -> frame.decides(name);
            case Fact.Home place -> place.name() != name;
            default -> true;
        });
        return found instanceof Found<Fact>(int kernel, Fact.Subscription watcher)
                ? search(List.of(kernel), watcher.roster(), List.of(Range.all(Space.PLACES)), Fact.class, _ -> true)
                : found;
    }

    /** A frame at rest that concerns a name. Those that are not {@code evenQueued} are on links and at gates. */
    @Nullable
    Found<Fact.Resting> frame(long name, Predicate<Fact.Resting> isWanted, boolean evenQueued) {
        List<Range> ranges = evenQueued ? FRAMES : List.of(Range.all(Space.PARKED), Range.all(Space.OUTBOXES));
        return search(probe.kernels(), name, ranges, Fact.Resting.class, isWanted);
    }

    /** The frame that has a position on a link into a kernel, if it is parked there or has not left its sender. */
    @Nullable
    Found<Fact.Resting> at(int receiver, long position) {
        Fact.Resting parked = probe.row(receiver, Space.PARKED, position, 0, Fact.Resting.class);
        if (parked != null) {
            return new Found<>(receiver, parked);
        }
        long sequence = Position.sequence(position);
        Query outbox = Query.of(Range.under(Space.OUTBOXES, receiver)).atMost(1024);
        Found<Fact.Resting> next = probe.find(
                Map.of(Position.sender(position), outbox), Fact.Resting.class, (_, frame) -> frame.index() >= sequence);
        return next != null && next.fact().index() == sequence ? next : null;
    }

    long vatOf(long object) {
        int maker = Names.maker(object);
        Query rows = Query.of(Range.row(Space.EXPORTS, object, 0), Range.row(Space.DEPARTED_OBJECTS, object, 0))
                .atMost(1);
        Found<Fact.Exported> export = probe.find(
                probe.isAbandoned(maker) ? probe.everywhere(rows) : Map.of(maker, rows),
                Fact.Exported.class,
                (_, _) -> true);
        return export == null ? Names.systemVat(maker) : export.fact().vat();
    }

    Fact.@Nullable Hosted vat(long id) {
        return probe.vat(id);
    }

    /** A holder in words: a vat, a client, or a promise whose value has references in it. */
    String who(long holder) {
        return vatNames.computeIfAbsent(holder, _ -> {
            if (Names.isPromise(holder)) {
                return "the value of " + Names.show(holder);
            }
            Fact.Hosted vat = vat(holder);
            return vat == null ? "vat " + Names.show(holder) : Words.of(vat);
        });
    }

    private <T extends Fact> @Nullable Found<T> search(
            List<Integer> kernels, long name, List<Range> ranges, Class<T> type, Predicate<T> isWanted) {
        Query query = Query.of(Query.Sieve.CONCERNING, name, ranges).atMost(256);
        return probe.find(
                Probe.inEach(kernels, _ -> query), type, (at, fact) -> isWanted.test(fact) && !hasArrived(at, fact));
    }

    /** An outbox keeps a frame until it is acknowledged, which can be long after it has arrived. */
    boolean hasArrived(int sender, Fact fact) {
        if (!(fact instanceof Fact.Resting frame) || frame.space() != Space.OUTBOXES) {
            return false;
        }
        Fact.Incoming link = probe.row((int) frame.owner(), Space.ARRIVALS, sender, 0, Fact.Incoming.class);
        return link != null && link.received() >= frame.index();
    }
}
