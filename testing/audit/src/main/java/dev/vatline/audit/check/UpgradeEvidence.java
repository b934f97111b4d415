package dev.vatline.audit.check;

import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.versions.Meter.Leg;
import dev.vatline.audit.versions.Meter.Mark;
import java.util.List;
import java.util.stream.Stream;

/** Numbered laps that began on one meter and ended on another, and the marks of the two. */
public record UpgradeEvidence(List<Lap> laps, List<Mark> first, List<Mark> second) implements Evidence {
    private static final Outcome MET_OLD_VERSION = new Outcome("THREW", "UnknownMethod");

    /** What the operator knows. A change lasts from the start of its command until that returns. */
    public enum Phase {
        FIRST,
        UPGRADING,
        SECOND,
        ROLLING_BACK
    }

    /** The phases between a lap's send and its outcome. */
    public record Lap(List<Phase> phases, Outcome outcome) {}

    @Override
    public void judge(Verdict verdict) {
        checkFields(verdict, first);
        checkFields(verdict, second);
        List<Integer> called = first.stream()
                .filter(mark -> mark.leg() == Leg.CALL)
                .map(Mark::lap)
                .toList();
        verdict.check(Claim.UPGRADE_IN_FLIGHT, called.equals(Deliveries.upTo(laps.size())), this::toString);
        Deliveries.upTo(laps.size()).forEach(number -> checkLap(verdict, number));
    }

    private void checkLap(Verdict verdict, int number) {
        Lap lap = laps.get(number);
        List<Mark> marks = Stream.concat(first.stream(), second.stream())
                .filter(mark -> mark.lap() == number)
                .toList();
        List<Leg> legs = marks.stream().map(Mark::leg).toList();
        // Only a rollback can take the new method away from a step that has just called it.
        boolean lostItsMethod = lap.outcome.equals(MET_OLD_VERSION)
                && lap.phases.contains(Phase.ROLLING_BACK)
                && legs.equals(List.of(Leg.CALL, Leg.STEP))
                && marks.getLast().version() == 2;
        boolean isComplete = lap.outcome.equals(Outcome.SUCCEEDED) && legs.equals(List.of(Leg.values()));
        verdict.check(Claim.UPGRADE_IN_FLIGHT, isComplete || lostItsMethod, () -> lap + " left " + marks);

        List<Integer> versions = marks.stream().map(Mark::version).distinct().toList();
        if (lap.phases.equals(List.of(Phase.FIRST)) || lap.phases.equals(List.of(Phase.SECOND))) {
            int due = lap.phases.contains(Phase.FIRST) ? 1 : 2;
            verdict.check(Claim.UPGRADE_VERSION, versions.equals(List.of(due)), () -> lap + " left " + marks);
        }
        if (versions.size() > 1) {
            verdict.saw(Claim.SAW_VERSIONS);
        }
    }

    private static void checkFields(Verdict verdict, List<Mark> marks) {
        long[] turnsByVersion = new long[3];
        for (int i = 0; i < marks.size(); i++) {
            Mark mark = marks.get(i);
            long ownTurns = ++turnsByVersion[mark.version()];
            verdict.check(
                    Claim.UPGRADE_STATE,
                    mark.turns() == i + 1 && mark.ownTurns() == ownTurns,
                    () -> mark + " in " + marks);
        }
    }
}
