package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The chain of waits, while it is being followed. */
final class Trail {
    private static final int MOST_WAITS = 100;

    private final List<Wait> waits = new ArrayList<>();
    private final Set<Long> path = new HashSet<>();
    private final Set<Long> seen = new HashSet<>();
    private int depth;

    List<Wait> waits() {
        return List.copyOf(waits);
    }

    /** Whether every step so far only gave the first promise another name, so that their queues are its own. */
    boolean isOnlyForwarded() {
        return waits.stream().allMatch(wait -> wait.kind() == Wait.Kind.FORWARDED);
    }

    void add(Wait.Kind kind, int kernel, long subject, @Nullable Long waitedMillis, String text) {
        add(kind, kernel, subject, waitedMillis, text, () -> {});
    }

    /** Adds a step, and under it those that {@code causes} adds. */
    void add(Wait.Kind kind, int kernel, long subject, @Nullable Long waitedMillis, String text, Runnable causes) {
        if (waits.size() == MOST_WAITS) {
            waits.add(new Wait(
                    depth,
                    Wait.Kind.MORE,
                    kernel,
                    show(subject),
                    null,
                    "the chain goes on: ask about the last promise above"));
        }
        if (waits.size() < MOST_WAITS) {
            waits.add(new Wait(depth++, kind, kernel, show(subject), waitedMillis, text));
            causes.run();
            depth--;
        }
    }

    /** Follows a promise, unless the chain has come by it before. */
    void visit(int kernel, long promise, Runnable follow) {
        if (path.contains(promise)) {
            add(
                    Wait.Kind.DEADLOCK,
                    kernel,
                    promise,
                    null,
                    "that is " + Names.show(promise) + " again: these wait for each other");
        } else if (!seen.add(promise)) {
            add(Wait.Kind.MORE, kernel, promise, null, Names.show(promise) + " is explained above");
        } else {
            path.add(promise);
            follow.run();
            path.remove(promise);
        }
    }

    private static String show(long subject) {
        return subject == Names.NONE ? "" : Names.show(subject);
    }
}
