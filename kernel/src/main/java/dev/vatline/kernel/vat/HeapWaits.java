package dev.vatline.kernel.vat;

import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Act;

/**
 * Has a turn with very many references wait while other kernels' batches hold theirs. Each such turn may use the node's whole heap.
 * One that must wait has no effect, and runs again once its vat has been given the memory.
 */
public final class HeapWaits {
    private static final long POLL_MILLIS = 10;

    public Pressure pressure = Pressure.NONE;

    private final Store store;
    private final long nodeBytes;

    /** All the node's kernels can take this much at once. */
    private final long freeBytes;

    HeapWaits(Store store, Caps caps) {
        this.store = store;
        nodeBytes = caps.nodeBytes();
        freeBytes = caps.heapBytes() / 4;
    }

    /** Whether a vat still lacks the memory for its last turn. It then pauses. */
    public boolean holdsUp(Vat vat) {
        if (vat.awaitedHeapBytes == 0 || claims(vat, vat.awaitedHeapBytes)) {
            return false;
        }
        vat.pauseMillis = POLL_MILLIS;
        return true;
    }

    boolean claims(Vat vat, long bytes) {
        if (bytes <= freeBytes) {
            return true;
        }
        // A batch must follow, to give the memory back.
        store.noteChange();
        return pressure.claimsHeap(vat.id, (int) Math.min(100, Math.ceilDiv(bytes, nodeBytes / 100)));
    }

    /** About what the entries of a turn's references take. It fetches none of them. */
    long entryBytes(Turn turn, long object, Rules.Rights rights) {
        long references = 2L * turn.outcome().references().length;
        for (Act act : turn.acts()) {
            long count = HeldTurn.valueOf(act).references().length;
            references += switch (act) {
                case Act.Send _, Act.Resolve _ -> 2 * count;
                case Act.Save save
                when save.object() == object && count * Caps.REFERENCE_BYTES > freeBytes ->
                    Rules.notSavedBefore(rights, save.state().references()).length;
                case Act.Await await -> Math.max(count, await.promises().length);
                default -> count;
            };
        }
        return references * Caps.REFERENCE_BYTES;
    }
}
