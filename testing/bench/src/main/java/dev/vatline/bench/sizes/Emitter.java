package dev.vatline.bench.sizes;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Counts its calls, and can emit each count. */
public interface Emitter extends Remote {
    /** About as large as a line of a statement. */
    record Line(long count, String text) {}

    /** With an empty topic it emits nothing, and counts nothing. */
    Promise<Long> count(String topic);

    /** An emitter in a vat. */
    final class Saved extends Durable<Void> implements Emitter {
        private long calls;
        private long emitted;

        @Override
        public Promise<Long> count(String topic) {
            if (!topic.isEmpty()) {
                emit(topic, new Line(++emitted, "DE89370400440532013000 pays GB82WEST12345698765432 EUR 1.25"));
            }
            return Promise.of(++calls);
        }
    }
}
