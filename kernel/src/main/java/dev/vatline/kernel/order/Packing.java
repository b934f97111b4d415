package dev.vatline.kernel.order;

import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Parcel;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.Limits;
import dev.vatline.kernel.turn.Names;
import dev.vatline.kernel.turn.Outcome;
import dev.vatline.kernel.turn.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Forks references out of a c-list. Each copy takes its handle's fence along, so the recipient follows the giver. */
public final class Packing {
    /** What a holder's outcome comes to, once a promise that it knows to have settled is replaced by its value. */
    record Known(Outcome outcome, long[] via) {}

    private final Handles handles;
    private final CLists clists;
    private final Transit transit;

    public Packing(Handles handles, CLists clists, Transit transit) {
        this.handles = handles;
        this.clists = clists;
        this.transit = transit;
    }

    Known follow(long holder, Outcome outcome) {
        if (outcome instanceof Outcome.Reference(long name) && Names.isPromise(name)) {
            Entry entry = clists.use(holder, name);
            if (entry.outcome != null) {
                return new Known(entry.outcome, entry.via);
            }
        }
        return new Known(outcome, Via.NONE);
    }

    Parcel parcel(long holder, Value value, Carrier carrier) {
        return new Parcel(value, copies(holder, value.references(), carrier));
    }

    /** Packs an outcome that is not an unresolved promise. */
    Answer answer(long holder, Known known, Carrier carrier) {
        Answer answer = new Answer(known.outcome, copies(holder, known.outcome.references(), carrier), known.via);
        if (answer.sizeBytes() <= Limits.FRAME_BYTES) {
            return answer;
        }
        transit.discard(answer.copies());
        return Answer.of(Errors.tooLarge().asRan());
    }

    /** Forks an unresolved promise, for a place to forward to. Null for any other outcome. */
    Resolution.@Nullable Onward onward(long holder, Known known) {
        return known.outcome instanceof Outcome.Reference(long name) && Names.isPromise(name)
                ? handles.fork(clists.use(holder, name).handle)
                : null;
    }

    private List<Copy> copies(long holder, long[] references, Carrier carrier) {
        if (references.length == 0) {
            return List.of();
        }
        List<Copy> copies = new ArrayList<>(references.length);
        Set<Long> seen = new HashSet<>();
        Deque<long[]> pending = new ArrayDeque<>(List.of(references));
        while (!pending.isEmpty()) {
            for (long name : pending.poll()) {
                if (seen.add(name)) {
                    Copy copy = copy(clists.use(holder, name), carrier);
                    copies.add(copy);
                    if (copy instanceof Copy.Settled settled) {
                        pending.add(settled.outcome().references());
                    }
                }
            }
        }
        return copies;
    }

    private Copy copy(Entry entry, Carrier carrier) {
        if (entry.outcome != null) {
            return new Copy.Settled(entry.handle.name, entry.via, entry.outcome);
        }
        if (!entry.isUnresolved()) {
            return handles.split(entry.handle);
        }
        entry.isShared = true;
        return transit.pass(entry.handle, entry.calls > 0 || entry.follows != Entry.Follows.NOBODY, carrier);
    }
}
