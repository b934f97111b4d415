package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.Tally;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.SavedSizes;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjIntConsumer;

/** What vats have saved, for a recount. */
public final class VatTally {
    private VatTally() {}

    public static void read(Rows rows, Tally tally) {
        Space.VATS.forEach(rows, (key, in) -> {
            if (Vat.read(in).isEnding) {
                tally.ending(key.major());
            }
        });
        Space.PACES.forEach(rows, (key, _) -> tally.hold(key.minor(), 1));
        Space.PACED_CALLS.forEach(rows, (_, in) -> carry(Call.readFields(in), tally));
        Space.STATES.forEach(
                rows,
                (key, in) ->
                        tally.mention(key.major(), key.minor(), Value.read(in).references()));
        Space.OBJECT_ROWS.forEach(rows, (key, in) -> {
            long owner = key.major();
            long vat = tally.vatOf(owner, Names.isHost(owner) ? Names.systemVat(Names.maker(owner)) : owner);
            tally.mention(vat, owner, Value.read(in).references());
        });
        Set<Key> sharedHolds = new HashSet<>();
        Space.CONTINUATIONS.forEach(rows, (key, in) -> {
            Continuation continuation = Continuation.read(in);
            if (!continuation.sharesHold || sharedHolds.add(new Key(key.major(), continuation.object))) {
                tally.hold(continuation.object, 1);
            }
            tally.mention(key.major(), Names.NONE, continuation.message.references());
            tally.mention(key.major(), Names.NONE, continuation.promises);
            tally.carry(continuation.rest());
            if (continuation.impliesEntry) {
                tally.count(new Key(key.major(), continuation.promises[0]), continuation.impliedEntry());
            }
            if (continuation.isCall) {
                tally.keptCall(key.major(), key.minor());
            }
        });
        for (Space space : List.of(Space.FAILURES, Space.UNDONE_CALLS)) {
            space.forEach(
                    rows, (_, in) -> tally.named(Failures.Row.read(in).failure().id()));
        }
        for (Space space : List.of(Space.NOTICES, Space.PACED_CONTINUATIONS)) {
            space.forEach(rows, (_, in) -> tally.named(in.name()));
        }
        Space.STALLED_STEPS.forEach(
                rows, (_, in) -> tally.named(Parking.StalledStep.read(in).id()));
        readStalls(rows, tally);
        Space.OPEN_CALLS.forEach(rows, (key, in) -> {
            Call call = Call.readFields(in);
            tally.waiting(call);
            tally.hold(call.target(), 1);
            tally.mention(key.major(), Names.NONE, call.steps().first().value().references());
            tally.carry(call.steps().rest());
        });
        Space.INBOXES.forEach(rows, (key, in) -> {
            switch (Mail.read(in)) {
                case Mail.Delivery(Call call) -> carry(call, tally);
                case Mail.Told told -> tally.told(key.major(), told);
                case Mail.Unheld _,
                        Mail.Resume _,
                        Mail.ResumeAll _,
                        Mail.NextSender _,
                        Mail.RetryParked _,
                        Mail.NextRequest _,
                        Mail.Due _ -> {}
            }
        });
    }

    /** The failures that are listed in another kernel than their vat's, and the index's rows that lead to none. */
    public static List<String> checkFailures(Map<Integer, ? extends Rows> kernels) {
        Map<Long, Integer> homes = new HashMap<>();
        kernels.forEach((kernel, rows) -> Space.VATS.forEach(rows, (key, _) -> homes.put(key.major(), kernel)));
        List<String> problems = new ArrayList<>();
        new TreeMap<>(kernels).forEach((kernel, rows) -> {
            Set<Long> indexed = new TreeSet<>();
            Space.OWNED_FAILURES.forEach(rows, (_, in) -> indexed.add(in.name()));
            Space.FAILURES.forEach(rows, (key, in) -> {
                long vat = Failures.Row.read(in).vat();
                if (indexed.remove(key.minor())
                        && !homes.getOrDefault(vat, kernel).equals(kernel)) {
                    problems.add(Names.show(vat) + " has left a failure in kernel " + kernel);
                }
            });
            indexed.forEach(id -> problems.add(Names.show(id) + " is a vat's failure, and is not listed"));
        });
        return problems;
    }

    /** What is wrong with the counters of what vats have saved. Their kernel must have been {@linkplain #read read}. */
    public static List<String> checkSizes(Rows rows, Tally tally) {
        Map<Long, long[]> excess = new TreeMap<>();
        ObjIntConsumer<Long> count = (vat, column) -> excess.computeIfAbsent(vat, _ -> new long[4])[column]++;
        Space.STATES.forEach(rows, (key, _) -> count.accept(key.major(), 0));
        Space.ENTRIES.forEach(rows, (key, _) -> count.accept(key.major(), 1));
        Space.CONTINUATIONS.forEach(rows, (key, _) -> count.accept(key.major(), 2));
        Space.OBJECT_ROWS.forEach(rows, (key, _) -> count.accept(tally.vatOf(key.major(), key.major()), 3));
        SavedSizes.forEach(rows, (vat, sizes) -> {
            long[] found = excess.computeIfAbsent(vat, _ -> new long[4]);
            found[0] -= sizes.objects();
            found[1] -= sizes.references();
            found[2] -= sizes.continuations();
            found[3] -= sizes.isEstimate() ? found[3] : sizes.tableRows();
        });
        return excess.entrySet().stream()
                .filter(vat -> SavedSizes.isListed(vat.getKey()))
                .filter(vat -> Arrays.stream(vat.getValue()).anyMatch(more -> more != 0))
                .map(vat -> Names.show(vat.getKey())
                        + " has more objects, references, continuations and rows than it has counted: "
                        + Arrays.toString(vat.getValue()))
                .toList();
    }

    private static void carry(Call call, Tally tally) {
        tally.waiting(call);
        tally.carry(call.steps());
    }

    private static void readStalls(Rows rows, Tally tally) {
        Set<Key> triedCalls = new HashSet<>();
        Map<Long, Long> vatOfStep = new HashMap<>();
        Space.STALLS.forEach(rows, (key, in) -> {
            Parking.Stall stall = Parking.Stall.read(in);
            if (Parking.isOfOneStep(key.minor())) {
                vatOfStep.put(key.minor(), key.major());
            } else {
                tally.hold(key.minor(), 1);
            }
            if (stall.isCallTried) {
                triedCalls.add(new Key(key.minor(), stall.calls.head()));
            }
        });
        Space.STALLED_CALLS.forEach(rows, (key, in) -> {
            Call call = Call.readFields(in);
            Steps steps = call.steps();
            tally.waiting(call);
            if (triedCalls.contains(key)) {
                long vat = tally.vatOf(key.major(), Names.NONE);
                tally.mention(vat, Names.NONE, steps.first().value().references());
                tally.carry(steps.rest());
            } else {
                tally.carry(steps);
            }
        });
        Space.STALLED_STEPS.forEach(
                rows,
                (key, in) -> tally.mention(
                        tally.vatOf(key.major(), vatOfStep.getOrDefault(key.major(), Names.NONE)),
                        Names.NONE,
                        Parking.StalledStep.read(in).promises()));
    }
}
