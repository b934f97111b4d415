package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.stream.LinkSurvey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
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

    private record Hop(long name, int home) {}

    /** @param path null if its holder can send nothing on it */
    private record Wait(int kernel, Key watcher, @Nullable Hop path, Repair repair) {
        Wait(int kernel, long holder, long ticket, @Nullable Hop path) {
            this(kernel, new Key(holder, ticket), path, new Repair.Answer(holder, ticket));
        }
    }

    /** What is left of one holder's old path. */
    private static final class OldPath {
        final List<Hop> closes = new ArrayList<>();
        boolean closeExpectsSplice;
        boolean hasHolder;
        boolean hasMovingCalls;

        @Nullable
        Hop waitingCalls;

        @Nullable
        Hop splice;
    }

    private static final Key NO_WATCHER = new Key(Long.MAX_VALUE, 0);

    private final Set<Integer> abandoned;
    private final Map<Long, Optional<Hop>> places = new HashMap<>();
    private final Set<Long> unresolved = new HashSet<>();
    private final Set<Key> watchers = new HashSet<>();
    private final List<Wait> waits = new ArrayList<>();
    private final Map<Long, OldPath> oldPaths = new TreeMap<>();
    private boolean hasLostHostWaiting;
    private boolean hasLostCallerWaiting;

    PathSurvey(Set<Integer> abandoned) {
        this.abandoned = abandoned;
    }

    void place(int kernel, long promise, Place place) {
        places.put(promise, Optional.ofNullable(place.next()).map(next -> new Hop(next.name, next.home)));
        watcher(place.watchers.first());
        if (!place.isResolved()) {
            unresolved.add(promise);
            if (place.cause == Names.NONE && place.halt == null) {
                waits.add(new Wait(kernel, promise, promise, null));
            }
        }
    }

    void entry(int kernel, long holder, Entry entry) {
        if (entry.isUnresolved() && !entry.isUnwatched()) {
            Handle handle = entry.handle;
            Hop path = handle.weight == 0 ? null : new Hop(handle.name, handle.home);
            Wait wait = new Wait(kernel, entry.ticket == handle.name ? holder : Names.NONE, entry.ticket, path);
            if (entry.origin != Homes.NOWHERE) {
                // Its answer goes to the kernel where it watched, and from there by way of its vat's birth kernel.
                boolean isCutOff = entry.origin != kernel
                        && (abandoned.contains(entry.origin) || abandoned.contains(Names.maker(holder)));
                wait = new Wait(
                        kernel,
                        isCutOff ? NO_WATCHER : wait.watcher,
                        path,
                        new Repair.Tell(holder, handle.name, entry.ticket));
            }
            waits.add(wait);
        }
    }

    /** Notes that a holder has yet to send its close. */
    void holder(long ticket) {
        oldPath(ticket).hasHolder = true;
    }

    void copy(int kernel, Copy.OfPromise copy) {
        waits.add(new Wait(kernel, Names.NONE, copy.ticket(), new Hop(copy.name(), copy.home())));
    }

    void watcher(@Nullable Watcher watcher) {
        if (watcher != null) {
            answer(watcher.holder(), watcher.ticket());
            if (abandoned.contains(watcher.kernel())) {
                hasLostHostWaiting |= Names.isSystemVat(watcher.holder());
                hasLostCallerWaiting |=
                        watcher.holder() != Names.NONE && !Names.isPromise(watcher.holder()) && !watcher.isSole();
            }
        }
    }

    /** Whether a survivor still owes an answer to an abandoned kernel's host, as it does for each of its keyed calls. */
    boolean hasLostHostWaiting() {
        return hasLostHostWaiting;
    }

    /** Whether one owes a result that its lost caller had kept. Nothing tells a session from a vat. */
    boolean hasLostCallerWaiting() {
        return hasLostCallerWaiting;
    }

    void answer(long holder, long ticket) {
        watchers.add(new Key(holder, ticket));
    }

    /** Notes a frame that is on its way to a kernel, or is held in one of its places. That place must have been read. */
    void frame(int kernel, Frame frame, boolean isHeld) {
        switch (frame) {
            case Call call -> {
                if (!isHeld && call.reply().place() != Names.NONE) {
                    places.putIfAbsent(call.reply().place(), Optional.empty());
                }
                if (call.tag() != null && isHeld && unresolved.contains(call.target())) {
                    oldPath(call.tag().ticket()).waitingCalls = new Hop(call.target(), kernel);
                } else if (call.tag() != null) {
                    oldPath(call.tag().ticket()).hasMovingCalls = true;
                }
            }
            case Frame.Watch watch -> watcher(watch.watcher());
            case Frame.Resolved resolved -> answer(resolved.holder(), resolved.ticket());
            case Frame.Close close
            when close.reach() != Frame.Reach.WATCH -> {
                oldPath(close.ticket()).closes.add(new Hop(close.target(), kernel));
                oldPath(close.ticket()).closeExpectsSplice |= close.reach() != Frame.Reach.SEAM;
            }
            case Frame.Splice splice -> oldPath(splice.ticket()).splice = new Hop(splice.target(), kernel);
            default -> {}
        }
    }

    boolean isUnresolved(long promise) {
        return unresolved.contains(promise);
    }

    /** Whether some of a holder's calls on a promise have yet to reach an object. */
    boolean hasCalls(long ticket) {
        OldPath path = oldPaths.get(ticket);
        return path != null && (path.hasMovingCalls || path.waitingCalls != null);
    }

    boolean willHavePlace(long promise) {
        return places.containsKey(promise);
    }

    /** Gives each repair to {@code found}, and returns whether more will be needed once some frames have moved on. */
    boolean finish(Map<Long, LinkSurvey.SeamState> seams, BiConsumer<Integer, Repair> found) {
        for (Wait wait : waits) {
            boolean isWatched = watchers.contains(wait.watcher);
            if (!isWatched || (wait.path != null && endOf(wait.path) == End.LOST_PLACE)) {
                found.accept(wait.kernel, wait.repair);
            }
        }
        seams.keySet().forEach(this::oldPath);
        boolean mustWait = false;
        for (Map.Entry<Long, OldPath> path : oldPaths.entrySet()) {
            mustWait |= close(path.getKey(), path.getValue(), seams.get(path.getKey()), found);
        }
        return mustWait;
    }

    /** A close must come behind the path's last call. Returns whether it is too early to send one that is needed. */
    private boolean close(
            long ticket, OldPath path, LinkSurvey.@Nullable SeamState seam, BiConsumer<Integer, Repair> found) {
        boolean isSpliced = path.splice != null || (seam != null && seam.hasSpliced());
        if (seam != null && seam.isClosed()) {
            if (!isSpliced) {
                found.accept(seam.kernel(), new Repair.Close(Names.NONE, ticket, false));
            }
            return false;
        }
        if (path.hasHolder) {
            return false;
        }
        if (!path.closes.isEmpty()) {
            End end = endOf(path.closes.getFirst());
            return end == End.LOST_PLACE || (end == End.OBJECT && path.closeExpectsSplice && !isSpliced);
        }
        if (path.hasMovingCalls) {
            // A close can also end without loss: at a place that a cycle broke after the calls had passed it.
            return !abandoned.isEmpty();
        }
        if (path.waitingCalls != null) {
            found.accept(path.waitingCalls.home, new Repair.Close(path.waitingCalls.name, ticket, isSpliced));
        } else if (seam != null) {
            found.accept(seam.kernel(), new Repair.Close(Names.NONE, ticket, isSpliced));
        } else if (path.splice != null) {
            return true;
        }
        return false;
    }

    private End endOf(Hop start) {
        Hop hop = start;
        for (int steps = 0; steps <= places.size(); steps++) {
            if (!Names.isPromise(hop.name)) {
                return abandoned.contains(hop.home) ? End.LOST_OBJECT : End.OBJECT;
            }
            Optional<Hop> next = places.get(hop.name);
            if (next == null) {
                return End.LOST_PLACE;
            }
            if (next.isEmpty()) {
                break;
            }
            hop = next.get();
        }
        return End.PLACE;
    }

    private OldPath oldPath(long ticket) {
        return oldPaths.computeIfAbsent(ticket, _ -> new OldPath());
    }
}
