package dev.vatline.simulator.random;

import dev.vatline.simulator.versioned.Teller.Visit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Judges which versions ran a program's turns. Each change of the program gives every vat a version. A turn must have that of the
 * last change that had returned when its call was sent, or of one that began before its answer. And no vat goes back to an earlier change.
 */
final class VersionLedger {
    /** The version of all vats, but for those whose names begin with {@code prefix}, which have {@code tried}. */
    record Stage(int version, String prefix, int tried) {
        static Stage all(int version) {
            return new Stage(version, "", version);
        }

        boolean isTrial() {
            return tried != version;
        }

        int versionOf(String vat) {
            return vat.startsWith(prefix) ? tried : version;
        }
    }

    private record Seen(Visit visit, int firstStage, int lastStage) {}

    private final List<Stage> stages = new ArrayList<>(List.of(Stage.all(1)));
    private final Map<String, List<Seen>> byVat = new TreeMap<>();
    private int reached;

    Stage newest() {
        return stages.getLast();
    }

    /** The number of the last change that has returned. */
    int reached() {
        return reached;
    }

    void began(Stage stage) {
        stages.add(stage);
    }

    void returned() {
        reached = stages.size() - 1;
    }

    void saw(Visit visit, int reachedWhenSent) {
        byVat.computeIfAbsent(visit.vat(), _ -> new ArrayList<>())
                .add(new Seen(visit, reachedWhenSent, stages.size() - 1));
    }

    /** Every call must have had its answer. */
    Optional<String> violation() {
        return byVat.values().stream()
                .flatMap(turns -> violationIn(turns).stream())
                .findFirst();
    }

    private Optional<String> violationIn(List<Seen> turns) {
        turns.sort(Comparator.comparingLong(seen -> seen.visit.place()));
        int stage = 0;
        for (int index = 0; index < turns.size(); index++) {
            Seen seen = turns.get(index);
            if (seen.visit.place() != index + 1) {
                return Optional.of("a turn was lost or repeated before " + seen.visit);
            }
            int earliest = Math.max(stage, seen.firstStage);
            stage = earliest;
            while (stage <= seen.lastStage && stages.get(stage).versionOf(seen.visit.vat()) != seen.visit.version()) {
                stage++;
            }
            if (stage > seen.lastStage) {
                return Optional.of(seen.visit + " fits none of the changes from " + earliest + " to " + seen.lastStage
                        + " in " + stages);
            }
        }
        return Optional.empty();
    }
}
