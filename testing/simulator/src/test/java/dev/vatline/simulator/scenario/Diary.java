package dev.vatline.simulator.scenario;

import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What objects heard and did, in order, with the simulated time. */
final class Diary {
    private record Entry(long nanos, String label, String word) {}

    private final World world;
    private final List<Entry> entries = new ArrayList<>();

    Diary(World world) {
        this.world = world;
    }

    void write(String label, String word) {
        entries.add(new Entry(world.nowNanos(), label, word));
        world.trace().note(label + ": " + word);
    }

    List<String> of(String label) {
        return entries.stream()
                .filter(entry -> entry.label.equals(label))
                .map(Entry::word)
                .toList();
    }

    Duration between(String earlier, String later) {
        return Duration.ofNanos(nanosOf(later) - nanosOf(earlier));
    }

    private long nanosOf(String word) {
        return entries.stream()
                .filter(entry -> entry.word.equals(word))
                .findFirst()
                .orElseThrow(() -> world.failure("nobody noted \"" + word + "\""))
                .nanos();
    }
}
