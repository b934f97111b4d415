package dev.vatline.runtime.vat;

import dev.vatline.api.Failure;
import dev.vatline.api.Timer;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * In formats 1 and 2 a timer was its step's plain id, which anyone can guess. Such a timer counts only if this turn has read that
 * very object from its vat's saved data. No other can be saved, so a guess never becomes one.
 */
final class UnsealedTimers {
    private final TurnScope scope;
    private final Set<Timer> trusted = Collections.newSetFromMap(new IdentityHashMap<>(4));

    UnsealedTimers(TurnScope scope) {
        this.scope = scope;
    }

    void trust(Timer timer) {
        trusted.add(timer);
    }

    void requireGenuine(Timer timer) {
        if (!trusted.contains(timer) && scope.delivery().isUnsealedTimer(timer.id())) {
            throw scope.setAside(new Failure(
                    Failure.Certainty.THREW,
                    "NotAllowed",
                    "this timer is from a release whose timers could be guessed, so it works only from a field, a row or"
                            + " a step that has it as a Timer",
                    scope.origin()));
        }
    }

    /** The step that a timer cancels. */
    long stepOf(Timer timer) {
        requireGenuine(timer);
        return scope.delivery().isUnsealedTimer(timer.id())
                ? timer.id()
                : scope.delivery().stepOf(timer.id());
    }
}
