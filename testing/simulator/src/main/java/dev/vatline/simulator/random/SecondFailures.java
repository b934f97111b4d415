package dev.vatline.simulator.random;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** The cuts and restarts that led up to a loss, and which waits of a group of three the manual allows after them. */
final class SecondFailures {
    /** A replica that is silent for this long loses its vote. Its last answer can be a heartbeat older than its cut. */
    private static final Duration SILENCE = Duration.ofMillis(2800);

    /** By then the other two have elected a leader, and taken the vote. */
    static final Duration DROPPING = Duration.ofSeconds(5);

    /** By then a restarted replica has the answers of all that it can reach. */
    private static final Duration ASKING = Duration.ofSeconds(1);

    private record Spell(Duration length, BiPredicate<String, String> isBlocked) {
        boolean parts(String one, String other) {
            return isBlocked.test(one, other) || isBlocked.test(other, one);
        }
    }

    private final List<Spell> spells = new ArrayList<>();

    /** By node, how many spells came before each of its restarts. */
    private final Map<String, List<Integer>> restarts = new HashMap<>();

    void passed(Duration length, BiPredicate<String, String> isBlocked) {
        spells.add(new Spell(length, isBlocked));
    }

    void restarted(String node) {
        restarts.computeIfAbsent(node, _ -> new ArrayList<>()).add(spells.size());
    }

    /** Whether the node restarted too late to hear the lost one, and too soon for that to have lost its vote. */
    boolean mayWaitAtTheGate(String node, String other, String lost) {
        List<Integer> own = restarts.get(node);
        if (own == null) {
            return false;
        }
        List<Spell> before = spells.subList(
                0, Math.min(own.getFirst(), restarts.getOrDefault(other, own).getFirst()));
        List<Spell> after = spells.subList(own.getLast(), spells.size());
        return !lasts(after, ASKING, spell -> !spell.parts(node, lost))
                && !lasts(
                        before,
                        DROPPING,
                        spell -> spell.parts(node, lost) && spell.parts(other, lost) && !spell.parts(node, other));
    }

    /** Whether the node was cut off for long enough to lose its vote, while the other and the lost one could take it. */
    boolean mayHaveLostItsVote(String node, String other, String lost) {
        return lasts(
                spells,
                SILENCE,
                spell -> (spell.parts(node, other) || spell.parts(node, lost)) && !spell.parts(other, lost));
    }

    private static boolean lasts(List<Spell> some, Duration least, Predicate<Spell> state) {
        return some.stream()
                        .filter(state)
                        .mapToLong(spell -> spell.length.toNanos())
                        .sum()
                >= least.toNanos();
    }
}
