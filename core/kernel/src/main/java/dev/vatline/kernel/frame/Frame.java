package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.wire.Outcome;
import org.jspecify.annotations.Nullable;

/** What one kernel says to another, or to itself. All frames share one order, which the gate keeps. */
public sealed interface Frame
        permits Call,
                MoveFrame,
                Frame.Count,
                Frame.Watch,
                Frame.SpareWatch,
                Frame.Resolved,
                Frame.Close,
                Frame.Splice,
                Frame.Resolve,
                Frame.Credit,
                Frame.Debit,
                Frame.Debited,
                Frame.Unseen,
                Frame.Verdict,
                Frame.Stranded,
                Frame.Renew,
                Frame.Inquiry,
                Frame.Retired {
    /** Adds to the count at the target's home, or subtracts. With no change, it only shrinks a fence. */
    record Count(long target, long change) implements Frame {}

    /**
     * Subscribes to a promise, and travels on through forwarders to wherever the answer will be.
     *
     * @param holds whether it also adds one to the count of its first place
     */
    record Watch(long target, boolean holds, Watcher watcher) implements Frame {}

    /**
     * Stands in for a giver's watch, and does nothing if that has passed.
     *
     * @param original the position of that watch, or of a frame that follows it
     */
    record SpareWatch(long target, long original, Watcher watcher) implements Frame {}

    /**
     * Answers a {@link Watcher}, directly.
     *
     * @param holder as in the watcher
     */
    record Resolved(long holder, long ticket, Answer answer) implements Frame {}

    /**
     * Says that a holder is done with the old path, and cancels its {@link Watch}.
     *
     * @param drops whether it also subtracts one from the count of its first place
     */
    record Close(long target, boolean drops, long ticket, Reach reach, long[] via) implements Frame {}

    /** How far a {@link Close} must go, and why. */
    enum Reach {
        /** The holder sent no calls, so only as far as its watch. */
        WATCH,
        /** To the object, whose seam has counted the holder's calls. */
        SEAM,
        /** To the object, whose seam also gets a splice. */
        SPLICE,
        /** As {@link #SPLICE}, and that splice waits for this frame, so it must hurry. */
        MARKER,
        /** As {@link #SPLICE}, but it follows a lost frame. The splice is stranded unless all its calls have come. */
        SEVERED
    }

    /**
     * Holds up a holder's direct frames until its calls on the old path have arrived.
     *
     * <p>Ann sends m1 on a promise at Bob, which resolves to Carol. Ann is told, and sends m2 straight to Carol while m1
     * is still on its way through Bob. The splice goes before m2, and stays at Carol's gate until m1 has passed.
     *
     * @param calls how many calls to wait for, or {@link #UNTIL_CLOSED}
     */
    record Splice(long target, long ticket, long calls) implements Frame {
        public static final long UNTIL_CLOSED = Long.MAX_VALUE;
    }

    /** Uses a resolver. */
    record Resolve(long target, Resolution resolution) implements Frame {}

    /** Tells a source that a call which was charged to it has been delivered or rejected, and whether to wait. */
    record Credit(Charge charge, boolean isBehind) implements Frame {}

    /** Asks a source to count an answer that has come for one of its calls, which waits in {@code kernel}. */
    record Debit(Charge charge, int kernel) implements Frame {}

    /** Answers a {@link Debit}: the bytes are counted, and must be credited. */
    record Debited(Charge charge) implements Frame {}

    /**
     * Says that a call's maker gives up its result's count without a look. It follows the result to wherever the answer
     * is or will be, and has a failure listed or kept there.
     *
     * @param times how many results it stands for.
     * @param owner the vat that a failure without its call is listed with, or {@link Names#NONE}
     */
    record Unseen(long target, Look look, long[] via, long times, long owner) implements Frame {
        private static final int LOOKS = Look.values().length;

        public Unseen(long target, Look look, long[] via) {
            this(target, look, via, 1, Names.NONE);
        }

        public Unseen ownedBy(long vat) {
            return new Unseen(target, look, via, times, vat);
        }

        @SuppressWarnings("EnumOrdinal")
        private long lookAndTimes() {
            return look.ordinal() + LOOKS * (times - 1);
        }

        @SuppressWarnings("EnumOrdinal")
        private static Unseen of(long target, long lookAndTimes, long[] via) {
            return new Unseen(
                    target, Look.values()[(int) (lookAndTimes % LOOKS)], via, 1 + lookAndTimes / LOOKS, Names.NONE);
        }
    }

    /** Whether the maker of a call looks at its failure. Stored by position. */
    enum Look {
        /** Somebody may have acted on it, so it is listed without its call. */
        PERHAPS,
        /** It is listed, and its call can be retried. */
        NEVER,
        /** The undone call is kept until a {@link Verdict} comes. */
        NOT_YET
    }

    /**
     * Decides an undone call, straight at the kernel where it failed.
     *
     * @param place its result there, which may have retired
     * @param unseen the failure to list, or null to drop the call
     */
    record Verdict(long place, Outcome.@Nullable Failure unseen) implements Frame {}

    /** Tells a frame's sender that it followed a lost one, so that its position must stay in fences. */
    record Stranded(long position) implements Frame {}

    /**
     * Waits for its fence like any other, and passes even if that names a stranded frame. So it gives a clean fence.
     *
     * @param losses how many kernels its sender had given up, if it may also wait for the calls that those relayed.
     */
    record Renew(long target, int losses) implements Frame {}

    /** Asks a home which of some promises have retired, for the sake of one of {@code kernel}'s entries. */
    record Inquiry(int kernel, long holder, long promise, long[] promises) implements Frame {}

    /** Answers an {@link Inquiry}: nobody holds these promises unresolved, or ever will. */
    record Retired(long holder, long promise, long[] promises) implements Frame {}

    /** The object, promise or resolver that it is for, or {@link Names#NONE}. */
    default long target() {
        return Names.NONE;
    }

    /** The size of the values or the rows that it carries. */
    default long sizeBytes() {
        return switch (this) {
            case Call call -> call.steps().sizeBytes();
            case Resolved resolved -> resolved.answer.sizeBytes();
            case Resolve(long _, Answer answer) -> answer.sizeBytes();
            default -> 0;
        };
    }

    default void write(Encoder out) {
        switch (this) {
            case Call call -> call.writeFields(out.tag(0));

            case Count(long target, long change) ->
                out.tag(1).name(target).flag(change < 0).number(Math.abs(change));
            case Watch watch ->
                watch.watcher.write(out.tag(2).name(watch.target).flag(watch.holds));
            case SpareWatch spare ->
                spare.watcher.write(out.tag(33).name(spare.target).name(spare.original));
            case Resolved resolved ->
                resolved.answer.writeFields(out.tag(3).name(resolved.holder).name(resolved.ticket));
            case Close close ->
                out.tag(4)
                        .name(close.target)
                        .flag(close.drops)
                        .name(close.ticket)
                        .choice(close.reach)
                        .names(close.via);
            case Splice splice ->
                out.tag(5).name(splice.target).name(splice.ticket).number(splice.calls);
            case Resolve resolve -> resolve.resolution.write(out.tag(6).name(resolve.target));
            case Stranded(long position) -> out.tag(16).name(position);
            case Renew(long target, int losses) when losses == 0 -> out.tag(17).name(target);
            case Renew(long target, int losses) -> out.tag(34).name(target).number(losses);
            case Inquiry it ->
                out.tag(24).number(it.kernel).name(it.holder).name(it.promise).names(it.promises);
            case Retired it -> out.tag(25).name(it.holder).name(it.promise).names(it.promises);
            case Credit(Charge charge, boolean isBehind) -> {
                charge.write(out.tag(7));
                out.flag(isBehind);
            }
            case Debit(Charge charge, int kernel) -> {
                charge.write(out.tag(26));
                out.number(kernel);
            }
            case Debited(Charge charge) -> charge.write(out.tag(27));
            case Unseen unseen -> {
                out.tag(unseen.owner == Names.NONE ? 8 : 40)
                        .name(unseen.target)
                        .number(unseen.lookAndTimes())
                        .names(unseen.via);
                if (unseen.owner != Names.NONE) {
                    out.name(unseen.owner);
                }
            }
            case Verdict verdict -> out.tag(30).name(verdict.place).optional(verdict.unseen, Outcome::write);
            case MoveFrame move -> move.writeFields(out.tag(MoveFrame.TAG));
        }
    }

    static Frame read(Decoder in) {
        return read(in.tag(), in);
    }

    static Frame read(int tag, Decoder in) {
        return switch (tag) {
            case 0 -> Call.readFields(in);
            case MoveFrame.TAG -> MoveFrame.readFields(in.tag(), in);
            case 1 -> new Count(in.name(), in.flag() ? -in.amount() : in.amount());
            case 2 -> new Watch(in.name(), in.flag(), Watcher.read(in));
            case 33 -> new SpareWatch(in.name(), in.name(), Watcher.read(in));
            case 3 -> new Resolved(in.name(), in.name(), Answer.readFields(in));
            case 4 -> new Close(in.name(), in.flag(), in.name(), in.choice(Reach.values()), in.names());
            case 5 -> new Splice(in.name(), in.name(), in.amount());
            case 6 -> new Resolve(in.name(), Resolution.read(in));
            case 7 -> new Credit(Charge.read(in), in.flag());
            case 8 -> Unseen.of(in.name(), in.amount(), in.names());
            case 40 -> Unseen.of(in.name(), in.amount(), in.names()).ownedBy(in.name());
            case 30 -> new Verdict(in.name(), in.optional(Outcome::readFailure));
            case 16 -> new Stranded(in.name());
            case 17 -> new Renew(in.name(), 0);
            case 34 -> new Renew(in.name(), in.below(Names.MAX_KERNELS));
            case 24 -> new Inquiry(in.below(Names.MAX_KERNELS), in.name(), in.name(), in.names());
            case 25 -> new Retired(in.name(), in.name(), in.names());
            case 26 -> new Debit(Charge.read(in), in.below(Names.MAX_KERNELS));
            case 27 -> new Debited(Charge.read(in));
            default -> throw Decoder.unknown("frame", tag);
        };
    }
}
