package dev.vatline.runtime.vat;

import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;

/**
 * Turns a turn that runs out of heap into a failure, since it would otherwise end each node that tried it. The error
 * strikes whoever allocates next, so the turn is first given a second try, alone and after a collection. A turn changes
 * nothing until it has ended, so it can be tried twice.
 */
public final class OutOfMemoryRetry implements Programs {
    /** Held for the second try. */
    private static final Object LAST_TRY = new Object();

    private final Programs programs;

    /** Ends a turn that ran out of heap twice. */
    private static final class TurnAborted extends Error {
        TurnAborted() {
            super("the turn was undone because it asked for more memory than there is", null, false, false);
        }
    }

    public OutOfMemoryRetry(Programs programs) {
        this.programs = programs;
    }

    /** What a turn that threw fails with. If the turn is to be tried again, this throws. */
    static Throwable blame(Throwable error) {
        if (!(error instanceof OutOfMemoryError exhausted)) {
            return error;
        }
        if (!Thread.holdsLock(LAST_TRY)) {
            throw exhausted;
        }
        return new TurnAborted();
    }

    @Override
    public Turn run(Delivery delivery) {
        try {
            return programs.run(delivery);
        } catch (OutOfMemoryError exhausted) {
            synchronized (LAST_TRY) {
                System.gc();
                Runtime jvm = Runtime.getRuntime();
                if (jvm.totalMemory() - jvm.freeMemory() > jvm.maxMemory() / 4 * 3) {
                    // The node is to blame, and not the turn. It exits, and another runs the turn.
                    throw exhausted;
                }
                return programs.run(delivery);
            }
        }
    }
}
