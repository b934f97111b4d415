package dev.vatline.runtime.service;

import dev.vatline.api.Table;
import dev.vatline.base.Names;
import java.util.Objects;

/**
 * Which callers have been refused in which lanes, and when. A refusal breaks, for its caller, every object of that lane that had been
 * made by then. An object that was made later is a renewal. Times are the queue's numbers. It is empty before cluster version 6.
 *
 * @param ring the rows of {@code times}, in the order in which they were added
 * @param totals has one row, once there has been a refusal
 */
record RefusedCallers(Table<Caller, Long> times, Table<Long, Caller> ring, Table<String, Totals> totals) {
    /** Nothing says when the last object from before a refusal has gone. So the oldest is forgotten, and then counts for everyone. */
    static final int MOST = 100_000;

    record Caller(String lane, long vat) {}

    record Totals(long added, long latestForgotten) {}

    /** Whether a call must follow a refused one. A refusal of an unnamed call counts for each caller that says it has made one. */
    boolean hasBroken(Service.Origin call) {
        return call.caller() != Names.NONE
                && (isOlder(call, call.caller()) || (call.followsUnnamed() && isOlder(call, Names.NONE)));
    }

    /** One behind an earlier refusal is no news, or two of a caller's references could break each other's renewals for ever. */
    void add(Service.Origin refused, long time) {
        if (refused.caller() == Names.NONE || !isOlder(refused, refused.caller())) {
            put(new Caller(refused.lane(), refused.caller()), time);
        }
    }

    /** Whether a call's object was made before the latest refusal of a caller in its lane. */
    private boolean isOlder(Service.Origin call, long caller) {
        Totals all = totals.get("");
        return all != null
                && call.made() < Math.max(all.latestForgotten, times.getOrDefault(new Caller(call.lane(), caller), 0L));
    }

    private void put(Caller caller, long time) {
        if (!times.containsKey(caller)) {
            Totals all = totals.getOrDefault("", new Totals(0, 0));
            long forgotten = all.latestForgotten;
            Caller oldest = ring.get(all.added % MOST);
            if (oldest != null) {
                forgotten = Math.max(forgotten, Objects.requireNonNull(times.get(oldest)));
                times.remove(oldest);
            }
            ring.put(all.added % MOST, caller);
            totals.put("", new Totals(all.added + 1, forgotten));
        }
        times.put(caller, time);
    }
}
