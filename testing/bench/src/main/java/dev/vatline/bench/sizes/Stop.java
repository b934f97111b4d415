package dev.vatline.bench.sizes;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One of a ring of objects. */
interface Stop extends Remote {
    /** Refuses a number that is not above the last that this stop has seen. */
    Stop next(long number);

    /** The last number that this stop has seen, and how many. */
    Promise<List<Long>> seen();

    Promise<Void> leadTo(Stop next);

    /** Sends a pipeline to another stop. */
    Promise<List<Long>> send(Stop start, int depth);

    /** A stop in a vat. */
    final class Saved extends Durable<Void> implements Stop {
        private @Nullable Stop next;
        private long last = -1;
        private long count;

        @Override
        public Stop next(long number) {
            if (number <= last) {
                throw new Refusal(number + " came after " + last);
            }
            last = number;
            count++;
            return Objects.requireNonNull(next);
        }

        @Override
        public Promise<List<Long>> seen() {
            return Promise.of(List.of(last, count));
        }

        @Override
        public Promise<Void> leadTo(Stop stop) {
            next = stop;
            return Promise.done();
        }

        @Override
        public Promise<List<Long>> send(Stop start, int depth) {
            return pipeline(start, depth);
        }
    }

    static Promise<List<Long>> pipeline(Stop start, int depth) {
        Stop stop = start;
        for (int number = 0; number < depth; number++) {
            stop = stop.next(number);
        }
        return stop.seen();
    }
}
