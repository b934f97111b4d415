package dev.vatline.bench.fault;

import dev.vatline.bench.chain.ChainBench.Shape;
import java.util.Locale;

/** What befalls the node that leads the busiest account. */
public enum Mishap {
    /** Its process ends with no warning, and its connections close. */
    KILL,
    /** Its process freezes, and its connections stay open. */
    PAUSE,
    /** Each sync of its logs takes 300 ms. */
    SLOW_DISK,
    /** It runs for half of the time. */
    SLOW_NODE,
    /** It and all the others restart in turn, as the manual says to do that. */
    RESTART_ALL,
    /** It reaches only its own region. */
    UPLINK,
    /** It and another node of its region lose each other. */
    PAIR,
    /** Every node of its zone freezes. */
    ZONE,
    /** Its process ends, and so does that of another replica of its kernel: the one beside it, if there is one. */
    TWO,
    /** Every process of its region ends. */
    REGION,
    /** Every process of the cluster ends, and all but this one start again at once. */
    POWER;

    /** One whose chains meet this fault. A far chain never passes between two nodes of one region. */
    public Shape usualShape() {
        return this == PAIR ? Shape.NEAR : Shape.FAR;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
