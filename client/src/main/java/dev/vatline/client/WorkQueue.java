package dev.vatline.client;

import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where the program's threads leave work for the loop, and where they are slowed when too much is unsaved. What is {@linkplain
 * Holdback held back} has the limit to itself, so that it cannot block the call that would let it go.
 */
final class WorkQueue {
    private final long limitBytes;
    private final Runnable wake;
    private List<Work> waiting = new ArrayList<>();
    private long unsavedBytes;
    private long heldBytes;

    /** For each draft that was submitted while too much was held, and that has not got past: what its sender waits for. */
    private final Map<Draft, CompletableFuture<Void>> excess = new LinkedHashMap<>();

    private volatile @Nullable CompletableFuture<Void> room;
    private Outcome.@Nullable Failure closed;

    /** @param wake makes the loop call {@link #take} soon */
    WorkQueue(long limitBytes, Runnable wake) {
        this.limitBytes = limitBytes;
        this.wake = wake;
    }

    /** Never blocks. Returns null, or why the client takes no more work. */
    synchronized Outcome.@Nullable Failure submit(Work work) {
        if (closed != null) {
            return closed;
        }
        if (work instanceof Draft draft) {
            unsavedBytes += draft.sizeBytes();
            if (unsavedBytes - heldBytes >= limitBytes && room == null) {
                room = new CompletableFuture<>();
            }
            if (heldBytes >= limitBytes) {
                excess.put(draft, new CompletableFuture<>());
                draft.mayBeExcess = true;
            }
        }
        waiting.add(work);
        if (waiting.size() == 1) {
            wake.run();
        }
        return null;
    }

    /** Null while there is room for more sends. Otherwise it completes when a quarter of the limit is free. */
    @Nullable
    CompletableFuture<Void> room() {
        return room;
    }

    /** Null unless the draft's sender must wait, until the draft gets past or a quarter of the limit on held work is free. */
    synchronized @Nullable CompletableFuture<Void> roomAfter(Draft draft) {
        return excess.get(draft);
    }

    synchronized void held(Draft draft) {
        heldBytes += draft.isHeld ? 0 : draft.sizeBytes();
        draft.isHeld = true;
        makeRoomIfDue();
    }

    /** A draft is not held, or is no longer. */
    void passed(Draft draft) {
        if (!draft.isHeld && !draft.mayBeExcess) {
            return;
        }
        synchronized (this) {
            heldBytes -= draft.isHeld ? draft.sizeBytes() : 0;
            CompletableFuture<Void> sender = excess.remove(draft);
            if (sender != null) {
                sender.complete(null);
            }
            if (hasQuarterFree(heldBytes)) {
                excuseAll();
            }
        }
    }

    synchronized List<Work> take() {
        if (waiting.isEmpty()) {
            return List.of();
        }
        List<Work> taken = waiting;
        waiting = new ArrayList<>();
        return taken;
    }

    synchronized long unsavedBytes() {
        return unsavedBytes;
    }

    /** Drafts of this size have been saved or refused. */
    synchronized void finished(long bytes) {
        unsavedBytes -= bytes;
        makeRoomIfDue();
    }

    /** Refuses further work. What was already submitted can still be taken. */
    synchronized void close(Outcome.Failure reason) {
        if (closed == null) {
            closed = reason;
        }
        makeRoom();
        excuseAll();
    }

    private boolean hasQuarterFree(long usedBytes) {
        return usedBytes <= limitBytes - limitBytes / 4;
    }

    private void excuseAll() {
        excess.values().forEach(sender -> sender.complete(null));
        excess.clear();
    }

    private void makeRoomIfDue() {
        if (hasQuarterFree(unsavedBytes - heldBytes)) {
            makeRoom();
        }
    }

    private void makeRoom() {
        CompletableFuture<Void> awaited = room;
        if (awaited != null) {
            room = null;
            awaited.complete(null);
        }
    }
}
