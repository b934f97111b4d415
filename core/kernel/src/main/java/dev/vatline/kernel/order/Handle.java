package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.link.Position;
import dev.vatline.wire.LabelId;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One holder's grip on an object or a promise: part of a c-list entry, or a forwarder's own. */
public final class Handle {
    /** Stands where the home would, so a handle with no kin has the form that it had before version 6. */
    private static final int KIN_FOLLOWS = Names.MAX_KERNELS;

    final long name;

    /** Unknown, and of no use, for a promise that had settled before it arrived. */
    int home;

    /** The fence, but for {@link #latest}. */
    private long[] others;

    /** The holder's own frame in the fence. It is usually all of it, and so a send stores no new array here. */
    private long latest = Position.NONE;

    /** The last frame that the holder's next one must follow, but that nobody else need wait for. */
    long aside = Position.NONE;

    /** How much of the home's count this handle owns. At most one for a promise, and zero once it is let go. */
    long weight;

    /** The frame that asked the home for more weight, until that weight is added. For a promise: the last one that counts this handle or a copy of it. */
    long refill = Position.NONE;

    /** See {@link Kin}. */
    @Nullable
    LabelId kin;

    Handle(long name, int home, long[] fence, long weight) {
        this.name = name;
        this.home = home;
        this.others = fence;
        this.weight = weight;
    }

    static Handle of(Copy.OfObject copy) {
        Handle handle = new Handle(copy.name(), copy.home(), copy.fence(), copy.weight());
        handle.kin = copy.kin();
        return handle;
    }

    /** A copy of an object's handle, with weight that has been counted already. */
    Copy.OfObject copy(long share) {
        return new Copy.OfObject(name, home, share, fence(), kin);
    }

    static Handle of(Copy.OfPromise copy) {
        return ofPromise(copy.name(), copy.home(), copy.fence(), copy.watch());
    }

    static Handle of(Resolution.Onward onward) {
        return ofPromise(onward.promise(), onward.home(), onward.fence(), onward.hold());
    }

    private static Handle ofPromise(long promise, int home, long[] fence, long counted) {
        Handle handle = new Handle(promise, home, fence, 1);
        handle.refill = Via.contains(fence, counted) ? Position.NONE : counted;
        return handle;
    }

    /** Its weight, with the refill that it has asked for. */
    long wholeWeight() {
        return weight + (refill == Position.NONE || Names.isPromise(name) ? 0 : Handles.REFILL_WEIGHT);
    }

    /** What the next frame, and whoever is given this reference, must follow. */
    long[] fence() {
        return Fence.with(others, latest);
    }

    long latest() {
        return latest;
    }

    boolean hasPositions() {
        return (latest | aside) != Position.NONE || others.length > 0;
    }

    /** Whether it follows nothing but {@link #latest} and {@link #aside}, and a kernel sent those. */
    boolean followsOnlyOwn(int kernel) {
        return others.length == 0
                && (latest == Position.NONE || Position.sender(latest) == kernel)
                && (aside == Position.NONE || Position.sender(aside) == kernel);
    }

    void setFence(long[] fence) {
        others = fence;
        latest = Position.NONE;
    }

    /** Makes one frame the whole fence. */
    void fenceAt(long position) {
        if (others.length > 0) {
            others = Fence.NONE;
        }
        latest = position;
        aside = Position.NONE;
    }

    /** The earliest of a kernel's own positions in the fence, or {@link Position#NONE}. */
    long firstFrom(int kernel) {
        return Arrays.stream(fence())
                .filter(position -> Position.sender(position) == kernel)
                .min()
                .orElse(Position.NONE);
    }

    /** Every position that its next frame follows. */
    long[] followed() {
        return Fence.with(fence(), aside);
    }

    /** Forgets the positions that are known to have passed. */
    void prune(Links links) {
        if (others.length > 0) {
            others = Fence.without(others, position -> links.isKnownPassed(home, position));
        }
        if (latest != Position.NONE && links.isKnownPassed(home, latest)) {
            latest = Position.NONE;
        }
        if (aside != Position.NONE && links.isKnownPassed(home, aside)) {
            aside = Position.NONE;
        }
    }

    /** The kernels that may have a frame which it follows: its home, and the senders of those frames. */
    List<Integer> ways() {
        IntStream senders = Arrays.stream(Fence.with(followed(), refill)).mapToInt(Position::sender);
        return IntStream.concat(IntStream.of(home), senders).distinct().boxed().toList();
    }

    void write(Encoder out) {
        write(out, true);
    }

    void write(Encoder out, boolean hasFence) {
        out.name(name);
        if (kin != null) {
            kin.write(out.number(KIN_FOLLOWS));
        }
        out.number(home).names(hasFence ? fence() : Fence.NONE).number(weight);
        out.name(hasFence ? aside : Position.NONE).name(refill);
    }

    static Handle read(Decoder in) {
        long name = in.name();
        int first = in.count();
        LabelId kin = first == KIN_FOLLOWS ? LabelId.read(in) : null;
        Handle handle = new Handle(name, kin == null ? first : in.count(), in.names(), in.number());
        handle.kin = kin;
        handle.aside = in.name();
        handle.refill = in.name();
        return handle;
    }
}
