package dev.vatline.node.warm;

import dev.vatline.platform.Loop;
import dev.vatline.runtime.program.ProgramCache;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all of a process's replicas share in warming it: its programs, and one rehearsal. Any loop may use it. */
public final class Warmer {
    private static final Logger LOG = LoggerFactory.getLogger(Warmer.class);

    final ProgramCache programs;
    private final Runnable rehearsal;
    private final AtomicBoolean isOwed = new AtomicBoolean(true);
    private volatile boolean isRehearsing;

    /** @param rehearsal blocks, and touches nothing of the node's */
    public Warmer(ProgramCache programs, Runnable rehearsal) {
        this.programs = programs;
        this.rehearsal = rehearsal;
    }

    boolean isRehearsing() {
        return isRehearsing;
    }

    void skipRehearsal() {
        isOwed.set(false);
    }

    void rehearseOnce(Loop loop) {
        if (isOwed.getAndSet(false)) {
            isRehearsing = true;
            long startMillis = loop.steadyMillis();
            loop.offload(rehearsal, failure -> {
                isRehearsing = false;
                if (failure == null) {
                    LOG.info("Warmed up in {} ms", loop.steadyMillis() - startMillis);
                } else {
                    LOG.warn("Could not warm up, so this node's first calls will be slow", failure);
                }
            });
        }
    }
}
