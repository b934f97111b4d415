package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.store.Store;

/**
 * Limits how much of a pipeline travels with its work. A call that is on its way to an object leads a <em>convoy</em>:
 * the calls on its result, those on theirs, and so on. Each of them is forwarded again at every hop, so a convoy of n
 * costs n²/2 frames. Past a length, a call still follows, but its result's place {@linkplain Place.Halt halts}. The
 * calls behind it stay there, and make the next convoy once the place is told its value.
 */
record Convoys(Store store, int mostMessages) {
    /** For a call whose way leads to a promise that is in no convoy. Nothing says that it will ever run. */
    static final int NONE = 0;

    /** Ample for one hop between regions. */
    private static final long HOP_MILLIS = 160;

    private static final int FIRST_FORWARDS = 4;
    private static final int RING_FORWARDS = 64;

    /** The length of the convoy that a call to {@code target} starts. */
    static int ledToward(Handle target) {
        return Names.isPromise(target.name) ? NONE : 1;
    }

    /** A convoy's length with a call that a place forwards through {@code target}. */
    int behind(Place place, Handle target, Call call) {
        boolean isInConvoy =
                place.convoy != NONE && store.timeMillis() - place.sinceMillis < haltMillis() && !mayBeInRing(call);
        return isInConvoy ? Math.min(place.convoy + call.steps().length(), mostMessages + 1) : ledToward(target);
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

    /** One halt is enough for a call: with more, its answer would have to go back through each. */
    boolean halts(int convoy, Reply reply) {
        return convoy > mostMessages
                && (reply.watcher() == null || !Names.isPromise(reply.watcher().holder()));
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
