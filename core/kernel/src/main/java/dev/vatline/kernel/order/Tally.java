package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.examine.PagedKeys;
import dev.vatline.kernel.examine.PagedNumbers;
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
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The sums of a recount, and the protocol's share of them. */
public sealed class Tally permits Survey {
    private final PagedNumbers counts;
    private final Map<Long, Long> tickets = new TreeMap<>();
    private final Map<Key, Long> mentions = new LinkedHashMap<>();
    private final PagedNumbers vatOfObject;
    private final List<String> problems = new ArrayList<>();
    private final Set<Integer> abandonedKernels = new HashSet<>();
    private final PagedKeys departed;
    private final Set<Key> keptEntries = new HashSet<>();

    /** A survey needs only the weights, and keeps none of the sums that serve to find problems. */
    private final boolean findsProblems;

    public Tally() {
        this(Longs.Pages.IN_HEAP, true);
    }

    Tally(Longs.Pages pages, boolean findsProblems) {
        this.findsProblems = findsProblems;
        counts = new PagedNumbers(pages);
        vatOfObject = new PagedNumbers(pages);
        departed = new PagedKeys(pages);
    }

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
        FenceNotes.forEachEntry(rows, this::count);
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
            sum(tickets, key.major(), ticket instanceof Ticket.Room ? 0L : -1L);
            switch (ticket) {
                case Ticket.Loose loose -> {
                    hold(loose.copy().name(), 1);
                    sum(sharers, loose.room(), 1L);
                }
                case Ticket.Room room -> sum(rooms, key.major(), room.loose());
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
            counts.add(name, weight);
        }
    }

    /** Counts the mentions in a value, but for those of the object that saves it. */
    public void mention(long holder, long owner, long[] names) {
        for (long name : names) {
            sum(mentions, new Key(holder, name), name == owner ? 0L : 1L);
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
                case Copy.OfPromise promise -> sum(tickets, promise.ticket(), 1L);
                case Copy.Settled _ -> {}
            }
        }
    }

    public List<String> problems() {
        counts.names()
                .filter(name -> excessWeight(name) != 0)
                .sorted()
                .forEach(name -> expect(
                        !Names.isPromise(name) && mayBeLost(name),
                        name,
                        "has handles that weigh " + excessWeight(name) + " more than its count"));
        tickets.forEach(
                (ticket, excess) -> expect(excess == 0, ticket, "has " + excess + " more users than ticket rows"));
        problems.addAll(wrongMentions(_ -> true));
        return problems;
    }

    /** The entries that have miscounted their holder's mentions of them. That needs no other kernel's rows, and no rest. */
    public List<String> wrongMentions(LongPredicate isJudged) {
        return mentions.entrySet().stream()
                .filter(sum -> sum.getValue() != 0 && isJudged.test(sum.getKey().major()))
                .map(sum -> "%s is mentioned %d more times than %s has counted"
                        .formatted(
                                Names.show(sum.getKey().minor()),
                                sum.getValue(),
                                Names.show(sum.getKey().major())))
                .toList();
    }

    /** By how much a name's handles outweigh its count. */
    long excessWeight(long name) {
        return counts.getOrDefault(name, 0);
    }

    LongStream weighedNames() {
        return counts.names();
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
        sum(mentions, key, (entry.kept > 0 ? 1 : 0) - entry.mentions);
        if (entry.outcome != null) {
            mention(key.major(), Names.NONE, entry.outcome.references());
        } else if (entry.isUnresolved()
                && !entry.isUnwatched()
                && entry.ticket != key.minor()
                && !abandonedKernels.contains(entry.origin)) {
            sum(tickets, entry.ticket, 1L);
        }
    }

    void count(Handle handle) {
        hold(handle.name, handle.wholeWeight());
    }

    private <K> void sum(Map<K, Long> sums, K key, long change) {
        if (findsProblems) {
            sums.merge(key, change, Long::sum);
        }
    }

    private boolean mayBeLost(long name) {
        return !vatOfObject.containsKey(name)
                && (abandonedKernels.contains(Names.maker(name))
                        || (!abandonedKernels.isEmpty() && departed.contains(name)));
    }

    private void expect(boolean holds, long name, String otherwise) {
        if (findsProblems && !holds) {
            problems.add(Names.show(name) + " " + otherwise);
        }
    }
}
