package dev.vatline.oracle.program;

import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.program.Temperament.Habit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The references that one turn has to play with, its dice, and what it keeps at the end. */
final class Hand {
    private static final int MOST_KEPT = 5;

    final Stage stage;
    final Voice voice;
    final Memory memory;
    final SplittableRandom dice;
    private final Set<Ref> lookedAt = new HashSet<>();

    Hand(Stage stage, Memory memory) {
        this.stage = stage;
        voice = stage.voice();
        this.memory = memory;
        dice = new SplittableRandom(memory.temperament.seed() * 1_000_003 + voice.fresh());
    }

    boolean chance(int percent) {
        return dice.nextInt(100) < percent;
    }

    boolean chance(Habit habit, int percent) {
        return memory.temperament.habits().contains(habit) && chance(percent);
    }

    <T> T anyOf(List<T> items) {
        return items.get(dice.nextInt(items.size()));
    }

    String id(String prefix) {
        return prefix + voice.fresh();
    }

    long soon() {
        return voice.timeMillis() + dice.nextLong(2L * memory.temperament.paceMillis());
    }

    void take(Ref ref) {
        memory.refs.remove(ref);
        memory.refs.add(ref);
    }

    /** Notes what a promise has settled to, and perhaps takes what is in it. A resolver in data is only carried. */
    void look(Ref ref) {
        Result outcome = ref.isPromise() && lookedAt.add(ref) ? voice.outcome(ref) : null;
        if (outcome != null) {
            voice.note(new Event.Told(ref, outcome));
            for (Ref inner : outcome.refs()) {
                if (inner.kind() != Ref.Kind.RESOLVER && chance(60)) {
                    take(inner);
                    look(inner);
                }
            }
        }
    }

    List<Ref> untold(List<Ref> refs) {
        return refs.stream()
                .filter(ref -> ref.isPromise() && voice.outcome(ref) == null)
                .toList();
    }

    /** Any reference. Every vat ranks promises alike, so a few of them get most of the traffic. */
    Ref pick() {
        List<Ref> refs = memory.refs;
        if (refs.isEmpty() || chance(10)) {
            return pickObject();
        }
        Ref recent = anyOf(chance(60) ? refs.subList(Math.max(0, refs.size() - 2), refs.size()) : refs);
        return chance(memory.temperament.heatPercent()) ? hottest(recent) : recent;
    }

    Ref pickObject() {
        List<Ref> objects = Stream.concat(
                        memory.anchors.stream(), memory.refs.stream().filter(Ref::isObject))
                .toList();
        return objects.isEmpty() || chance(15) ? stage.self() : anyOf(objects);
    }

    List<Ref> pickSome(int count) {
        return Stream.generate(this::pick).limit(count).toList();
    }

    Ref hottest(Ref otherwise) {
        return memory.refs.stream()
                .filter(ref -> ref.isPromise() && !(voice.outcome(ref) instanceof Result.Failure))
                .min(Comparator.comparingInt(ref -> ref.name().hashCode() * 0x9E3779B9))
                .orElse(otherwise);
    }

    /** Lets some references go, or all if the object is closed, and saves the rest. */
    void save() {
        List<Ref> refs = memory.refs;
        if (memory.open) {
            refs.removeIf(ref -> ref.isPromise()
                    && lookedAt.contains(ref)
                    && chance(
                            switch (voice.outcome(ref)) {
                                case null -> 0;
                                case Result.Reference _ -> memory.temperament.forgetPercent() / 2;
                                case Result.Data _, Result.Failure _ -> 70;
                            }));
            while (refs.size() > MOST_KEPT) {
                refs.remove(dice.nextInt(refs.size()));
            }
        } else {
            refs.clear();
            memory.rights.clear();
        }
        List<Ref> held = new ArrayList<>(refs);
        held.addAll(memory.rows.values());
        // A closed object may be collected unseen, and then no longer holds what is in its rows.
        held.removeIf(ref -> !ref.isPromise() && (!memory.open || ref.equals(stage.self())));
        voice.note(new Event.Holds(stage.self(), held));
        stage.save(memory.write());
    }
}
