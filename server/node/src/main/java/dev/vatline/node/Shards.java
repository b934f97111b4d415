package dev.vatline.node;

import dev.vatline.node.metadata.GroupLoops;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A node's shards, one for each loop, and the ways to reach them from any loop. */
record Shards(List<NodeLoop> all, GroupLoops groups) {
    NodeLoop first() {
        return all.getFirst();
    }

    NodeLoop of(int group) {
        return all.get(groups.of(group));
    }

    /** Runs a task on every shard's loop. */
    void tell(Consumer<NodeLoop> task) {
        all.forEach(shard -> shard.loop.execute(() -> task.accept(shard)));
    }

    /** The same, and gives their results to {@code then} on the first. */
    <T> void ask(BiConsumer<NodeLoop, Consumer<T>> task, Consumer<List<T>> then) {
        List<T> results = new ArrayList<>();
        Consumer<T> gather = result -> first().loop.execute(() -> {
            results.add(result);
            if (results.size() == all.size()) {
                then.accept(results);
            }
        });
        tell(shard -> task.accept(shard, gather));
    }
}
