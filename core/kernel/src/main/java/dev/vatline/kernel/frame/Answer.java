package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Names;
import dev.vatline.wire.Outcome;
import java.util.Arrays;
import java.util.List;

/**
 * A promise's final outcome, on its way: data, a failure, or an object with exactly one copy.
 *
 * @param via the promises that it was reached through. A failure has none, and may have the mark of {@link #sole}, {@link #undone} or {@link #repeated} instead.
 */
public record Answer(Outcome outcome, List<Copy> copies, long[] via) implements Resolution {
    private static final long[] SOLE = {Names.host(1)};

    public Answer {
        // As in a parcel.
        copies = List.copyOf(copies);
    }

    public static Answer of(Outcome.Failure failure) {
        return new Answer(failure, List.of(), Via.NONE);
    }

    /** For a watcher that {@linkplain Watcher#isSole is sole}. */
    public static Answer sole(Outcome.Failure failure) {
        return new Answer(failure, List.of(), SOLE);
    }

    /** For the maker of a call that is kept for a retry, under its result's place in the kernel where it failed. */
    public static Answer undone(Outcome.Failure failure, long place, int kernel) {
        return new Answer(failure, List.of(), Via.of(place, kernel));
    }

    /** For the operator's watcher that stands for several results. */
    public static Answer repeated(Outcome.Failure failure, long times) {
        return new Answer(failure, List.of(), new long[] {Names.of(0, times, Names.Kind.OBJECT)});
    }

    /** How many results a failure is for. */
    public long times() {
        return via.length == 1 && !isSole() ? Names.serial(via[0]) : 1;
    }

    /** Whether it is a failure of which nobody else is told. */
    public boolean isSole() {
        return Arrays.equals(via, SOLE);
    }

    public long sizeBytes() {
        return outcome.sizeBytes() + Copy.sizeBytes(copies);
    }

    public void writeFields(Encoder out) {
        outcome.write(out);
        out.list(copies, Copy::write).names(via);
    }

    public static Answer readFields(Decoder in) {
        Outcome outcome = readFinal(in);
        List<Copy> copies = Copy.readCovering(outcome.references(), in);
        if (outcome instanceof Outcome.Reference && copies.size() != 1) {
            throw new MalformedException("an object came with " + copies.size() + " copies");
        }
        return new Answer(outcome, copies, in.names());
    }

    static Outcome readFinal(Decoder in) {
        Outcome outcome = Outcome.read(in);
        if (outcome instanceof Outcome.Reference(long name) && Names.isPromise(name)) {
            throw new MalformedException("a final outcome is a promise");
        }
        return outcome;
    }
}
