package dev.vatline.kernel.vat;

import dev.vatline.base.RowFetcher.Read;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Act;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that a vat should {@linkplain DiskWaits wait for}. A real turn ends at the first that is not in memory. That turn and the
 * calls behind it then run once as {@linkplain dev.vatline.kernel.turn.Delivery#isScout scouts}, so that all their rows are fetched together.
 */
final class Scouting {
    static final byte FIRST_BITS = 3;

    private static final byte MOST_BITS = 7;

    /** No further call is scouted after this long. */
    private static final long MOST_NANOS = 2_000_000;

    private static final int LARGEST_MESSAGE_BYTES = 64 << 10;

    private final DiskWaits waits;
    private final ObjectStore heap;
    private final Vat vat;
    private final int room;

    /** By their first keys. */
    private final Map<ByteBuffer, Read> reads = new LinkedHashMap<>();

    private int misses;

    Scouting(DiskWaits waits, ObjectStore heap, Vat vat) {
        this.waits = waits;
        this.heap = heap;
        this.vat = vat;
        room = waits.room();
    }

    /** Whether a read needs no disk, as null does not. If it does, it is noted. */
    boolean isAtHand(@Nullable Read read) {
        if (read == null || waits.fetcher.isAtHand(read)) {
            return true;
        }
        misses++;
        if (reads.size() < room) {
            reads.putIfAbsent(ByteBuffer.wrap(read.from()), read);
        }
        return false;
    }

    /** Notes the old rows that would be read as a turn takes effect. */
    void noteWrites(long object, Turn turn) {
        for (Act act : turn.acts()) {
            if (act instanceof Act.Put put && put.object() == object) {
                var _ = isAtHand(heap.readOf(vat.id, put));
            }
        }
    }

    boolean hasMissed() {
        return misses > 0;
    }

    /** Scouts the first calls in the vat's inbox, and has it wait. It scouts more the next time if that found much, and fewer if not. */
    void finish(long object, Vats vats, Consumer<Call> scout) {
        long endNanos = waits.pressure.nanos() + MOST_NANOS;
        long end = Math.min(vat.inbox.tail(), vat.inbox.head() + (1 << vat.scoutedBits));
        int before = reads.size();
        long index = vat.inbox.head();
        for (; index < end && reads.size() < room && waits.pressure.nanos() - endNanos < 0; index++) {
            if (vats.inboxes.get(vat.id, index) instanceof Mail.Delivery(Call call)
                    && call.steps().first().value().sizeBytes() <= LARGEST_MESSAGE_BYTES) {
                scout.accept(call);
            }
        }
        long scouted = index - vat.inbox.head();
        if (8L * (reads.size() - before) < scouted) {
            vat.scoutedBits = (byte) Math.max(1, vat.scoutedBits - 1);
        } else if (scouted == 1 << vat.scoutedBits) {
            vat.scoutedBits = (byte) Math.min(MOST_BITS, vat.scoutedBits + 1);
        }
        waits.start(vat.id, object, List.copyOf(reads.values()));
    }
}
