package dev.vatline.simulator.machine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Names, and the changes to them that are not synced. A loss of power keeps any of those, in any combination. */
final class SimulatedFolder implements Inode {
    private final NavigableMap<String, Inode> visible = new TreeMap<>();
    private final NavigableMap<String, Inode> stored = new TreeMap<>();
    private final List<Consumer<Map<String, Inode>>> unsynced = new ArrayList<>();

    @Nullable
    Inode get(String name) {
        return visible.get(name);
    }

    List<String> names() {
        return List.copyOf(visible.keySet());
    }

    void change(Consumer<Map<String, Inode>> change) {
        change.accept(visible);
        unsynced.add(change);
    }

    void sync() {
        unsynced.forEach(change -> change.accept(stored));
        unsynced.clear();
    }

    @Override
    public void losePower(RandomGenerator random) {
        unsynced.removeIf(_ -> random.nextBoolean());
        sync();
        visible.clear();
        visible.putAll(stored);
        visible.values().forEach(inode -> inode.losePower(random));
    }

    @Override
    public boolean corrupt(RandomGenerator random) {
        List<Inode> children = new ArrayList<>(visible.values());
        Collections.shuffle(children, random);
        return children.stream().anyMatch(child -> child.corrupt(random));
    }

    @Override
    public boolean hidesDamage() {
        return visible.values().stream().anyMatch(Inode::hidesDamage);
    }

    @Override
    public void readRightly() {
        visible.values().forEach(Inode::readRightly);
    }

    @Override
    public SimulatedFolder copy() {
        SimulatedFolder copy = new SimulatedFolder();
        visible.forEach((name, inode) -> copy.visible.put(name, inode.copy()));
        copy.stored.putAll(copy.visible);
        return copy;
    }

    @Override
    public long bytes() {
        return visible.values().stream().mapToLong(Inode::bytes).sum();
    }
}
