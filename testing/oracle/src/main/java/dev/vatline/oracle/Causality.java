package dev.vatline.oracle;

import dev.vatline.oracle.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Puts the steps of all vats into one order in which every effect follows its cause. */
final class Causality {
    private final Facts facts;
    private final List<List<Integer>> effects = new ArrayList<>();
    private final int[] causesLeft;

    private Causality(Facts facts) {
        this.facts = facts;
        causesLeft = new int[facts.history.size()];
        facts.history.forEach(_ -> effects.add(new ArrayList<>(2)));
    }

    /** Leaves out, and reports, steps that come before their own causes. */
    static List<Step> sort(Facts facts, Consumer<Violation> violations) {
        Causality graph = new Causality(facts);
        Map<String, Integer> latest = new HashMap<>();
        for (int step = 0; step < facts.history.size(); step++) {
            Integer previous = latest.put(facts.history.get(step).vat(), step);
            if (previous != null) {
                graph.link(previous, step);
            }
        }
        for (Facts.At<Event.Delivered> at : facts.deliveries.values()) {
            Facts.At<Event.Sent> sent = facts.sends.get(at.event().message());
            if (sent != null) {
                graph.link(sent.step(), at.step());
                graph.linkResolutions(sent.event().target(), at.step());
            }
        }
        for (Facts.At<Event.Told> at : facts.tellings) {
            if (!facts.isBreak(at)) {
                graph.linkResolutions(at.event().promise(), at.step());
            }
        }
        return graph.drain(violations);
    }

    private void linkResolutions(Ref start, int effect) {
        for (Ref promise : facts.follow(start).promises()) {
            Facts.Resolution resolution = facts.resolutions.get(promise);
            if (resolution != null) {
                link(resolution.at().step(), effect);
            }
        }
    }

    private void link(int cause, int effect) {
        if (cause != effect) {
            effects.get(cause).add(effect);
            causesLeft[effect]++;
        }
    }

    private List<Step> drain(Consumer<Violation> violations) {
        PriorityQueue<Integer> ready = new PriorityQueue<>();
        for (int step = 0; step < causesLeft.length; step++) {
            if (causesLeft[step] == 0) {
                ready.add(step);
            }
        }
        List<Step> sorted = new ArrayList<>();
        while (!ready.isEmpty()) {
            int step = ready.remove();
            sorted.add(facts.history.get(step));
            for (int effect : effects.get(step)) {
                if (--causesLeft[effect] == 0) {
                    ready.add(effect);
                }
            }
        }
        for (int step = 0; step < causesLeft.length; step++) {
            if (causesLeft[step] > 0) {
                violations.accept(
                        Violation.of(Rule.CAUSALITY, "a step came before its own cause: {0}", facts.history.get(step)));
                break;
            }
        }
        return sorted;
    }
}
