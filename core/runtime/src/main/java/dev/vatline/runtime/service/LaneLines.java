package dev.vatline.runtime.service;

import dev.vatline.api.Table;
import org.jspecify.annotations.Nullable;

/**
 * The order of each lane's calls, as a list of their numbers.
 *
 * @param nexts the call behind each. A scan for it would pass over the rows of all that had gone before.
 * @param aheads the call ahead of each that may leave before it is first. It is empty before cluster version 7, since release 0.6.0
 *     would not keep it right.
 */
record LaneLines(Table<Long, Next> nexts, Table<String, Long> lasts, Table<Long, Ahead> aheads) {
    record Next(long number, long sinceMillis) {}

    record Ahead(long number, String lane) {}

    /** Returns whether the call is its lane's first. */
    boolean add(String lane, Next call, boolean mayLeave) {
        Long ahead = lasts.get(lane);
        lasts.put(lane, call.number);
        if (ahead == null) {
            return true;
        }
        nexts.put(ahead, call);
        if (mayLeave) {
            aheads.put(call.number, new Ahead(ahead, lane));
        }
        return false;
    }

    /** Removes a lane's first call, and returns the one that is first now. */
    @Nullable
    Next removeFirst(String lane, long number) {
        Next next = nexts.get(number);
        if (next == null) {
            lasts.remove(lane);
            return null;
        }
        nexts.remove(number);
        if (aheads.containsKey(next.number)) {
            aheads.remove(next.number);
        }
        return next;
    }

    /** Removes a call that is behind another, and returns false if it may not leave. */
    boolean removeWaiting(long number) {
        Ahead ahead = aheads.get(number);
        if (ahead == null) {
            return false;
        }
        aheads.remove(number);
        Next next = nexts.get(number);
        if (next == null) {
            nexts.remove(ahead.number);
            lasts.put(ahead.lane, ahead.number);
        } else {
            nexts.remove(number);
            nexts.put(ahead.number, next);
            if (aheads.containsKey(next.number)) {
                aheads.put(next.number, ahead);
            }
        }
        return true;
    }
}
