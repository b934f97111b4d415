package dev.vatline.simulator.network;

import java.time.Duration;

/**
 * How long a sound network takes, one way.
 *
 * @param handshakeRoundTrips what a new connection costs before its first packet leaves
 */
public record Delays(Duration withinRegion, Duration betweenRegions, int handshakeRoundTrips) {
    public Delays {
        if (withinRegion.isNegative() || betweenRegions.isNegative() || handshakeRoundTrips < 0) {
            throw new IllegalArgumentException("a delay cannot be negative");
        }
    }
}
