package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.wire.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames that only a vat's move causes. */
public sealed interface MoveFrame extends Frame {
    /** The one tag that all of these have as a {@link Frame}. */
    int TAG = 32;

    /**
     * A frame for an object that is not where it was sent.
     *
     * @param vat the object's, or {@link Names#NONE} if no kernel on the way has known it
     * @param position that of the frame at the kernel that relays it, which waits for {@link Reached}
     * @param isStranded whether it has been stranded on the way, and nothing has been done about that
     */
    record Detour(long vat, long position, boolean isStranded, Frame frame) implements MoveFrame {
        @Override
        public long target() {
            return frame.target();
        }
    }

    /**
     * Never sent. It stands at the gate for a frame that has been relayed, so that its position has not passed.
     *
     * @param position of the detour, on the link to {@code kernel}
     * @param earlier the position that the frame's own sender waits to hear of, or zero if it made the frame
     */
    record Relayed(int kernel, long position, long earlier) implements MoveFrame {}

    /** Goes back along a detour: its frame has passed at the object's home. With no position, it only names that home. */
    record Reached(long position, long object, int home, boolean isStranded) implements MoveFrame {}

    /** The answer to a watch that a vat made before it moved. */
    record Told(long vat, long promise, long ticket, Answer answer) implements MoveFrame {}

    /** Lists or drops a call that was undone before its vat moved, and whose result has been let go since. Without a row, it is dropped. */
    record Undone(long vat, long call, byte @Nullable [] row) implements MoveFrame {}

    /** Deletes what was left behind for a ticket, an object or a vat that is gone. */
    record Forget(long name) implements MoveFrame {}

    /** Says that a resolver decides a step's result, whose failure must be listed if nobody holds it. Its owner may be {@link Names#NONE}. */
    record Observe(long resolver, long owner) implements MoveFrame {}

    /** Lists a failure that keeps no call, at the home of the vat that it belongs to. */
    record Failed(long vat, Outcome.Failure failure, long times) implements MoveFrame {}

    /** A step of a move, from {@code kernel}. */
    record Signal(Step step, long vat, long move, int kernel, long number) implements MoveFrame {}

    /** What a {@link Signal} says. */
    enum Step {
        /** To the target: make room for this vat. The number is the vat's time. */
        OFFER,
        /** To the source: rows of an earlier move are still here. */
        REFUSED,
        /** To the source: the number of bytes that have come. */
        COPIED,
        /** To the target: discard the copy. */
        CANCEL,
        /** To the vat's birth kernel: it runs here now, and the number is the kernel that it came from. */
        ARRIVED,
        /** To the source: the birth kernel knows the new home. */
        RECORDED,
        /** To the target: all that the vat sent from the source has passed. */
        SETTLED,
        /** To the source, before the answer to its offer: the number is the target's time. */
        TIME,
        /** To the source, which must give up: the number is how far, at least, the target's time is behind the vat's. */
        BEHIND
    }

    /** One of a vat's stored rows, or its deletion. */
    record CopiedRow(byte[] key, byte @Nullable [] value) {
        public long sizeBytes() {
            return key.length + (value == null ? 0L : value.length);
        }

        void write(Encoder out) {
            out.bytes(key).optional(value, (bytes, to) -> to.bytes(bytes));
        }

        static CopiedRow read(Decoder in) {
            return new CopiedRow(in.bytes(), in.optional(Decoder::bytes));
        }
    }

    /** Rows for the target's copy of a vat. */
    record Copied(long vat, List<CopiedRow> rows) implements MoveFrame {}

    /** A {@link Call} or a {@link Told} that waited for the vat, and the key of the row that it is to be. */
    record Queued(byte[] key, Frame frame) implements MoveFrame {}

    /** The answer that a promise in a {@link Queued} frame already had. */
    record Answered(long ticket, Answer answer) implements MoveFrame {}

    /** The last rows. The target runs the vat from here on, at no earlier time than this, and with no earlier version of its program. */
    record Cut(long vat, long timeMillis, List<CopiedRow> rows, String version) implements MoveFrame {}

    /** A frame without its detour. */
    static Frame inside(Frame frame) {
        return frame instanceof Detour detour ? detour.frame : frame;
    }

    /** The object that a frame is for, or {@link Names#NONE}. */
    static long objectOf(Frame frame) {
        // Every frame comes this way, and most are of these two kinds.
        long target =
                frame instanceof Call call ? call.target() : frame instanceof Resolved ? Names.NONE : frame.target();
        return Names.kind(target) == Names.Kind.OBJECT ? target : Names.NONE;
    }

    @Override
    default long sizeBytes() {
        return switch (this) {
            case Detour detour -> detour.frame.sizeBytes();
            case Queued queued -> queued.frame.sizeBytes();
            case Told told -> told.answer.sizeBytes();
            case Answered answered -> answered.answer.sizeBytes();
            case Copied copied ->
                copied.rows.stream().mapToLong(CopiedRow::sizeBytes).sum();
            default -> 0;
        };
    }

    default void writeFields(Encoder out) {
        switch (this) {
            case Detour it ->
                it.frame.write(out.tag(it.isStranded ? 20 : 0).name(it.vat).name(it.position));
            case Queued it -> it.frame.write(out.tag(1).bytes(it.key));
            case Relayed it -> out.tag(2).number(it.kernel).name(it.position).name(it.earlier);
            case Reached it ->
                out.tag(3).name(it.position).name(it.object).number(it.home).flag(it.isStranded);
            case Told it ->
                it.answer.writeFields(out.tag(4).name(it.vat).name(it.promise).name(it.ticket));
            case Forget it -> out.tag(5).name(it.name);
            case Observe it when it.owner == Names.NONE -> out.tag(6).name(it.resolver);
            case Observe it -> out.tag(22).name(it.resolver).name(it.owner);
            case Failed it -> {
                it.failure.write(out.tag(23).name(it.vat));
                out.number(it.times);
            }
            case Signal it ->
                out.tag(7)
                        .choice(it.step)
                        .name(it.vat)
                        .name(it.move)
                        .number(it.kernel)
                        .number(it.number);
            case Copied it -> out.tag(8).name(it.vat).list(it.rows, CopiedRow::write);
            case Answered it -> it.answer.writeFields(out.tag(9).name(it.ticket));
            case Undone it -> out.tag(21).name(it.vat).name(it.call).optional(it.row, (bytes, to) -> to.bytes(bytes));
            case Cut it ->
                out.tag(13)
                        .name(it.vat)
                        .number(it.timeMillis)
                        .list(it.rows, CopiedRow::write)
                        .text(it.version);
        }
    }

    static MoveFrame readFields(int tag, Decoder in) {
        return switch (tag) {
            case 0, 20 -> new Detour(in.name(), in.name(), tag == 20, readInner(in));
            case 1 -> new Queued(in.bytes(), readInner(in));
            default -> readPlain(tag, in);
        };
    }

    private static Frame readInner(Decoder in) {
        int tag = in.tag();
        return tag == TAG ? readPlain(in.tag(), in) : Frame.read(tag, in);
    }

    private static MoveFrame readPlain(int tag, Decoder in) {
        return switch (tag) {
            case 2 -> new Relayed(in.below(Names.MAX_KERNELS), in.name(), in.name());
            case 3 -> new Reached(in.name(), in.name(), in.below(Names.MAX_KERNELS), in.flag());
            case 4 -> new Told(in.name(), in.name(), in.name(), Answer.readFields(in));
            case 5 -> new Forget(in.name());
            case 6 -> new Observe(in.name(), Names.NONE);
            case 22 -> new Observe(in.name(), in.name());
            case 23 -> new Failed(in.name(), Outcome.readFailure(in), in.amount());
            case 7 ->
                new Signal(in.choice(Step.values()), in.name(), in.name(), in.below(Names.MAX_KERNELS), in.amount());
            case 8 -> new Copied(in.name(), in.list(CopiedRow::read));
            case 9 -> new Answered(in.name(), Answer.readFields(in));
            case 13 -> new Cut(in.name(), in.amount(), in.list(CopiedRow::read), in.text());
            case 21 -> new Undone(in.name(), in.name(), in.optional(Decoder::bytes));
            default -> throw Decoder.unknown("frame of a move", tag);
        };
    }
}
