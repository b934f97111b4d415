package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sums of a recount, and the protocol's share of them. */
public sealed class Tally permits Survey {
    private final Map<Long, Long> counts = new TreeMap<>();
    private final Map<Long, Long> tickets = new TreeMap<>();
    private final Map<Key, Long> mentions = new LinkedHashMap<>();
    private final Map<Long, Long> vatOfObject = new HashMap<>();
    private final List<String> problems = new ArrayList<>();
    private final Set<Integer> abandonedKernels = new HashSet<>();
    private final Set<Long> departed = new HashSet<>();
    private final Set<Key> keptEntries = new HashSet<>();

    public void expectRest(Rows rows) {
        for (Space busy : List.of(Space.AGENDA, Space.OUTBOXES, Space.PARKED, Space.LINGERING, Space.PACES)) {
            busy.forEach(rows, (key, _) -> problems.add("not at rest: " + busy + " has " + key));
        }
    }

    /** Excuses an entry that the last survey had to keep. */
    public void expectKept(Repair.Unpin entry) {
        keptEntries.add(new Key(entry.holder(), entry.promise()));
    }

    public void read(Rows rows) {
        Space.ABANDONED.forEach(rows, (key, _) -> abandonedKernels.add((int) key.major()));
        Space.DEPARTED_OBJECTS.forEach(rows, (key, _) -> departed.add(key.major()));
        Space.EXPORTS.forEach(rows, (key, in) -> count(key.major(), Export.read(in)));
        Space.PLACES.forEach(rows, (key, in) -> count(key.major(), Place.read(in)));
        Space.ENTRIES.forEach(rows, (key, in) -> count(key, Entry.read(in)));
        Space.HELD.forEach(rows, (_, in) -> {
            if (Frame.read(in) instanceof Call call) {
                waiting(call);
                carry(call.steps());
            }
        });
        Map<Long, Long> rooms = new TreeMap<>();
        Map<Long, Long> sharers = new HashMap<>();
        Space.TICKETS.forEach(rows, (key, in) -> {
            Ticket ticket = Ticket.read(in);
            tickets.merge(key.major(), ticket instanceof Ticket.Room ? 0L : -1L, Long::sum);
            switch (ticket) {
                case Ticket.Loose loose -> {
                    hold(loose.copy().name(), 1);
                    sharers.merge(loose.room(), 1L, Long::sum);
                }
                case Ticket.Room room -> rooms.put(key.major(), room.loose());
                case Ticket.Unwatched(long promise) -> hold(promise, 1);
                case Ticket.Answered(Answer answer) -> carry(answer.copies());
                case Ticket.Owned _ -> {}
            }
        });
        rooms.forEach((room, loose) ->
                expect(loose.equals(sharers.get(room)), room, "has a room that miscounts its tickets"));
    }

    /** The vat of an object whose kernel has been read, or {@code otherwise}. */
    public long vatOf(long object, long otherwise) {
        return vatOfObject.getOrDefault(object, otherwise);
    }

    public void hold(long name, long weight) {
        if (name != Names.NONE && !Names.isHost(name)) {
            counts.merge(name, weight, Long::sum);
        }
    }

    /** Counts the mentions in a value, but for those of the object that saves it. */
    public void mention(long holder, long owner, long[] names) {
        for (long name : names) {
            mentions.merge(new Key(holder, name), name == owner ? 0L : 1L, Long::sum);
        }
    }

    /** Hears of each call that waits anywhere. Its copies are counted apart, since some may have been adopted. */
    public void waiting(Call call) {}

    /** Hears of each call that a vat keeps for a retry. */
    public void keptCall(long vat, long call) {}

    /** Hears of each saved message that a list or a queue names, so that it will be run or dropped. */
    public void named(long continuation) {}

    /** Hears of each vat that is ending, before its entries. */
    public void ending(long vat) {}

    public void told(long vat, Mail.Told told) {
        carry(told.answer().copies());
    }

    public void carry(@Nullable Steps steps) {
        if (steps != null) {
            steps.toList().forEach(parcel -> carry(parcel.copies()));
        }
    }

    public void carry(List<Copy> copies) {
        for (Copy copy : copies) {
            switch (copy) {
                case Copy.OfObject object -> hold(object.name(), object.weight());
                case Copy.OfPromise promise -> tickets.merge(promise.ticket(), 1L, Long::sum);
                case Copy.Settled _ -> {}
            }
        }
    }

    public List<String> problems() {
        counts.forEach((name, excess) -> expect(
                excess == 0 || (!Names.isPromise(name) && mayBeLost(name)),
                name,
                "has handles that weigh " + excess + " more than its count"));
        tickets.forEach(
                (ticket, excess) -> expect(excess == 0, ticket, "has " + excess + " more users than ticket rows"));
        mentions.forEach((key, excess) -> expect(
                excess == 0,
                key.minor(),
                "is mentioned " + excess + " more times than " + Names.show(key.major()) + " has counted"));
        return problems;
    }

    /** By how much each name's handles outweigh its count. */
    Map<Long, Long> excessWeights() {
        return counts;
    }

    void count(long name, Export export) {
        vatOfObject.put(name, export.vat);
        expect(export.count > 0, name, "is held by nobody");
        hold(name, -export.count);
    }

    void count(long promise, Place place) {
        if (place.impliesResolver) {
            count(Place.resolverOf(promise), Export.ofResolver(promise));
        }
        expect(!place.isResolved() || place.count > 0, promise, "has not retired");
        hold(promise, -place.count);
        if (place.forwarder != null) {
            count(place.forwarder);
        }
        if (place.halt != null) {
            count(Handle.of(place.halt.onward()));
        }
        if (place.value != null) {
            mention(promise, Names.NONE, place.value.references());
        }
    }

    public void count(Key key, Entry entry) {
        expect(
                entry.mentions > 0
                        || ((entry.isUnresolved() || keptEntries.contains(key)) && entry.isShared && entry.calls > 0),
                key.minor(),
                "stays in a c-list for no reason");
        count(entry.handle);
        mentions.merge(key, (entry.kept > 0 ? 1 : 0) - entry.mentions, Long::sum);
        if (entry.outcome != null) {
            mention(key.major(), Names.NONE, entry.outcome.references());
        } else if (entry.isUnresolved()
                && !entry.isUnwatched()
                && entry.ticket != key.minor()
                && !abandonedKernels.contains(entry.origin)) {
            tickets.merge(entry.ticket, 1L, Long::sum);
        }
    }

    void count(Handle handle) {
        hold(handle.name, handle.wholeWeight());
    }

    private boolean mayBeLost(long name) {
        return !vatOfObject.containsKey(name)
                && (abandonedKernels.contains(Names.maker(name))
                        || (!abandonedKernels.isEmpty() && departed.contains(name)));
    }

    private void expect(boolean holds, long name, String otherwise) {
        if (!holds) {
            problems.add(Names.show(name) + " " + otherwise);
        }
    }
}
