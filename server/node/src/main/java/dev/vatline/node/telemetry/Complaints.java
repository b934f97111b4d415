package dev.vatline.node.telemetry;

import dev.vatline.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs what other parties did wrong, but not so often that they could fill the disk. It belongs to one loop. */
public final class Complaints {
    private static final Logger LOG = LoggerFactory.getLogger(Complaints.class);
    private static final int MOST_PER_SECOND = 2;

    private final Loop loop;
    private long second;
    private int count;

    public Complaints(Loop loop) {
        this.loop = loop;
    }

    public void log(String complaint) {
        long now = loop.steadyMillis() / 1000;
        count = now == second ? count + 1 : 1;
        second = now;
        if (count <= MOST_PER_SECOND) {
            LOG.warn("{}", complaint);
        }
    }
}
