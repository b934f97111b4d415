package dev.vatline.kernel.vat;

import dev.vatline.wire.NameIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Counts the different references that a turn saves or sends, since the rows of each stay in memory until its batch ends. One
 * that is sent counts twice, for its copy and its recipient's entry. They are told apart only once there may be too many.
 */
final class TouchedReferences {
    private record Mentions(long[] names, boolean isSent) {}

    private final long limit;
    private final LongPredicate isNew;
    private final List<Mentions> uncounted = new ArrayList<>(0);
    private final NameIndex used = new NameIndex();
    private final NameIndex sent = new NameIndex();
    private long mentions;
    private long count;

    /** @param isNew whether the turn has made a name itself. Those have a limit of their own. */
    TouchedReferences(long limit, LongPredicate isNew) {
        this.limit = limit;
        this.isNew = isNew;
    }

    /** Notes references that are saved or sent, and returns whether the turn is still within the limit. */
    boolean use(long[] names) {
        return names.length == 0 || add(new Mentions(names, false));
    }

    /** The same, for those among them that are sent. */
    boolean send(long[] names) {
        return names.length == 0 || add(new Mentions(names, true));
    }

    private boolean add(Mentions more) {
        uncounted.add(more);
        mentions += more.names.length;
        if (mentions > limit) {
            uncounted.forEach(this::count);
            uncounted.clear();
        }
        return count <= limit;
    }

    private void count(Mentions some) {
        NameIndex seen = some.isSent ? sent : used;
        for (int i = 0; i < some.names.length && count <= limit; i++) {
            long name = some.names[i];
            if (!seen.contains(name) && !isNew.test(name)) {
                seen.add(name);
                count++;
            }
        }
    }
}
