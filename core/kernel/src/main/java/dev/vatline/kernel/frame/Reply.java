package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Names;
import org.jspecify.annotations.Nullable;

/**
 * What to do with the outcome of a chain's last message.
 *
 * @param place the promise to make at the target's home, or {@link Names#NONE} if nobody can send on the result
 * @param isHidden whether only a forwarder knows that place, so that no {@code via} needs to list it
 * @param tailCalls how many forwarders tail calls have left behind, on the way to that place
 * @param watcher who is told, as if its watch had come with the call
 */
public record Reply(
        long place,
        boolean isHidden,
        int tailCalls,
        @Nullable Watcher watcher) {
    /** Nobody wants the outcome. */
    public static final Reply NONE = to(null);

    public static Reply to(@Nullable Watcher watcher) {
        return new Reply(Names.NONE, false, 0, watcher);
    }

    /** Whether its call was made as another's tail call. */
    public boolean followsTailCall() {
        return tailCalls > 0 || (watcher != null && watcher.ran());
    }

    void write(Encoder out) {
        out.optional(watcher, Watcher::write).flag(place != Names.NONE);
        if (place != Names.NONE) {
            out.name(place).flag(isHidden).number(tailCalls);
        }
    }

    static Reply read(Decoder in) {
        Watcher watcher = in.optional(Watcher::read);
        if (watcher != null && watcher.isProbe()) {
            throw new MalformedException("a call's watcher has no ticket");
        }
        return in.flag() ? new Reply(in.name(), in.flag(), in.count(), watcher) : to(watcher);
    }
}
