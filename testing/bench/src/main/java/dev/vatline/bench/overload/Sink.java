package dev.vatline.bench.overload;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.bench.load.Mix;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Where the held messages go in the end. It checks the order and the content of each. */
public interface Sink extends Remote {
    int MESSAGE_BYTES = 16 << 10;

    /** The messages that have arrived. */
    record Progress(long taken, long outOfOrder, long damaged) {}

    void take(int producer, long number, byte[] content);

    Promise<Progress> progress();

    /** Random, so that no compression helps. */
    static byte[] content(long seed, int producer, long number, int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        new SplittableRandom(Mix.of(seed, producer, number)).nextBytes(content);
        return content;
    }

    /** The sink's vat. */
    final class Saved extends Durable<Void> implements Sink {
        private final Table<Integer, Long> expected = table();
        private final long seed;
        private long taken;
        private long outOfOrder;
        private long damaged;

        Saved(long seed) {
            this.seed = seed;
        }

        @Override
        public void take(int producer, long number, byte[] content) {
            taken++;
            outOfOrder += expected.getOrDefault(producer, 0L) == number ? 0 : 1;
            damaged += Arrays.equals(content, Sink.content(seed, producer, number, content.length)) ? 0 : 1;
            expected.put(producer, number + 1);
        }

        @Override
        public Promise<Progress> progress() {
            return Promise.of(new Progress(taken, outOfOrder, damaged));
        }
    }
}
