package dev.vatline.bench.surge;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.bench.calls.Counter;
import java.util.List;

/** Makes calls when it is told to, whether or not its earlier ones have been answered. */
interface Source extends Remote {
    /** Makes its next calls. It answers after the last of them, with the number of wrong answers so far. */
    Promise<Long> fire(int calls);

    /** The number of right answers. */
    Promise<Long> right();

    /** What a source does later. */
    interface Steps {
        void check(Promise<Long> count, long expected);

        Promise<Long> checkLast(Promise<Long> count, long expected);
    }

    /** A source's vat. Nobody else calls its counters, so it knows what each must answer. */
    final class Saved extends Durable<Steps> implements Source, Steps {
        private final List<Counter> counters;
        private long sent;
        private long right;
        private long wrong;

        Saved(List<Counter> counters) {
            this.counters = counters;
        }

        @Override
        public Promise<Long> fire(int calls) {
            for (int left = calls - 1; ; left--) {
                long expected = sent / counters.size() + 1;
                Promise<Long> count =
                        counters.get((int) (sent++ % counters.size())).increment(new byte[Counter.PAYLOAD_BYTES]);
                if (left == 0) {
                    return after(count).checkLast(count, expected);
                }
                after(count).check(count, expected);
            }
        }

        @Override
        public void check(Promise<Long> count, long expected) {
            if (count.succeeded() && count.get() == expected) {
                right++;
            } else {
                wrong++;
            }
        }

        @Override
        public Promise<Long> checkLast(Promise<Long> count, long expected) {
            check(count, expected);
            return Promise.of(wrong);
        }

        @Override
        public Promise<Long> right() {
            return Promise.of(right);
        }
    }
}
