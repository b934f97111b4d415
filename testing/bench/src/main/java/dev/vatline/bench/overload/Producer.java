package dev.vatline.bench.overload;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** One connection's worth of the flood. */
interface Producer extends Remote {
    /** Sends its next messages to the dam's promise. It answers when they have reached the dam's kernel. */
    Promise<Void> send(int messages);

    /** A producer's vat. */
    final class Saved extends Durable<Void> implements Producer {
        private final Dam dam;
        private final Sink sink;
        private final long seed;
        private final int number;
        private long sent;

        Saved(Dam dam, long seed, int number) {
            this.dam = dam;
            this.sink = dam.sink();
            this.seed = seed;
            this.number = number;
        }

        @Override
        public Promise<Void> send(int messages) {
            for (int i = 0; i < messages; i++, sent++) {
                sink.take(number, sent, Sink.content(seed, number, sent, Sink.MESSAGE_BYTES));
            }
            return dam.ping();
        }
    }
}
