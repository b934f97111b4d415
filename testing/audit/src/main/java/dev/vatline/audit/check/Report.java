package dev.vatline.audit.check;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** The verdicts of the settings, by their names. */
public record Report(SequencedMap<String, Verdict> verdicts) {
    /** Whether some setting had cases of each claim. */
    public boolean isComplete() {
        return Arrays.stream(Claim.values()).allMatch(this::wasTried);
    }

    public boolean isClean() {
        return verdicts.values().stream().allMatch(verdict -> verdict.violated().isEmpty());
    }

    /** A line for each claim, with its cases in each setting. */
    public List<String> table() {
        String heading = " ".repeat(14) + columns(verdicts.keySet().stream());
        return Stream.concat(Stream.of(heading), Arrays.stream(Claim.values()).map(this::line))
                .toList();
    }

    private String line(Claim claim) {
        int broken = verdicts.values().stream()
                .mapToInt(verdict -> verdict.evidence(claim).size())
                .sum();
        String state = broken > 0 ? broken + " VIOLATED" : wasTried(claim) ? "ok" : "NOT TRIED";
        Stream<String> cases = verdicts.values().stream()
                .map(verdict -> verdict.cases(claim) == 0 ? "" : "%,d".formatted(verdict.cases(claim)));
        return "%-14s%s  %s".formatted(state, columns(cases), claim.text());
    }

    private boolean wasTried(Claim claim) {
        return verdicts.values().stream().anyMatch(verdict -> verdict.cases(claim) > 0);
    }

    private static String columns(Stream<String> cells) {
        return cells.map("%10s"::formatted).collect(joining());
    }
}
