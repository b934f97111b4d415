package dev.vatline.simulator.random;

import dev.vatline.oracle.Shrinker;
import dev.vatline.oracle.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one random run went.
 *
 * @param isRestored whether a backup succeeded, and was played on from
 * @param failure what went wrong and how it came about, or null
 * @param fingerprints of all packets and their times, for each world of the run
 */
public record Verdict(
        Setting setting,
        long deliveries,
        long faults,
        boolean isRestored,
        @Nullable String failure,
        List<Step> history,
        List<Long> fingerprints) {
    public boolean failed() {
        return failure != null;
    }

    /** The failure without its names and numbers. */
    public String symptom() {
        return failure == null ? "" : failure.lines().findFirst().orElse("").replaceAll("[-\\w#.']*\\d[-\\w#.']*", "_");
    }

    /** The smallest run like this one that fails in the same way. */
    public Verdict shrunk() {
        return RandomRun.of(Shrinker.shrink(
                setting,
                Setting::smaller,
                smaller -> RandomRun.of(smaller).symptom().equals(symptom())));
    }

    @Override
    public String toString() {
        return setting + "\n" + (failure == null ? "passed" : failure);
    }
}
