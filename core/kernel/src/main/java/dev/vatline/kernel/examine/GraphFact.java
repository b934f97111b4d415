package dev.vatline.kernel.examine;

import dev.vatline.kernel.store.Key;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** What one row of a consistent cut says about which objects are alive, or what waits for what. See {@link ObjectGraph} and {@link WaitGraph}. */
public sealed interface GraphFact {
    /** Something is on its way to this object or resolver. */
    record Alive(long name) implements GraphFact {}

    /** A vat whose rows may be in two kernels, or in none. */
    record MovingVat(long vat) implements GraphFact {}

    /** An object's count. */
    record Counted(long object, long vat, long count) implements GraphFact {}

    /**
     * A c-list entry for an object, or for a settled promise.
     *
     * @param outcome what the promise's value mentions
     * @param ways the kernels that may have a frame which its handle follows
     */
    record Held(long holder, long name, long weight, long mentions, long[] outcome, Optional<List<Integer>> ways)
            implements GraphFact {}

    /** What an object's fields, or one row of its tables, mention. */
    record Mentioned(long owner, long[] names) implements GraphFact {}

    /** Something that can go on if any of its {@code parts} can. A part that no {@link Waits} explains always can. */
    record Shared(Key node, long parts) implements GraphFact {}

    /** A step with no timeout, which runs once {@code missing} of its waits have ended. */
    record Step(Key node, long vat, long missing) implements GraphFact {}

    /** Some of a node's parts go on only if another node does. A resolver's weight has {@code ways}, as in {@link Held}. */
    record Waits(Key node, Key on, long parts, Optional<List<Integer>> ways) implements GraphFact {
        public Waits(Key node, Key on, long parts) {
            this(node, on, parts, Optional.empty());
        }
    }

    /** What must be assumed beside this fact if a cut lacks some kernels, since the frames in those cannot be seen. */
    default Optional<Alive> doubtWithout(Predicate<Integer> absent) {
        return switch (this) {
            case Held held when leadsThrough(held.ways, absent) -> Optional.of(new Alive(held.name));
            case Waits waits when leadsThrough(waits.ways, absent) -> Optional.of(new Alive(waits.node.major()));
            default -> Optional.empty();
        };
    }

    private static boolean leadsThrough(Optional<List<Integer>> ways, Predicate<Integer> kernels) {
        return ways.isPresent() && ways.get().stream().anyMatch(kernels);
    }
}
