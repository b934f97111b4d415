package dev.vatline.simulator.random;

import java.util.Set;
import java.util.TreeSet;

/** The types of failure that a run's losses and cuts may give to any call. No other run has one. */
record Excuses(Set<String> types) {
    static Excuses of(Setting setting) {
        Set<String> types = new TreeSet<>();
        if (setting.chores().contains(Chore.ABANDON)) {
            types.addAll(Set.of("Abandoned", "Stranded", "NoSuchVat", "KeyLost"));
        }
        if (setting.isCut()) {
            types.add("ConnectionCut");
        }
        return new Excuses(types);
    }

    boolean areAny() {
        return !types.isEmpty();
    }

    /** @param outcome a failure's type, with or without its certainty before it */
    boolean cover(String outcome) {
        return types.contains(outcome.substring(outcome.indexOf(' ') + 1));
    }
}
