package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Claims from the node's heap for work with very many references, until its batch has committed. A frame that is refused waits at
 * the gate, and a place keeps what it holds.
 */
public final class HeapClaims {
    public static final long POLL_MILLIS = 10;

    public Pressure pressure = Pressure.NONE;

    private final Store store;
    private final RunQueue agenda;
    private final Alarms alarms;
    private final long nodeBytes;
    private final long shareBytes;

    /** The weights of the frames that wait, by position, so that asking again need not fetch them. */
    private final Map<Long, Long> waitingFrames = new HashMap<>();

    HeapClaims(Store store, Caps caps, RunQueue agenda, Alarms alarms) {
        this.store = store;
        this.agenda = agenda;
        this.alarms = alarms;
        nodeBytes = caps.nodeBytes();
        shareBytes = caps.heapBytes();
    }

    public boolean isLight(long bytes) {
        return bytes <= pressure.unclaimedBytes(shareBytes);
    }

    /** One that is refused must soon ask again, to keep its place in the queue. */
    public boolean claims(long claimant, long bytes) {
        if (isLight(bytes)) {
            return true;
        }
        // A batch must follow, to give the memory back.
        store.noteChange();
        return pressure.claimsHeap(claimant, (int) Math.min(100, Math.ceilDiv(bytes, nodeBytes / 100)));
    }

    /** An unresolved promise has a ticket as well as an entry. */
    public static long weigh(List<Copy> copies) {
        long references = copies.size();
        for (int i = 0; i < copies.size(); i++) {
            references += copies.get(i) instanceof Copy.OfPromise ? 1 : 0;
        }
        return references * Caps.REFERENCE_BYTES;
    }

    /** Whether a frame that could pass the gate must wait for an alarm. */
    boolean putsOff(Envelope envelope) {
        return putsOff(envelope.position(), weigh(envelope.frame()));
    }

    public boolean isWaiting(long position) {
        return waitingFrames.containsKey(position);
    }

    /** For the alarm of a frame that {@link #isWaiting}. If this returns true, the frame must be released in this batch. */
    public boolean claimsAgain(long position) {
        Long bytes = waitingFrames.remove(position);
        return bytes == null || !putsOff(position, bytes);
    }

    /** Claims for the next frame that a resolved place passes on, or else for its next answer. */
    boolean claimsToDrain(long promise, Place place, Places places) {
        if (!place.held.isEmpty()) {
            return claims(promise, weigh(places.firstHeld(promise, place)));
        }
        return place.value == null || claims(promise, 2L * place.value.references().length * Caps.REFERENCE_BYTES);
    }

    private boolean putsOff(long position, long bytes) {
        if (claims(Names.host(store.kernel()), bytes)) {
            return false;
        }
        waitingFrames.put(position, bytes);
        alarms.set(
                store.timeMillis() + POLL_MILLIS,
                new Alarms.Alarm(Alarms.Kind.REQUEST, agenda.flow(), store.fresh(Names.Kind.RECORD), position));
        return true;
    }

    private static long weigh(Frame frame) {
        if (frame instanceof Call call) {
            long bytes = 0;
            for (Steps rest = call.steps(); rest != null; rest = rest.rest()) {
                bytes += weigh(rest.first().copies());
            }
            return bytes;
        }
        if (frame instanceof Frame.Resolved resolved) {
            return weigh(resolved.answer().copies());
        }
        return frame instanceof Frame.Resolve resolve && resolve.resolution() instanceof Answer answer
                ? weigh(answer.copies())
                : 0;
    }
}
