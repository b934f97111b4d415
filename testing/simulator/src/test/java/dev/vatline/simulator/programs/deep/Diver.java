package dev.vatline.simulator.programs.deep;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Does one operation at the bottom of a deep stack. */
public interface Diver extends Remote {
    /** All that a turn can ask of the runtime, and JDK calls that initialize classes or fill caches. */
    enum Operation {
        NOTHING,
        GET,
        SCAN,
        SCAN_BACKWARD,
        PREFIX,
        PUT,
        REMOVE,
        CALL,
        TELL,
        PIPELINE,
        OUTCOME,
        RESOLVE,
        REJECT,
        MAKE_OBJECT,
        EXPORT,
        STEP,
        TIMER,
        WHEN_CUT,
        ROOM,
        RENEW,
        IDENTIFY,
        LOOKUP,
        CREATE,
        FORMAT,
        ZONE,
        DIGEST
    }

    /** What the stack is made of. */
    enum Descent {
        /** The program's own calls, through streams. */
        OWN,
        /** Functions that the JDK has composed, which no meter sees. */
        JDK,
        /** All of the stack. The operation is then tried at each depth on the way out, until it fits. */
        CATCHING
    }

    Promise<Integer> dive(Operation operation, Descent descent, int levels);

    Promise<Void> fill(int from, int count);

    Promise<Integer> countRows();

    Promise<Integer> countDives();

    Promise<Diver> self();

    void hear();
}
