package dev.vatline.client;

import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/** Counts what the program sent after its session had ended, and has not seen fail. Any thread can use it. */
final class LateSends {
    /** Held weakly, since a program may go on calling for ever. */
    private final Set<Held> results = Collections.newSetFromMap(new WeakHashMap<>());

    private long unheard;

    /** A one-way call, or a block that keeps no result, throws its refusal at once. */
    synchronized void add(Draft draft) {
        for (Draft.Step step : draft.steps) {
            // A result's failure goes on with whatever uses it.
            step.mentions().forEach(this::hear);
            if (step instanceof Draft.Call call) {
                hear(call.target());
                if (call.result() != null && !call.result().isUnkept()) {
                    unheard++;
                    results.add(call.result());
                }
            } else if (step instanceof Draft.Resolve resolve
                    && !resolve.resolver().isOfStage
                    && draft.steps.size() == 1) {
                unheard++;
            }
        }
    }

    synchronized void hear(Held result) {
        if (results.remove(result)) {
            unheard--;
        }
    }

    synchronized boolean isAnyUnheard() {
        return unheard > 0;
    }
}
