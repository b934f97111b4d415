package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Names;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What to do with the outcome of a chain's last message.
 *
 * @param place the promise to make at the target's home, or {@link Names#NONE} if nobody can send on the result
 * @param isHidden whether only a forwarder knows that place, so that no {@code via} needs to list it
 * @param tailCalls how many forwarders tail calls have left behind, on the way to that place
 * @param watcher who is told, as if its watch had come with the call
 * @param witnesses who is told too, for the sake of a story, from cluster version 7 on. They do not make the outcome wanted, so a failure
 *     is listed and kept for a retry as if there were none.
 */
public record Reply(
        long place,
        boolean isHidden,
        int tailCalls,
        @Nullable Watcher watcher,
        List<Watcher> witnesses) {
    /** Nobody wants the outcome. */
    public static final Reply NONE = to(null);

    private static final int HAS_PLACE = 1;
    private static final int HAS_WITNESSES = 2;
    private static final int MOST_WITNESSES = 16;

    public Reply(long place, boolean isHidden, int tailCalls, @Nullable Watcher watcher) {
        this(place, isHidden, tailCalls, watcher, List.of());
    }

    public static Reply to(@Nullable Watcher watcher) {
        return new Reply(Names.NONE, false, 0, watcher);
    }

    public boolean isWanted() {
        return place != Names.NONE || watcher != null;
    }

    public Reply withWitnesses(List<Watcher> others) {
        return others.equals(witnesses) ? this : new Reply(place, isHidden, tailCalls, watcher, others);
    }

    /** Null if it has no room for another. */
    public @Nullable Reply plusWitness(Watcher witness) {
        return witnesses.size() < MOST_WITNESSES
                ? withWitnesses(
                        Stream.concat(witnesses.stream(), Stream.of(witness)).toList())
                : null;
    }

    /** Whether its call was made as another's tail call. */
    public boolean followsTailCall() {
        return tailCalls > 0 || (watcher != null && watcher.ran());
    }

    void write(Encoder out) {
        out.optional(watcher, Watcher::write)
                .tag((place == Names.NONE ? 0 : HAS_PLACE) | (witnesses.isEmpty() ? 0 : HAS_WITNESSES));
        if (place != Names.NONE) {
            out.name(place).flag(isHidden).number(tailCalls);
        }
        if (!witnesses.isEmpty()) {
            out.list(witnesses, Watcher::write);
        }
    }

    static Reply read(Decoder in) {
        Watcher watcher = in.optional(Reply::readWatcher);
        int parts = in.below(2 * HAS_WITNESSES);
        Reply reply = (parts & HAS_PLACE) == 0 ? to(watcher) : new Reply(in.name(), in.flag(), in.count(), watcher);
        return (parts & HAS_WITNESSES) == 0 ? reply : reply.withWitnesses(in.list(Reply::readWatcher));
    }

    private static Watcher readWatcher(Decoder in) {
        Watcher watcher = Watcher.read(in);
        if (watcher.isProbe()) {
            throw new MalformedException("a call's watcher has no ticket");
        }
        return watcher;
    }
}
