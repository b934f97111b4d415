package dev.vatline.simulator.overload;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** The far end of a flood. */
interface Sink extends Remote {
    /** Messages are numbered from one. It fails unless this is the next. */
    Promise<Void> take(int number, byte[] padding);

    Promise<Integer> taken();

    /** An answer of this size. */
    Promise<byte[]> give(int bytes);
}
