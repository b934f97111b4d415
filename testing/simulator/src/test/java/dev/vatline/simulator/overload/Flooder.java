package dev.vatline.simulator.overload;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Floods others, and holds a flood back. */
interface Flooder extends Remote {
    /** {@code count} messages of about {@code bytes} each, {@code perTurn} in a turn. */
    record Flood(int count, int bytes, int perTurn) {}

    /** What has become of the messages so far. Every other failure is a mistake. */
    record Score(int sent, int answered, int refused, String mistake) {}

    /** A sink whose calls wait until {@link #open}. */
    Sink dam();

    void open(Sink beyond);

    /** Sends as fast as it is allowed to. The result settles with the last turn. */
    Promise<Void> flood(Sink target, Flood flood);

    /** Floods another's dam, and only then asks it to open. */
    Promise<Void> floodThenOpen(Flooder keeper, Sink beyond, Flood flood);

    /** Asks the directory for a new vat in the west every millisecond, with a large argument. */
    void found(int vats, int bytes, boolean pauses);

    /** One call, with nothing else under way. */
    Promise<Integer> ask(Sink sink);

    Promise<Score> score();
}
