package dev.vatline.simulator.random;

import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;

/** Some nodes that a run loses for good. They are only cut off, so they run on. */
interface Loss {
    String name();

    /** Plays the faults that lead up to it. It leaves none, except that these nodes are cut off. */
    void strike();

    void isolate();

    /** What an operator asks of the map. */
    MetadataChange.Abandon abandonment(Health health);
}
