package dev.vatline.bench.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The result of a chaos run.
 *
 * @param explanations the first few violations, each with the events that concern it
 */
public record ChaosReport(
        long seed,
        long calls,
        int faults,
        long moves,
        int violations,
        double worstOverFloorMs,
        List<Form> forms,
        List<String> explanations) {

    /**
     * What one fault cost, or several that overlapped.
     *
     * @param recoveryMillis from its end until every replica had caught up and leadership was even again
     * @param worstOverFloorMillis of the chains that were under way between its start and that recovery
     */
    record Outcome(String form, long recoveryMillis, double worstOverFloorMillis) {}

    /** All the faults of one form: the worst chain and the time to full health, for the median fault and the worst. */
    public record Form(
            String form,
            int count,
            double medianOverFloorMs,
            double worstOverFloorMs,
            long medianRecoveryMs,
            long worstRecoveryMs) {
        static List<Form> of(List<Outcome> outcomes) {
            List<Form> forms = new ArrayList<>();
            outcomes.stream()
                    .collect(Collectors.groupingBy(Outcome::form, TreeMap::new, Collectors.toList()))
                    .forEach((form, same) -> forms.add(summary(form, same)));
            return forms;
        }

        private static Form summary(String form, List<Outcome> same) {
            List<Double> chains =
                    same.stream().map(Outcome::worstOverFloorMillis).sorted().toList();
            List<Long> recoveries =
                    same.stream().map(Outcome::recoveryMillis).sorted().toList();
            int middle = same.size() / 2;
            return new Form(
                    form,
                    same.size(),
                    chains.get(middle),
                    chains.getLast(),
                    recoveries.get(middle),
                    recoveries.getLast());
        }
    }
}
