package dev.vatline.kernel.link;

import java.util.List;
import java.util.function.BooleanSupplier;

/** What one packet uses of its link's grant. An answer that is free takes its part off its own chunk's cost, and off no other's. */
final class GrantUse {
    long bytes;
    long frames;

    private final BooleanSupplier takesFreeAnswer;

    GrantUse(BooleanSupplier takesFreeAnswer) {
        this.takesFreeAnswer = takesFreeAnswer;
    }

    /** @param opened the new frames that the chunk has completed */
    void add(Chunk chunk, List<Envelope> opened) {
        long roughCost = 0;
        long freeCost = 0;
        frames += chunk.endedFrames();
        for (Envelope envelope : opened) {
            roughCost += envelope.roughCost();
            if (envelope.isSmallAnswer() && takesFreeAnswer.getAsBoolean()) {
                freeCost += envelope.roughCost();
                frames--;
            }
        }
        bytes += chunk.cost() - chunk.cost() * freeCost / Math.max(1, roughCost);
    }
}
