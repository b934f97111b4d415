package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.store.Store;

/**
 * Limits how much of a pipeline travels with its work. A call that is on its way to an object leads a <em>convoy</em>:
 * the calls on its result, those on theirs, and so on. Each of them is forwarded again at every hop, so a message with n
 * ahead of it is moved n more times. If that is too often for its size, its place {@linkplain Place.Halt halts}. The call
 * stays there with all behind it, and leads the next convoy once the place is told its value.
 */
public record Convoys(Store store, int mostMessages) {
    /** For a call whose way leads to a promise that is in no convoy. Nothing says that it will ever run. */
    static final int NONE = 0;

    /** Ample for one hop between regions. */
    private static final long HOP_MILLIS = 160;

    private static final int FIRST_FORWARDS = 4;
    private static final int RING_FORWARDS = 64;

    /** What moving one message with a convoy may cost, unless it follows only {@link #LEAST_AHEAD}. */
    private static final int RIDING_BYTES = 16 << 10;

    private static final int LEAST_AHEAD = 3;

    /** Whether a message is small enough to travel behind so many others. */
    public static boolean mayRide(long messageBytes, int ahead) {
        return ahead <= LEAST_AHEAD || messageBytes * ahead <= RIDING_BYTES;
    }

    /** The length of the convoy that a chain to {@code target} starts. */
    static int ledToward(Handle target, int messages) {
        return Names.isPromise(target.name) ? NONE : messages;
    }

    /** A convoy's length with a call that a place forwards through {@code target}. */
    int behind(Place place, Handle target, Call call) {
        int messages = call.steps().length();
        return wouldJoin(place, call) ? place.convoy + messages : ledToward(target, messages);
    }

    /** Whether a call must stay in a place, since the convoy that has left there has no room for it. */
    boolean halts(Place place, Call call) {
        if (!wouldJoin(place, call)) {
            return false;
        }
        int ahead = place.convoy;
        for (Steps rest = call.steps(); rest != null; rest = rest.rest(), ahead++) {
            if (ahead > mostMessages || !mayRide(rest.first().sizeBytes(), ahead)) {
                return true;
            }
        }
        return false;
    }

    /** Notes that a place's call has left in a convoy. It may have waited long for that, so the place's age starts anew. */
    void note(Place place, int convoy) {
        if (convoy != NONE) {
            place.convoy = convoy;
            place.sinceMillis = store.timeMillis();
        }
    }

    /**
     * A halt only puts off forwarding. A call that waits for its own result is found as it is forwarded, so the calls
     * that have halted go on after this long, and take no further halt from convoys that are as old.
     */
    long haltMillis() {
        return mostMessages * HOP_MILLIS;
    }

    /** No call follows a convoy from a place that has since been broken as part of a cycle. */
    private boolean wouldJoin(Place place, Call call) {
        return place.convoy != NONE
                && place.forwarder != null
                && store.timeMillis() - place.sinceMillis < haltMillis()
                && !mayBeInRing(call);
    }

    /**
     * A long pipeline is cut into convoys as it sets out. A few calls that wait for each other look like one only after
     * going round many times, and are left to do so until the ring is found.
     */
    private static boolean mayBeInRing(Call call) {
        long forwards = call.lineage().distance();
        return forwards >= FIRST_FORWARDS && forwards < RING_FORWARDS;
    }
}
