package dev.vatline.node.peer;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.log.Replica;

/** How far a kernel's log had committed, as its leader in one term told the keepers. */
public record Progress(int kernel, Kind kind, int term, long index) {
    /** What the leader means by it. */
    public enum Kind {
        /** The kernel has begun, or is about to. Its log has not been compared with what the keepers remember. */
        BEGUN,
        COMMITTED,
        /** It has lost history, and refuses to serve. */
        LOST,
        /** Not from its leader: a node repeats what the only keeper once told it of a kernel on that keeper's own disk. */
        ECHOED
    }

    /** An override may have given up any commit, so whatever follows one is further than all that came before it. */
    public boolean isFurtherThan(Progress other) {
        return Replica.isOverrideBetween(other.term, term)
                || (index > other.index && !Replica.isOverrideBetween(term, other.term));
    }

    /** Of a history that its kernel has left. That may have used the same terms and entries again, so only an override gets further. */
    public Progress outOfReach() {
        return new Progress(kernel, kind, term, Long.MAX_VALUE);
    }

    public boolean isOutOfReach() {
        return index == Long.MAX_VALUE;
    }

    /** What a witness is told. It must not go on repeating a verdict on one folder once the right one is back. */
    public Progress echo() {
        return new Progress(kernel, Kind.ECHOED, term, isOutOfReach() ? 0 : index);
    }

    public Progress as(Kind other) {
        return new Progress(kernel, other, term, index);
    }

    public void write(Encoder out) {
        out.number(kernel).choice(kind).number(term).number(index);
    }

    public static Progress read(Decoder in) {
        return new Progress(in.below(Names.MAX_KERNELS), in.choice(Kind.values()), in.count(), in.amount());
    }
}
