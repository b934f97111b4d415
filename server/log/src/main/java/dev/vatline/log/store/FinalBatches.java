package dev.vatline.log.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.raft.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log's committed entries, and gives out each batch once it and all before it are decided.
 *
 * <p>A <em>final mark</em> is an index: the tentative batches up to there are final. A plain batch is never void.
 */
public final class FinalBatches {
    /**
     * What one entry, with the pieces before it, does to the rows.
     *
     * @param parts a {@link Batch}, or none if it changes nothing
     * @param note null unless it is a tentative batch
     * @param isInVoid whether it lies between a void batch and that batch's decision. A reader cannot start again after it.
     */
    public record Step(long index, List<byte[]> parts, byte @Nullable [] note, boolean isInVoid) {}

    private final ArrayDeque<Step> decided = new ArrayDeque<>();

    /** The first is a tentative batch that no mark covers. */
    private final ArrayDeque<Step> held = new ArrayDeque<>();

    private List<byte[]> parts = new ArrayList<>();

    /** The payload of a {@link LogEntry.Kind#TENTATIVE}. */
    public static byte[] tentative(long finalIndex, byte[] note, byte[] lastPart) {
        return new Encoder().number(finalIndex).bytes(note).bytes(lastPart).finish();
    }

    /** The payload of a {@link LogEntry.Kind#DECISION}. */
    public static byte[] decision(long finalIndex) {
        return new Encoder().number(finalIndex).finish();
    }

    /** Takes the next entry. The first must follow a checkpoint, or a step that is not in a void. */
    public void add(LogEntry entry) {
        switch (entry.kind()) {
            case PART -> parts.add(entry.payload());
            case BATCH -> {
                parts.add(entry.payload());
                end(entry, null);
            }
            case TENTATIVE -> {
                Decoder in = new Decoder(entry.payload());
                markFinal(in.amount());
                byte[] note = in.bytes();
                parts.add(in.bytes());
                end(entry, note);
            }
            case DECISION -> {
                decide(Decoder.whole(entry.payload(), Decoder::amount));
                end(entry, null);
            }
            case TERM, MEMBERS -> {
                parts.clear();
                end(entry, null);
            }
        }
    }

    public boolean hasNext() {
        return !decided.isEmpty();
    }

    /** The next step that is decided, or null. */
    public @Nullable Step poll() {
        return decided.poll();
    }

    /** The steps from the first undecided batch on. */
    public List<Step> undecided() {
        return List.copyOf(held);
    }

    void decide(long finalIndex) {
        markFinal(finalIndex);
        while (!held.isEmpty()) {
            Step step = held.remove();
            decided.add(new Step(step.index, isVoid(step) ? List.of() : step.parts, step.note, true));
        }
    }

    private static boolean isVoid(Step afterLastMark) {
        return afterLastMark.note != null;
    }

    private void end(LogEntry entry, byte @Nullable [] note) {
        held.add(new Step(entry.index(), parts, note, false));
        parts = new ArrayList<>(1);
        markFinal(0);
    }

    private void markFinal(long finalIndex) {
        while (!held.isEmpty() && isFinal(held.element(), finalIndex)) {
            decided.add(held.remove());
        }
    }

    private static boolean isFinal(Step step, long finalIndex) {
        return step.note == null || step.index <= finalIndex;
    }
}
