package dev.vatline.log.store;

import dev.vatline.log.store.FinalBatches.Step;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * The tentative batches that a new leader finds undecided. Its store lacks them until it keeps them, so making them void
 * costs nothing. The plain batches among them touch none of their rows, and are in the store from the start.
 */
public final class InheritedBatches {
    private final ReplicaRows store;
    private final BatchApplier applier;
    private final BiConsumer<Long, View> cuts;
    private List<Step> steps;

    InheritedBatches(List<Step> steps, ReplicaRows store, BiConsumer<Long, View> cuts) {
        this.steps = steps;
        this.store = store;
        this.cuts = cuts;
        applier = new BatchApplier(store);
        steps.stream().filter(step -> step.note() == null).forEach(this::apply);
    }

    public boolean isDecided() {
        return steps.isEmpty();
    }

    /** Oldest first. */
    public List<byte[]> notes() {
        return steps.stream().map(Step::note).filter(Objects::nonNull).toList();
    }

    /** Applies the first so many, forgets the rest, and returns the final mark that says so. */
    public long keep(int count) {
        long finalIndex = 0;
        int left = count;
        for (Step step : steps) {
            if (step.note() == null) {
                CutMark.viewedIn(step).ifPresent(cut -> cuts.accept(cut, store.view()));
            } else if (left-- > 0) {
                apply(step);
                finalIndex = step.index();
            } else {
                break;
            }
        }
        steps = List.of();
        return finalIndex;
    }

    /** The store as it would be if all of them were kept. Any of them may have been confirmed. */
    public View view() {
        return store.viewAfter(steps.stream()
                .filter(step -> step.note() != null)
                .map(Step::parts)
                .toList());
    }

    private void apply(Step step) {
        var _ = store.logged(step.parts());
        applier.apply(step.parts());
    }
}
