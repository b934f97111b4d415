package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Names;

/**
 * Who is told when a promise settles.
 *
 * @param holder a vat that made the promise, and then the ticket is that promise; or a place that waits for its value;
 *     or {@link Names#NONE}, and then the kernel finds the holder by the ticket
 * @param carrier the position of the frame that brings the kernel the ticket, which the answer must follow, or
 *     {@link Names#NONE}
 * @param ran whether the watched promise is the result of a call that ran, so that no failure may say otherwise
 * @param via the promises that it has come through
 * @param isSole whether it is for a result that has no place, so that nothing but its answer will tell of a failure
 * @param times how many ignored results it stands for, if it watches for the operator. A {@linkplain #isWitness witness} stands for none.
 */
public record Watcher(
        int kernel, long holder, long ticket, long carrier, boolean ran, long[] via, boolean isSole, long times) {
    private static final int RAN = 1;
    private static final int SOLE = 2;
    private static final int ONCE_MORE = 4;

    public static final Watcher PROBE = of(0, Names.NONE, Names.NONE);

    public Watcher(int kernel, long holder, long ticket, long carrier, boolean ran, long[] via, boolean isSole) {
        this(kernel, holder, ticket, carrier, ran, via, isSole, 1);
    }

    /** This watcher, standing for another too. */
    public Watcher plus(Watcher other) {
        return new Watcher(kernel, holder, ticket, carrier, ran, via, isSole, times + other.times);
    }

    /** For a vat or a place in the kernel that made its name. */
    public static Watcher of(int kernel, long holder, long ticket) {
        return new Watcher(kernel, holder, ticket, Names.NONE, false, Via.NONE, false);
    }

    public static Watcher witness(int kernel, long vat, long ticket) {
        return new Watcher(kernel, vat, ticket, Names.NONE, false, Via.NONE, false, 0);
    }

    /** Whether it watches for a story. It wants nothing, and is answered with a note, which holds nothing and is never a failure. */
    public boolean isWitness() {
        return times == 0;
    }

    public Watcher sole() {
        return new Watcher(kernel, holder, ticket, carrier, ran, via, true, times);
    }

    /** This watcher, once it has gone past a result whose call may have run. */
    public Watcher past(boolean callRan) {
        return callRan && !ran ? new Watcher(kernel, holder, ticket, carrier, true, via, isSole, times) : this;
    }

    public Watcher through(long[] path) {
        return new Watcher(kernel, holder, ticket, carrier, ran, path, isSole, times);
    }

    /** Whether its holder is a vat or a session, and no host. */
    public boolean namesVat() {
        return holder != Names.NONE && !Names.isPromise(holder) && !Names.isSystemVat(holder);
    }

    /** Whether it only looks for a cycle, and wants no answer. */
    public boolean isProbe() {
        return ticket == Names.NONE;
    }

    public void write(Encoder out) {
        out.number(kernel)
                .name(holder)
                .name(ticket)
                .name(carrier)
                .number((ran ? RAN : 0) | (isSole ? SOLE : 0) | (times - 1) * ONCE_MORE)
                .names(via);
    }

    public static Watcher read(Decoder in) {
        int kernel = in.below(Names.MAX_KERNELS);
        long holder = in.name();
        long ticket = in.name();
        long carrier = in.name();
        long flags = in.number();
        long times = 1 + Math.floorDiv(flags, ONCE_MORE);
        if (times < 0) {
            throw new MalformedException("a watcher stands for " + times + " results");
        }
        return new Watcher(kernel, holder, ticket, carrier, (flags & RAN) != 0, in.names(), (flags & SOLE) != 0, times);
    }
}
