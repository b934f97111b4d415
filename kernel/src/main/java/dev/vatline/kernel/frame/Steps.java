package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of a chain. Each after the first is for the result of the one before it. */
public final class Steps {
    /** Each hop carries the rest of its chain, so a longer one is sent as several, each to the result of the last. */
    public static final int MOST_MESSAGES = 64;

    /** The length of a shorter message takes one byte. */
    private static final int LONG_MESSAGE_BYTES = 128;

    /** Beside such a message, if it has no references: its length, and two empty lists. */
    private static final int PLAIN_OVERHEAD_BYTES = 3;

    private final Parcel first;

    /** The rest as it came, if all its messages are short and have no references. Most kernels only pass those on. */
    private final byte @Nullable [] plainRest;

    private @Nullable Steps rest;
    private final int length;
    private final long sizeBytes;
    private final boolean hasTickets;

    private Steps(Parcel first, @Nullable Steps rest) {
        this.first = first;
        this.rest = rest;
        this.plainRest = null;
        this.length = rest == null ? 1 : rest.length + 1;
        this.sizeBytes = first.sizeBytes() + (rest == null ? 0 : rest.sizeBytes);
        this.hasTickets = Copy.hasTickets(first.copies()) || (rest != null && rest.hasTickets);
    }

    private Steps(Parcel first, byte[] plainRest, int length) {
        this.first = first;
        this.plainRest = plainRest;
        this.length = length;
        this.sizeBytes = first.sizeBytes() + plainRest.length + (length - 1L) * (Long.BYTES - PLAIN_OVERHEAD_BYTES);
        this.hasTickets = Copy.hasTickets(first.copies());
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
        if (rest == null && plainRest != null && length > 1) {
            Decoder in = new Decoder(plainRest);
            rest = new Steps(Parcel.read(in), Arrays.copyOfRange(plainRest, in.offset(), plainRest.length), length - 1);
        }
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
        for (Steps steps = this; steps != null; steps = steps.rest()) {
            parcels.add(steps.first);
        }
        return parcels;
    }

    public void write(Encoder out) {
        out.number(length);
        for (Steps steps = this; steps != null; steps = steps.rest) {
            steps.first.write(out);
            if (steps.plainRest != null) {
                out.raw(steps.plainRest, 0, steps.plainRest.length);
                return;
            }
        }
    }

    public static Steps read(Decoder in) {
        int length = in.count();
        if (length == 0) {
            throw new MalformedException("a call has no message");
        }
        Parcel first = Parcel.read(in);
        if (length == 1) {
            return new Steps(first, null);
        }
        byte[] plainRest = in.rawIf(rest -> skipsPlain(length - 1, rest));
        if (plainRest != null) {
            return new Steps(first, plainRest, length);
        }
        List<Parcel> parcels = new ArrayList<>(List.of(first));
        while (parcels.size() < length) {
            parcels.add(Parcel.read(in));
        }
        return of(parcels);
    }

    private static boolean skipsPlain(int messages, Decoder in) {
        for (int left = messages; left > 0; left--) {
            int length = in.tag();
            if (length >= LONG_MESSAGE_BYTES || in.skip(length).tag() != 0 || in.tag() != 0) {
                return false;
            }
        }
        return true;
    }
}
