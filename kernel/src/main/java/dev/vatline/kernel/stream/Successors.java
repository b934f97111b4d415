package dev.vatline.kernel.stream;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MergeFrame;
import dev.vatline.kernel.frame.MergeStage;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * What this kernel knows of the kernels that are merged into others. Names and stored handles still mention such a
 * kernel, and from then on they mean its heir. One row for each kernel is all that stays of it.
 */
public final class Successors {
    /** No kernel. */
    public static final int NONE = -1;

    /** Which frames to a flushed kernel must be taken as lost, besides those that are known to be stranded. */
    public enum Doubt {
        NONE,
        OF_ABANDONED_SENDERS,
        /** This kernel was made too late to be told which were stranded. */
        ALL
    }

    /** @param opening at the retiring kernel, the position at its heir that all it passes on must follow */
    private record Merge(int heir, MergeStage stage, Doubt doubt, long opening) {
        void write(Encoder out) {
            out.number(heir).choice(stage).choice(doubt).name(opening);
        }

        static Merge read(Decoder in) {
            return new Merge(in.count(), in.choice(MergeStage.values()), in.choice(Doubt.values()), in.name());
        }
    }

    private final int self;
    private final Table<Merge> merges;

    /** Those that are not flushed. The cluster has one at a time, beside any that were abandoned half way. */
    private final List<Integer> underWay = new ArrayList<>();

    public Successors(Store store) {
        self = store.kernel();
        merges = store.table(Space.SUCCESSORS, Merge::write, Merge::read);
        kernels().filter(kernel -> !hasReached(kernel, MergeStage.FLUSHED)).forEach(underWay::add);
    }

    /** Whether a kernel's rows show it in the middle of a hand-over. They then cannot be counted. */
    public static boolean isTakingOver(int kernel, Rows rows) {
        List<Boolean> found = new ArrayList<>();
        Space.SUCCESSORS.forEach(rows, (_, in) -> {
            Merge merge = Merge.read(in);
            found.add(merge.heir == kernel && merge.stage == MergeStage.HANDING_OVER);
        });
        return found.contains(true);
    }

    public boolean isEmpty() {
        return merges.size() == 0;
    }

    /** The kernel that has what belonged to one: itself, or its last heir. */
    public int of(int kernel) {
        Merge merge = merges.peek(kernel, 0);
        return merge == null || merge.stage.compareTo(MergeStage.MERGED) < 0 ? kernel : of(merge.heir);
    }

    /** This kernel, and those whose rows it has been given. */
    public IntStream here() {
        return IntStream.concat(IntStream.of(self), kernels().filter(kernel -> kernel != self && of(kernel) == self));
    }

    public boolean hasReached(int kernel, MergeStage stage) {
        Merge merge = merges.peek(kernel, 0);
        return merge != null && merge.stage.compareTo(stage) >= 0;
    }

    /** The kernel that is being merged into one, if its rows have started to go and it is not flushed. */
    public int mergingInto(int heir) {
        for (int i = 0; i < underWay.size(); i++) {
            Merge merge = merge(underWay.get(i));
            if (merge.heir == heir && merge.stage != MergeStage.ANNOUNCED) {
                return underWay.get(i);
            }
        }
        return NONE;
    }

    /** Whether this kernel has some of another's rows, and not yet all. */
    public boolean isTakingOver() {
        int kernel = mergingInto(self);
        return kernel != NONE && !hasReached(kernel, MergeStage.MERGED);
    }

    /** Whether this kernel has stopped its own work, and only passes frames on. */
    public boolean isPassingOn() {
        return hasReached(self, MergeStage.HANDING_OVER);
    }

    /** The heir, if this kernel must pass a frame on to it. It keeps only those that concern its own links. */
    public int heirFor(Frame frame) {
        return isPassingOn()
                        && !(frame instanceof MoveFrame.Reached
                                || frame instanceof Frame.Stranded
                                || frame instanceof MergeFrame)
                ? merge(self).heir
                : NONE;
    }

    public long opening() {
        return merge(self).opening;
    }

    public void startPassingOn(int heir, long opening) {
        merges.put(self, 0, new Merge(heir, MergeStage.HANDING_OVER, Doubt.NONE, opening));
    }

    /** Records a merge's stage, and returns false if that or a later one was known. */
    public boolean learn(int kernel, int heir, MergeStage stage, Doubt doubt) {
        if (hasReached(kernel, stage)) {
            return false;
        }
        Doubt first = hasReached(kernel, MergeStage.FLUSHED) ? merge(kernel).doubt : doubt;
        merges.put(kernel, 0, new Merge(heir, stage, first, Position.NONE));
        underWay.remove(Integer.valueOf(kernel));
        if (!hasReached(kernel, MergeStage.FLUSHED)) {
            underWay.add(kernel);
        }
        return true;
    }

    /** Notes that one promise or resolver has been said to have two homes, which only a merge can cause. */
    public void noteTwoHomes(int one, int other) {
        for (int kernel : List.copyOf(underWay)) {
            int heir = merge(kernel).heir;
            if ((kernel == of(one) && heir == of(other)) || (kernel == of(other) && heir == of(one))) {
                learn(kernel, heir, MergeStage.MERGED, Doubt.NONE);
            }
        }
    }

    Doubt doubt(int kernel) {
        return merge(kernel).doubt;
    }

    private Merge merge(int kernel) {
        return Objects.requireNonNull(merges.peek(kernel, 0));
    }

    private IntStream kernels() {
        return merges.allKeys().stream().mapToLong(Key::major).mapToInt(Math::toIntExact);
    }
}
