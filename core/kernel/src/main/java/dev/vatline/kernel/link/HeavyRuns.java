package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.store.Table;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Stores which of one link's unacknowledged frames are heavy flows'. So light frames still pass a flood when all must go
 * again, also under a new leader. A link with only light flows has no rows here.
 */
final class HeavyRuns {
    /** Bundles with consecutive positions, in one of the {@link SendQueue}'s queues. */
    record Run(long queue, long firstSequence, long lastSequence, long cost) {
        void write(Encoder out) {
            out.number(queue).number(firstSequence).number(lastSequence).number(cost);
        }

        static Run read(Decoder in) {
            return new Run(in.number(), in.amount(), in.amount(), in.amount());
        }
    }

    /** How much room there is, beside that for the bundle that is being filled. */
    enum Room {
        AMPLE,
        SCARCE,
        NONE
    }

    private final Table<Run> rows;
    private final int peer;
    /** That bounds what a new leader reads, and the gaps that the receiver must remember. */
    private final int mostRuns;

    private long head;
    private long tail;

    /** With the usual {@code partBytes} it has room for 16,384 runs. */
    HeavyRuns(Table<Run> rows, int peer, int partBytes) {
        this.rows = rows;
        this.peer = peer;
        mostRuns = partBytes / 8;
        long[] indexes = rows.minors(peer, 0, Integer.MAX_VALUE);
        head = indexes.length == 0 ? 0 : indexes[0];
        tail = head + indexes.length;
    }

    Room room() {
        long runs = tail - head + 2;
        return runs > mostRuns ? Room.NONE : runs > mostRuns / 2 ? Room.SCARCE : Room.AMPLE;
    }

    List<Run> all() {
        return LongStream.range(head, tail).mapToObj(this::get).toList();
    }

    /** Adds the link's newest bundle. */
    void add(long queue, Bundle bundle) {
        Run last = head == tail ? null : get(tail - 1);
        if (last != null && last.queue == queue && last.lastSequence + 1 == bundle.firstSequence()) {
            long cost = last.cost + bundle.costFrom(0);
            rows.put(peer, tail - 1, new Run(queue, last.firstSequence, bundle.lastSequence(), cost));
        } else {
            rows.add(peer, tail++, new Run(queue, bundle.firstSequence(), bundle.lastSequence(), bundle.costFrom(0)));
        }
    }

    /** Forgets the link's oldest bundle, and returns its queue. */
    long remove(Bundle bundle) {
        Run first = head == tail ? null : get(head);
        if (first == null || first.firstSequence != bundle.firstSequence()) {
            return SendQueue.SHARED;
        }
        if (first.lastSequence == bundle.lastSequence()) {
            rows.remove(peer, head++);
        } else {
            long cost = first.cost - bundle.costFrom(0);
            rows.put(peer, head, new Run(first.queue, bundle.lastSequence() + 1, first.lastSequence, cost));
        }
        return first.queue;
    }

    private Run get(long index) {
        return Objects.requireNonNull(rows.peek(peer, index));
    }
}
