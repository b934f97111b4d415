package dev.vatline.audit.versions;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Duration;
import java.util.List;

/** Writes down which version of the program ran each of its turns. */
public interface Meter extends Remote {
    /** The three turns of a lap. */
    enum Leg {
        CALL,
        STEP,
        RELAY
    }

    /**
     * One turn.
     *
     * @param turns from a field that the second version renames
     * @param ownTurns from a field that only the running version has
     */
    record Mark(int lap, Leg leg, int version, int turns, long ownTurns) {}

    /** Marks the call, then a step after the delay, and then has the other meter mark the relay. */
    Promise<Void> lap(int lap, Duration delay, Meter other);

    Promise<Void> relay(int lap);

    Promise<List<Mark>> read();
}
