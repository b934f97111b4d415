package dev.vatline.kernel.host;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.link.LinkCheck;
import dev.vatline.kernel.order.Tally;
import dev.vatline.kernel.session.Session;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Span;
import dev.vatline.kernel.vat.ObjectThrottle;
import dev.vatline.kernel.vat.Parking;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.VatTally;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What is true of one kernel's rows after every seal, whatever other kernels have lost. It reads all of them, so only tests run it. */
public final class SealCheck {
    /** Many batches only note acknowledgments, and change no other space. */
    private static final Set<Space> OF_LINKS = EnumSet.of(Space.HEADER, Space.LINKS, Space.OUTBOXES, Space.ARRIVALS);

    private final Rows rows;
    private final List<String> problems = new ArrayList<>();
    private final List<Vat> vats = new ArrayList<>();
    private final Map<Space, Map<Long, Span>> queues = new EnumMap<>(Space.class);

    /** The vats that are moving or ending. Their rows come or go over several batches. */
    private final Set<Long> inParts = new HashSet<>();

    private SealCheck(Rows rows) {
        this.rows = rows;
    }

    /**
     * What is wrong, or nothing.
     *
     * @param changed the spaces that were written since the rows last passed
     */
    public static List<String> problems(int kernel, Rows rows, Set<Space> changed) {
        SealCheck check = new SealCheck(rows);
        if (!OF_LINKS.containsAll(changed)) {
            check.readVats();
            check.checkQueues();
            check.checkWaking();
            check.checkCounts();
        }
        if (!changed.isEmpty()) {
            check.problems.addAll(LinkCheck.problems(kernel, rows));
        }
        return check.problems;
    }

    private void readVats() {
        Space.VATS.forEach(rows, (_, in) -> vats.add(Vat.read(in)));
        vats.stream().filter(vat -> vat.isEnding).forEach(vat -> inParts.add(vat.id));
        Space.LEAVING_VATS.forEach(rows, (key, _) -> inParts.add(key.major()));
        Space.ARRIVING_VATS.forEach(rows, (key, _) -> inParts.add(key.major()));
    }

    /** A queue has a row for each index from its head to its tail. */
    private void checkQueues() {
        for (Vat vat : vats) {
            expect(Space.INBOXES, vat.id, vat.id, vat.inbox);
            expect(Space.NOTICES, vat.id, vat.id, vat.notices);
        }
        Space.SESSIONS.forEach(
                rows, (key, in) -> expect(Space.EVENTS, key.major(), key.major(), Session.read(in).events));
        Space.PACES.forEach(rows, (key, in) -> {
            ObjectThrottle.Pace pace = ObjectThrottle.Pace.read(in);
            expect(Space.PACED_CALLS, key.major(), key.minor(), pace.calls);
            expect(Space.PACED_CONTINUATIONS, key.major(), key.minor(), pace.continuations);
        });
        Space.STALLS.forEach(rows, (key, in) -> {
            Parking.Stall stall = Parking.Stall.read(in);
            expect(Space.STALLED_CALLS, key.major(), key.minor(), stall.calls);
            expect(Space.STALLED_STEPS, key.major(), key.minor(), stall.steps);
        });
        queues.forEach((space, spans) -> {
            Map<Long, List<Long>> indexes = new HashMap<>();
            space.forEach(
                    rows,
                    (key, _) -> indexes.computeIfAbsent(key.major(), _ -> new ArrayList<>())
                            .add(key.minor()));
            spans.forEach((owner, span) -> {
                List<Long> found = indexes.getOrDefault(owner, List.of());
                if (found.size() != span.length()
                        || found.stream().anyMatch(index -> index < span.head() || index >= span.tail())) {
                    problems.add("%s of %s has %s, and not %d up to %d"
                            .formatted(space, Names.show(owner), found, span.head(), span.tail()));
                }
            });
        });
    }

    private void expect(Space space, long vat, long owner, Span span) {
        if (!inParts.contains(vat)) {
            queues.computeIfAbsent(space, _ -> new HashMap<>()).put(owner, span);
        }
    }

    /** New mail does not wake a vat that counts as scheduled, so a task or an alarm must. */
    private void checkWaking() {
        Set<Long> woken = new HashSet<>();
        Space.AGENDA.forEach(rows, (_, in) -> {
            RunQueue.Task task = RunQueue.Task.read(in);
            if (task.kind() == RunQueue.Kind.VAT) {
                woken.add(task.subject());
            }
        });
        Space.ALARMS.forEach(rows, (_, in) -> {
            Alarms.Alarm alarm = Alarms.Alarm.read(in);
            if (alarm.kind() == Alarms.Kind.VAT) {
                woken.add(alarm.vat());
            }
        });
        for (Vat vat : vats) {
            if (vat.isScheduled && !woken.contains(vat.id) && !inParts.contains(vat.id)) {
                problems.add(Names.show(vat.id) + " counts as scheduled, and nothing will wake it");
            }
        }
    }

    /** An entry goes when its count of mentions is zero, and a quota goes by the counters of rows. */
    private void checkCounts() {
        Tally tally = new Tally();
        tally.read(rows);
        VatTally.read(rows, tally);
        if (inParts.isEmpty()) {
            problems.addAll(tally.wrongMentions(_ -> true));
            problems.addAll(VatTally.checkSizes(rows, tally));
        } else {
            // The rows of an object can be here without the row that names its vat.
            Set<Long> whole = new HashSet<>(vats.stream().map(vat -> vat.id).toList());
            whole.removeAll(inParts);
            problems.addAll(tally.wrongMentions(whole::contains));
        }
    }
}
