package dev.vatline.kernel.link;

import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What is true of one kernel's links and gate after every seal. */
public final class LinkCheck {
    private LinkCheck() {}

    public static List<String> problems(int kernel, Rows rows) {
        List<String> problems = new ArrayList<>();
        checkOutboxes(rows, problems);
        checkGate(kernel, rows, problems);
        return problems;
    }

    /** Each position that has been sent and not acknowledged is in exactly one bundle. */
    private static void checkOutboxes(Rows rows, List<String> problems) {
        Map<Long, Long> kept = new TreeMap<>();
        Map<Long, Long> sent = new TreeMap<>();
        Space.LINKS.forEach(rows, (key, in) -> {
            Outbox.Marks marks = Outbox.Marks.read(in);
            kept.put(key.major(), marks.acknowledged());
            sent.put(key.major(), marks.sent());
        });
        Space.OUTBOXES.forEach(rows, (key, in) -> {
            Long before = kept.put(key.major(), Bundle.read(in).lastSequence());
            if (before == null || before + 1 != key.minor()) {
                problems.add("the outbox for kernel " + key.major() + " goes from " + before + " to " + key.minor());
            }
        });
        if (!kept.equals(sent)) {
            problems.add("the outboxes end at " + kept + ", but the links have sent " + sent);
        }
    }

    /** Each link has counted its parked frames, since it reports all others as passed. */
    private static void checkGate(int kernel, Rows rows, List<String> problems) {
        Map<Integer, Long> uncounted = new TreeMap<>();
        Space.ARRIVALS.forEach(rows, (key, in) -> uncounted.put((int) key.major(), -Gate.Arrivals.read(in).parked));
        Space.PARKED.forEach(
                rows,
                (key, in) -> uncounted.merge(
                        Position.sender(key.major()),
                        1L + Gate.Parked.read(kernel, in).followers().size(),
                        Long::sum));
        uncounted.forEach((sender, frames) -> {
            if (frames != 0) {
                problems.add("the gate has " + frames + " more frames from kernel " + sender + " than it has counted");
            }
        });
    }
}
