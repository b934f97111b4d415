package dev.vatline.simulator.diagnosis;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Instant;
import java.util.List;

/** One of some objects that hold each other in a ring. A vat's first object also makes them, and keeps the score. */
interface Ring extends Remote {
    /** How a member holds the next. */
    enum Grip {
        FIELD,
        ROWS,
        PROMISE
    }

    /** What a message carries round a ring. Each hop is made in the way that {@code hops} chooses. */
    record Baton(Ring judge, int hops, byte[] load) {}

    /** Makes a ring with a member in each of these vats, sends a baton round it, and lets it go. */
    void race(List<Ring> vats, Grip grip, Baton baton);

    Ring member();

    Promise<Void> hold(Ring next, Grip grip);

    void pass(Baton baton);

    /** Passes the baton to a member that nothing else may hold. */
    void handBack(Ring member, Baton baton);

    void finished();

    Promise<Integer> finishes();

    /** Fails at once, or in a step, until some time. After that it passes the baton. */
    void stumble(boolean inStep, Instant until, Baton baton);
}
