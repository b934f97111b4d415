package dev.vatline.simulator.network;

import java.time.Duration;

/**
 * What happens to single packets everywhere. Only packets between kernels and between replicas are ever really lost,
 * duplicated or reordered. Any other packet that is "lost" arrives late, and holds up its connection, as with TCP.
 *
 * @param jitter the most that is added to a packet's delay
 * @param loss the chance of it for each packet, from zero to one, like {@code duplication} and {@code reordering}
 */
public record Weather(Duration jitter, double loss, double duplication, double reordering) {
    public static final Weather CALM = new Weather(Duration.ZERO, 0, 0, 0);

    public Weather {
        if (jitter.isNegative()) {
            throw new IllegalArgumentException("jitter is negative: " + jitter);
        }
        for (double chance : new double[] {loss, duplication, reordering}) {
            if (!(chance >= 0 && chance <= 1)) {
                throw new IllegalArgumentException("a chance is from 0 to 1, not " + chance);
            }
        }
    }
}
