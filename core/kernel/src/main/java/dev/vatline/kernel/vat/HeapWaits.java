package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.order.HeapClaims;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.Transit;
import dev.vatline.kernel.store.Store;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.List;

/**
 * Has a turn with very many references wait while other kernels' batches hold theirs. Each such turn may use the node's whole heap.
 * One that must wait has no effect, and runs again once its vat has been given the memory. A call or an answer that brings very many
 * references waits before it is read, and a client's request before it runs.
 */
public final class HeapWaits {
    private final Store store;
    private final Transit transit;
    private final HeapClaims heap;

    HeapWaits(Store store, Protocol protocol) {
        this.store = store;
        transit = protocol.transit;
        heap = protocol.heapClaims;
    }

    /** Whether a vat still lacks the memory for its last turn. It then pauses. */
    public boolean holdsUp(Vat vat) {
        if (vat.awaitedHeapBytes == 0) {
            return false;
        }
        boolean waits = !claims(vat.id, vat.awaitedHeapBytes);
        TimeWaits.noteHeapWait(vat, waits, store.timeMillis());
        vat.isShortOfHeap |= waits;
        return waits;
    }

    /** Whether a vat lacks the memory to adopt these copies, with the answers that they have gained. It then pauses. */
    public boolean putsOff(Vat vat, List<Copy> copies) {
        if (copies.isEmpty()) {
            return false;
        }
        // Looking for their answers takes memory too.
        long ownBytes = HeapClaims.weigh(copies);
        return putsOff(vat, ownBytes)
                || (Copy.hasTickets(copies) && putsOff(vat, ownBytes + transit.weighAnswersTo(copies)));
    }

    private boolean putsOff(Vat vat, long adoptedBytes) {
        // A host passes on what it is given, in a turn that cannot wait.
        long bytes = (Names.isSystemVat(vat.id) ? 2 : 1) * adoptedBytes;
        if (claims(vat.id, bytes)) {
            return false;
        }
        vat.awaitedHeapBytes = bytes;
        return holdsUp(vat);
    }

    /** Whether a session's request of this weight may run now. Unlike turns, requests go on coming when their batch is full. */
    public boolean admitsRequest(long session, long bytes) {
        return heap.isLight(bytes) || (!store.isBatchFull() && claims(session, bytes));
    }

    public boolean claims(long vat, long bytes) {
        return heap.claims(vat, bytes);
    }

    /** About what the entries of a turn's references take. It fetches none of them. */
    public long entryBytes(List<Act> acts, Outcome outcome, long object, Rules.Rights rights) {
        long references = 2L * outcome.references().length;
        for (int i = 0; i < acts.size(); i++) {
            references += entries(acts.get(i), object, rights);
        }
        return references * Caps.REFERENCE_BYTES;
    }

    /** As a switch with a guard inside the loop, this could not always be optimized, and was then left to the interpreter. */
    private long entries(Act act, long object, Rules.Rights rights) {
        if (act instanceof Act.Send send) {
            return 2L * send.message().references().length;
        } else if (act instanceof Act.Save(long saved, Value state)) {
            long[] references = state.references();
            return saved == object && !heap.isLight((long) references.length * Caps.REFERENCE_BYTES)
                    ? Rules.notSavedBefore(rights, references).length
                    : references.length;
        } else if (act instanceof Act.Await await) {
            return Math.max(await.message().references().length, await.promises().length);
        } else if (act instanceof Act.Answer answer) {
            return 2L * answer.outcome().references().length;
        }
        return (act instanceof Act.Resolve ? 2L : 1L) * HeldTurn.valueOf(act).references().length;
    }
}
