package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.examine.PagedKeys;
import dev.vatline.kernel.examine.PagedMap;
import dev.vatline.kernel.examine.PagedRecords;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.LinkSurvey;
import dev.vatline.kernel.store.Key;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Survey} that finds who waits for ever: for an answer, or at a seam. */
final class PathSurvey {
    /** Where a promise's forwarders lead. */
    private enum End {
        /** A place that is unresolved or has a value. */
        PLACE,
        OBJECT,
        LOST_OBJECT,
        /** A promise whose place is lost, so that what lies beyond it cannot be reached. */
        LOST_PLACE
    }

    private record Hop(long name, int home) {
        static final Hop NONE = new Hop(Names.NONE, 0);

        boolean exists() {
            return !equals(NONE);
        }
    }

    /**
     * One who waits for an answer.
     *
     * @param path none if its holder can send nothing on it
     * @param movedPromise none unless its holder has moved since it watched
     */
    private record Wait(int kernel, Key watcher, Hop path, long holder, long movedPromise) {
        Wait(int kernel, long holder, long ticket, Hop path) {
            this(kernel, new Key(holder, ticket), path, holder, Names.NONE);
        }

        long ticket() {
            return watcher.minor();
        }

        boolean hasEscaped() {
            return movedPromise != Names.NONE;
        }

        Repair failure() {
            return hasEscaped() ? new Repair.Tell(holder, movedPromise, ticket()) : new Repair.Answer(holder, ticket());
        }

        long[] pack() {
            return new long[] {kernel, watcher.major(), watcher.minor(), path.name, path.home, holder, movedPromise};
        }

        static Wait unpack(long[] it) {
            return new Wait((int) it[0], new Key(it[1], it[2]), new Hop(it[3], (int) it[4]), it[5], it[6]);
        }
    }

    private final Set<Integer> abandoned;
    private final PagedKeys places;
    private final PagedMap<Hop> forwarders;
    private final PagedKeys unresolved;
    private final PagedKeys watchers;
    private final PagedRecords<Wait> waits;

    /** The tickets of the old paths of which some frame or seam is left. The next fields say, by ticket, what is left. */
    private final PagedKeys oldPaths;

    private final PagedKeys holders;
    private final PagedKeys movingCalls;
    private final PagedMap<Hop> waitingCalls;
    private final PagedMap<Hop> firstCloses;
    private final PagedKeys closesExpectingSplice;
    private final PagedKeys splices;
    private long forwarderCount;
    private boolean hasLostHostWaiting;

    /** The vats and sessions that watched from an abandoned kernel, for results that they kept. */
    private final Set<Long> callers = new HashSet<>();

    PathSurvey(Set<Integer> abandoned, Longs.Pages pages) {
        this.abandoned = abandoned;
        places = new PagedKeys(pages);
        forwarders = hops(pages);
        unresolved = new PagedKeys(pages);
        watchers = new PagedKeys(pages);
        waits = new PagedRecords<>(pages, Wait::pack, Wait::unpack);
        oldPaths = new PagedKeys(pages);
        holders = new PagedKeys(pages);
        movingCalls = new PagedKeys(pages);
        waitingCalls = hops(pages);
        firstCloses = hops(pages);
        closesExpectingSplice = new PagedKeys(pages);
        splices = new PagedKeys(pages);
    }

    private static PagedMap<Hop> hops(Longs.Pages pages) {
        return new PagedMap<>(pages, hop -> new long[] {hop.name, hop.home}, it -> new Hop(it[0], (int) it[1]));
    }

    void place(int kernel, long promise, Place place) {
        places.add(promise);
        Handle next = place.next();
        if (next != null) {
            forwarders.put(promise, new Hop(next.name, next.home));
            forwarderCount++;
        }
        watcher(place.watchers.first());
        if (!place.isResolved()) {
            unresolved.add(promise);
            if (place.cause == Names.NONE && place.halt == null) {
                waits.add(new Wait(kernel, promise, promise, Hop.NONE));
            }
        }
    }

    void entry(int kernel, long holder, Entry entry) {
        if (entry.isUnresolved() && !entry.isUnwatched()) {
            Handle handle = entry.handle;
            Hop path = handle.weight == 0 ? Hop.NONE : new Hop(handle.name, handle.home);
            Wait wait = new Wait(kernel, entry.ticket == handle.name ? holder : Names.NONE, entry.ticket, path);
            if (entry.origin != Homes.NOWHERE) {
                wait = new Wait(kernel, wait.watcher, path, holder, handle.name);
            }
            waits.add(wait);
        }
    }

    /** Notes that a holder has yet to send its close. */
    void holder(long ticket) {
        holders.add(ticket);
    }

    void copy(int kernel, Copy.OfPromise copy) {
        waits.add(new Wait(kernel, Names.NONE, copy.ticket(), new Hop(copy.name(), copy.home())));
    }

    void watcher(@Nullable Watcher watcher) {
        if (watcher == null) {
            return;
        }
        boolean isLost = abandoned.contains(watcher.kernel());
        // Only its kernel knew whose a bare ticket is.
        if (!isLost || watcher.holder() != Names.NONE) {
            answer(watcher.holder(), watcher.ticket());
        }
        hasLostHostWaiting |= isLost && Names.isSystemVat(watcher.holder());
        if (isLost
                && watcher.holder() != Names.NONE
                && !Names.isPromise(watcher.holder())
                && !watcher.isSole()
                && !watcher.isWitness()) {
            callers.add(watcher.holder());
        }
    }

    /** Whether a survivor still owes an answer to an abandoned kernel's host, as it does for each of its keyed calls. */
    boolean hasLostHostWaiting() {
        return hasLostHostWaiting;
    }

    /** Whether one owes a result that its lost caller had kept. Nothing tells a session from a vat. */
    boolean hasLostCallerWaiting(HomeSurvey vats) {
        return !callers.stream().allMatch(vats::hasMovedToSurvivor);
    }

    void answer(long holder, long ticket) {
        watchers.add(new Key(holder, ticket));
    }

    /** Notes a frame that is on its way to a kernel, or is held in one of its places. That place must have been read. */
    void frame(int kernel, Frame frame, boolean isHeld) {
        switch (frame) {
            case Call call -> {
                if (!isHeld && call.reply().place() != Names.NONE) {
                    places.add(call.reply().place());
                }
                if (call.tag() != null && isHeld && unresolved.contains(call.target())) {
                    waitingCalls.put(oldPath(call.tag().ticket()), new Hop(call.target(), kernel));
                } else if (call.tag() != null) {
                    movingCalls.add(oldPath(call.tag().ticket()));
                }
            }
            case Frame.Watch watch -> watcher(watch.watcher());
            case Frame.Resolved resolved -> answer(resolved.holder(), resolved.ticket());
            case Frame.Close close
            when close.reach() != Frame.Reach.WATCH -> {
                if (firstCloses.find(close.ticket()).isEmpty()) {
                    firstCloses.put(oldPath(close.ticket()), new Hop(close.target(), kernel));
                }
                if (close.reach() != Frame.Reach.SEAM) {
                    closesExpectingSplice.add(close.ticket());
                }
            }
            case Frame.Splice splice -> splices.add(oldPath(splice.ticket()));
            default -> {}
        }
    }

    boolean isUnresolved(long promise) {
        return unresolved.contains(promise);
    }

    /** Whether some of a holder's calls on a promise have yet to reach an object. */
    boolean hasCalls(long ticket) {
        return movingCalls.contains(ticket) || waitingCalls.find(ticket).isPresent();
    }

    boolean willHavePlace(long promise) {
        return places.contains(promise);
    }

    /** Gives each result, with its vat's kernel, that a vat has taken along, that nothing will answer, and that has no place to ask again. */
    void findUnanswered(BiConsumer<Key, Integer> found) {
        waits.stream()
                .filter(wait -> wait.hasEscaped() && !wait.path.exists() && !watchers.contains(wait.watcher))
                .forEach(wait -> found.accept(wait.watcher, wait.kernel));
    }

    /** Gives each repair to {@code found}, and returns whether more will be needed once some frames have moved on. */
    boolean finish(Map<Long, LinkSurvey.SeamState> seams, BiConsumer<Integer, Repair> found) {
        waits.stream().forEach(wait -> review(wait, found));
        seams.keySet().forEach(this::oldPath);
        Map<Long, Map.Entry<Integer, Repair>> closes = new TreeMap<>();
        boolean mustWait = false;
        for (Iterator<Key> paths = oldPaths.stream().iterator(); paths.hasNext(); ) {
            long ticket = paths.next().major();
            mustWait |=
                    close(ticket, seams.get(ticket), (kernel, close) -> closes.put(ticket, Map.entry(kernel, close)));
        }
        closes.values().forEach(close -> found.accept(close.getKey(), close.getValue()));
        return mustWait;
    }

    private void review(Wait wait, BiConsumer<Integer, Repair> found) {
        if (wait.path.exists() && endOf(wait.path) == End.LOST_PLACE) {
            found.accept(wait.kernel, wait.failure());
        } else if (!watchers.contains(wait.watcher)) {
            if (wait.hasEscaped() && wait.path.exists()) {
                found.accept(wait.kernel, new Repair.Rewatch(wait.holder, wait.movedPromise, wait.ticket()));
            } else {
                found.accept(wait.kernel, wait.failure());
            }
        }
    }

    /** A close must come behind the path's last call. Returns whether it is too early to send one that is needed. */
    private boolean close(long ticket, LinkSurvey.@Nullable SeamState seam, BiConsumer<Integer, Repair> found) {
        boolean isSpliced = splices.contains(ticket) || (seam != null && seam.hasSpliced());
        if (seam != null && seam.isClosed()) {
            if (!isSpliced) {
                found.accept(seam.kernel(), new Repair.Close(Names.NONE, ticket, false));
            }
            return false;
        }
        if (holders.contains(ticket)) {
            return false;
        }
        Optional<Hop> close = firstCloses.find(ticket);
        if (close.isPresent()) {
            End end = endOf(close.get());
            return end == End.LOST_PLACE || (end == End.OBJECT && closesExpectingSplice.contains(ticket) && !isSpliced);
        }
        if (movingCalls.contains(ticket)) {
            // A close can also end without loss: at a place that a cycle broke after the calls had passed it.
            return !abandoned.isEmpty();
        }
        Optional<Hop> calls = waitingCalls.find(ticket);
        if (calls.isPresent()) {
            found.accept(calls.get().home, new Repair.Close(calls.get().name, ticket, isSpliced));
        } else if (seam != null) {
            found.accept(seam.kernel(), new Repair.Close(Names.NONE, ticket, isSpliced));
        } else if (splices.contains(ticket)) {
            return true;
        }
        return false;
    }

    private End endOf(Hop start) {
        Hop hop = start;
        for (long steps = 0; steps <= forwarderCount; steps++) {
            if (!Names.isPromise(hop.name)) {
                return abandoned.contains(hop.home) ? End.LOST_OBJECT : End.OBJECT;
            }
            if (!places.contains(hop.name)) {
                return End.LOST_PLACE;
            }
            Optional<Hop> next = forwarders.find(hop.name);
            if (next.isEmpty()) {
                break;
            }
            hop = next.get();
        }
        return End.PLACE;
    }

    private long oldPath(long ticket) {
        oldPaths.add(ticket);
        return ticket;
    }
}
