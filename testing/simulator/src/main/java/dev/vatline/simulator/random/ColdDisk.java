package dev.vatline.simulator.random;

import dev.vatline.base.RowFetcher;
import java.util.List;
import java.util.SplittableRandom;

/** Has turns wait for their rows at random, though a run's few rows are all in memory. Fetches take the node's own way. */
final class ColdDisk implements RowFetcher {
    private final RowFetcher real;
    private final SplittableRandom dice;

    ColdDisk(RowFetcher real, long seed) {
        this.real = real;
        dice = new SplittableRandom(seed);
    }

    @Override
    public boolean isSlow() {
        return dice.nextInt(10) > 0;
    }

    @Override
    public boolean isAtHand(Read read) {
        return real.isAtHand(read) && dice.nextInt(3) == 0;
    }

    @Override
    public void fetch(List<Read> reads, Runnable then) {
        fetch(reads, dice.nextInt(4), then);
    }

    private void fetch(List<Read> reads, int repeats, Runnable then) {
        real.fetch(reads, repeats == 0 ? then : () -> fetch(reads, repeats - 1, then));
    }
}
