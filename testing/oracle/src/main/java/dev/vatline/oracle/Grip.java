package dev.vatline.oracle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One vat's hold on one reference, at one moment. It follows the vat's earlier hold, and those of its givers.
 *
 * <p>A client's kernel can take a reference in before the client's answer to an earlier call has reached it. So whatever
 * a vat is given in one millisecond, it is taken to have had from the start of that millisecond.
 */
final class Grip {
    final Step step;
    /** The message that the vat had just sent on it, if any. */
    final @Nullable String message;

    private final Grip firstOfItsMillisecond;
    private final List<Grip> follows = new ArrayList<>();

    Grip(Step step, @Nullable Grip earlier, @Nullable String message) {
        this.step = step;
        this.message = message;
        firstOfItsMillisecond =
                earlier == null || earlier.step.timeMillis() < step.timeMillis() ? this : earlier.firstOfItsMillisecond;
        if (earlier != null) {
            follows.add(earlier);
        }
    }

    void follow(Grip givers) {
        firstOfItsMillisecond.follows.add(givers);
    }

    /** Some grips, and all that they follow. */
    static Set<Grip> pastOf(List<Grip> grips) {
        Set<Grip> past = new HashSet<>();
        for (Deque<Grip> next = new ArrayDeque<>(grips); !next.isEmpty(); ) {
            Grip grip = next.remove();
            if (past.add(grip)) {
                next.addAll(grip.follows);
            }
        }
        return past;
    }
}
