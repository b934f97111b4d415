package dev.vatline.node.drive;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The part of a node's heap that its kernels' heavy turns hold until their batches commit. Vats get it in the order that they ask. */
public final class HeapBudget {
    /** A turn that needs more goes alone. */
    private static final int SHARED_PERCENT = 50;

    /** A vat that has not asked for this long has ended, or left. */
    private static final long LAPSE_NANOS = 2_000_000_000L;

    /** When each waiting vat last asked. */
    private final SequencedMap<Long, Long> waiting = new LinkedHashMap<>();

    private int claimed;

    /** One kernel's claims. Only its loop uses it. */
    final class Seat {
        /** A heavy turn fills its batch, so one batch's claims do not add up. */
        private int unsealed;

        private int held;

        boolean claim(long vat, int percent, long nowNanos) {
            synchronized (HeapBudget.this) {
                waiting.put(vat, nowNanos);
                while (nowNanos - waiting.firstEntry().getValue() > LAPSE_NANOS) {
                    waiting.pollFirstEntry();
                }
                int others = claimed - unsealed;
                boolean fits = others == 0 || others + percent <= SHARED_PERCENT;
                if (percent > unsealed && !(fits && waiting.firstEntry().getKey() == vat)) {
                    return false;
                }
                waiting.remove(vat);
                int more = Math.max(0, percent - unsealed);
                unsealed += more;
                held += more;
                claimed += more;
                return true;
            }
        }

        /** Returns what to {@link #release} once the batch has committed. */
        int seal() {
            int sealed = unsealed;
            unsealed = 0;
            return sealed;
        }

        void release(int percent) {
            int freed = Math.min(percent, held);
            if (freed > 0) {
                held -= freed;
                synchronized (HeapBudget.this) {
                    claimed -= freed;
                }
            }
        }

        void close() {
            unsealed = 0;
            release(held);
        }
    }
}
