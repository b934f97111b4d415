package dev.vatline.kernel.order;

import dev.vatline.base.Hashes;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.link.Abandonments;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes the promises that nobody holds any more out of long {@link Via} lists.
 *
 * <p>A pool is given back the promise that it lent a tool by, and lends that. So each round adds a name. A name is there so that
 * a vat which holds it unresolved is told first. Once its place has retired there is no such vat, but only its home knows that.
 */
final class Pruning {
    /** The start of a list is left alone, so ordinary ones cost nothing. */
    private static final int KEPT_NAMES = 64;

    /**
     * A frame's long list is pruned at few of the places that it passes, so that each costs about this many look-ups. That is
     * also how many promises each can take out, however many kernels share the path.
     */
    private static final int LOOKS_PER_PLACE = 4;

    private static final int LEAST_ASKED = 16;
    private static final int REMEMBERED = 16_384;
    private static final long ASK_AGAIN_MILLIS = 1_000;
    private static final long RETIRED = Long.MAX_VALUE;

    private final Store store;
    private final Links links;
    private final Homes homes;
    private final CLists clists;
    private final Abandonments abandonments;

    /** When each promise's home may next be asked, or {@link #RETIRED}. What is forgotten is asked again. */
    private final SequencedMap<Long, Long> known = new LinkedHashMap<>();

    Pruning(Store store, Links links, Homes homes, CLists clists, Abandonments abandonments) {
        this.abandonments = abandonments;
        this.store = store;
        this.links = links;
        this.homes = homes;
        this.clists = clists;
    }

    static boolean isLong(long[] via) {
        return via.length > KEPT_NAMES;
    }

    /** What a list adds to a call's size, for limits and batches. An ordinary one is part of each frame's fixed cost. */
    static long excessBytes(long[] via) {
        return (long) Long.BYTES * Math.max(0, via.length - KEPT_NAMES);
    }

    /** Shortens an entry's list as far as is known here, and asks about the rest. */
    void prune(long holder, Entry entry) {
        if (isLong(entry.via)) {
            entry.via = withoutRetired(entry.via);
            ask(holder, entry);
        }
    }

    /**
     * Shortens the list of a frame that is passing a place, by the promises of this kernel that no program holds.
     *
     * <p>The list also finds cycles, so each promise stays whose hash is below those of all later ones. They are few, and
     * the lowest of a cycle is among them when the frame comes round to it again.
     */
    long[] pruneOnTheWay(long passed, long[] via, Places places) {
        if (via.length <= 2 * KEPT_NAMES || !isDueAt(passed, via)) {
            return via;
        }
        long[] kept = new long[via.length + 1];
        int start = kept.length;
        kept[--start] = Via.PRUNED;
        long lowestHash = Long.MAX_VALUE;
        boolean hasLostAny = false;
        for (int index = via.length - 1; index >= 0; index--) {
            long name = via[index];
            boolean isLowest = Names.isPromise(name) && Hashes.ofName(name) <= lowestHash;
            lowestHash = isLowest ? Hashes.ofName(name) : lowestHash;
            if (index >= KEPT_NAMES
                    && !isLowest
                    && Via.hasHome(via, index)
                    && homeAt(via, index) == store.kernel()
                    && isUnheld(places.peek(name))) {
                // Its home has just been kept.
                start++;
                hasLostAny = true;
            } else if (name != Via.PRUNED) {
                kept[--start] = name;
            }
        }
        return hasLostAny ? Arrays.copyOfRange(kept, start, kept.length) : via;
    }

    void answer(Frame.Inquiry inquiry) {
        long[] retired =
                Arrays.stream(inquiry.promises()).filter(this::lacksPlace).toArray();
        if (retired.length > 0) {
            links.post(inquiry.kernel(), Fence.NONE, true)
                    .fill(new Frame.Retired(inquiry.holder(), inquiry.promise(), retired));
        }
    }

    /** In a quick loop the entry has gone by now, and the next one gains. */
    void hear(Frame.Retired answer) {
        Arrays.stream(answer.promises()).forEach(promise -> remember(promise, RETIRED));
        boolean isHere = Names.isPromise(answer.holder()) || homes.isHere(answer.holder());
        Entry entry = isHere ? clists.edit(answer.holder(), answer.promise()) : null;
        if (entry != null) {
            entry.via = withoutRetired(entry.via);
        }
    }

    private boolean isDueAt(long passed, long[] via) {
        long here = Names.systemVat(store.kernel());
        int own = 1;
        for (long name : via) {
            own += name == here ? 1 : 0;
        }
        return Math.floorMod(Hashes.ofName(passed) >> 16, Math.ceilDiv(own, LOOKS_PER_PLACE)) == 0;
    }

    private long[] withoutRetired(long[] via) {
        long[] kept = new long[via.length];
        int length = 0;
        int index = 0;
        while (index < via.length) {
            if (index >= KEPT_NAMES && Via.hasHome(via, index) && isRetired(via[index], homeAt(via, index))) {
                index += 2;
            } else {
                kept[length++] = via[index++];
            }
        }
        if (length == via.length) {
            return via;
        }
        if (kept[length - 1] != Via.PRUNED) {
            kept[length++] = Via.PRUNED;
        }
        return Arrays.copyOf(kept, length);
    }

    private void ask(long holder, Entry entry) {
        long[] via = entry.via;
        Map<Integer, List<Long>> byHome = new TreeMap<>();
        int unknown = 0;
        for (int index = KEPT_NAMES; index < via.length; index++) {
            if (Via.hasHome(via, index)
                    && homeAt(via, index) != store.kernel()
                    && known.getOrDefault(via[index], 0L) <= store.timeMillis()) {
                byHome.computeIfAbsent(homeAt(via, index), _ -> new ArrayList<>())
                        .add(via[index]);
                unknown++;
            }
        }
        if (unknown < LEAST_ASKED) {
            return;
        }
        byHome.forEach((home, promises) -> {
            promises.forEach(promise -> remember(promise, store.timeMillis() + ASK_AGAIN_MILLIS));
            long[] names = promises.stream().mapToLong(Long::longValue).toArray();
            links.post(home, Fence.NONE, true)
                    .fill(new Frame.Inquiry(store.kernel(), holder, entry.handle.name, names));
        });
    }

    private void remember(long promise, long state) {
        known.putLast(promise, state);
        if (known.size() > REMEMBERED) {
            known.pollFirstEntry();
        }
    }

    private boolean isRetired(long promise, int home) {
        return home == store.kernel() ? lacksPlace(promise) : known.getOrDefault(promise, 0L) == RETIRED;
    }

    private boolean isUnheld(@Nullable Place place) {
        if (place == null) {
            return true;
        }
        // Word of a stranded frame can come before word of the loss.
        return (abandonments.isEmpty() || abandonments.losses() > 0) && place.isOnlyForwardedTo(abandonments.losses());
    }

    private boolean lacksPlace(long promise) {
        return store.tableOf(Space.PLACES).peek(promise, 0) == null;
    }

    private int homeAt(long[] via, int index) {
        return homes.makerOf(via[index + 1]);
    }
}
