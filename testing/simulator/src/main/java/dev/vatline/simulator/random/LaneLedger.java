package dev.vatline.simulator.random;

import dev.vatline.api.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Checks that each caller's calls in one lane run in order, and that none runs in the place of a refused one. */
final class LaneLedger {
    /** The round of the calls that are sent before the raise is over. They have no order among themselves. */
    static final int EARLY = -1;

    /**
     * A caller gets all the references of a round before it calls any.
     *
     * @param number from zero in each round
     * @param beganIdle whether all its earlier calls had answers when it asked, so that none of the references renews another
     */
    record Call(String caller, int round, int number, boolean beganIdle) {}

    private final SortedMap<Long, Call> byPosition = new TreeMap<>();
    private final Map<Call, String> refusals = new HashMap<>();

    static String describe(Failure failure) {
        return failure.certainty() + " " + failure.type();
    }

    void ran(Call call, long position) {
        byPosition.put(position, call);
    }

    void refused(Call call, String why) {
        refusals.put(call, why);
    }

    boolean hasRun(String caller, int round) {
        return byPosition.values().stream().anyMatch(call -> call.caller.equals(caller) && call.round == round);
    }

    List<String> violations() {
        List<String> violations = new ArrayList<>();
        Map<String, Call> last = new HashMap<>();
        Set<Call> ran = new HashSet<>(byPosition.values());
        for (Call call : byPosition.values()) {
            Call before = last.put(call.caller, call);
            if (before != null
                    && (before.round == call.round
                            ? call.round != EARLY && before.number >= call.number
                            : before.round > call.round)) {
                violations.add(before + " overtook " + call);
            }
            if (call.beganIdle
                    && call.round != EARLY
                    && call.number > 0
                    && !ran.contains(new Call(call.caller, call.round, call.number - 1, true))) {
                violations.add(call + " ran in the place of the call before it");
            }
        }
        refusals.forEach((call, why) -> {
            if (ran.contains(call) || !why.equals("NOT_RUN ServiceFull")) {
                violations.add(call + " failed as " + why + (ran.contains(call) ? ", and ran" : ""));
            }
        });
        return violations;
    }
}
