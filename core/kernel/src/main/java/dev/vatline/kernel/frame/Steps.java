package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of a chain. Each after the first is for the result of the one before it. */
public final class Steps {
    /** Each hop carries the rest of its chain, so a longer one is sent as several, each to the result of the last. */
    public static final int MOST_MESSAGES = 64;

    private final Parcel first;
    private final @Nullable Steps rest;
    private final int length;
    private final long sizeBytes;
    private final boolean hasTickets;

    private Steps(Parcel first, @Nullable Steps rest) {
        this.first = first;
        this.rest = rest;
        this.length = rest == null ? 1 : rest.length + 1;
        this.sizeBytes = first.sizeBytes() + (rest == null ? 0 : rest.sizeBytes);
        this.hasTickets = Copy.hasTickets(first.copies()) || (rest != null && rest.hasTickets);
    }

    /** The chain of one or more messages. */
    public static Steps of(List<Parcel> parcels) {
        Steps steps = new Steps(parcels.getLast(), null);
        for (int i = parcels.size() - 2; i >= 0; i--) {
            steps = new Steps(parcels.get(i), steps);
        }
        return steps;
    }

    public Parcel first() {
        return first;
    }

    public @Nullable Steps rest() {
        return rest;
    }

    public int length() {
        return length;
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    /** Whether any message mentions an unresolved promise. If none does, the chain moves on with no bookkeeping. */
    public boolean hasTickets() {
        return hasTickets;
    }

    public List<Parcel> toList() {
        List<Parcel> parcels = new ArrayList<>(length);
        for (Steps steps = this; steps != null; steps = steps.rest) {
            parcels.add(steps.first);
        }
        return parcels;
    }

    public void write(Encoder out) {
        out.number(length);
        for (Steps steps = this; steps != null; steps = steps.rest) {
            steps.first.write(out);
        }
    }

    public static Steps read(Decoder in) {
        List<Parcel> parcels = in.list(Parcel::read);
        if (parcels.isEmpty()) {
            throw new MalformedException("a call has no message");
        }
        return of(parcels);
    }
}
