package dev.vatline.kernel.stream;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The frames of one link that have stayed at the gate for long, by their targets. All others up to {@link #through} have
 * passed. So a frame that waits for a region which is cut off keeps only its own target's entries from retiring.
 */
final class StuckFrames {
    private static final int MOST_TARGETS = 256;

    private record Stretch(long first, long last) {}

    private final Map<Long, Stretch> byTarget = new LinkedHashMap<>();

    /** Where it starts: every frame up to this one has passed. */
    final long passed;

    long through;

    StuckFrames(long passed) {
        this.passed = passed;
        through = passed;
    }

    /** Lists the next frame that has not passed, and returns false if it cannot be listed. */
    boolean add(long sequence, Frame frame) {
        long target = targetOf(frame);
        if (frame instanceof MoveFrame.Relayed || (byTarget.size() == MOST_TARGETS && !byTarget.containsKey(target))) {
            return false;
        }
        byTarget.merge(target, new Stretch(sequence, sequence), (old, _) -> new Stretch(old.first, sequence));
        return true;
    }

    /**
     * Whether a frame is known to have passed. For a promise the same goes for all earlier frames to it, since an entry that
     * was given two copies has closed two separate paths. Those to an object are in one line.
     */
    boolean hasPassed(long target, long sequence) {
        Stretch stuck = byTarget.get(target);
        return sequence <= through
                && (stuck == null || sequence < stuck.first || (sequence > stuck.last && !Names.isPromise(target)));
    }

    void write(Encoder out) {
        out.number(passed).number(through - passed);
        out.list(
                byTarget.entrySet(),
                (it, to) -> to.name(it.getKey())
                        .number(it.getValue().first - passed)
                        .number(it.getValue().last - it.getValue().first));
    }

    static StuckFrames read(Decoder in) {
        StuckFrames stuck = new StuckFrames(in.amount());
        stuck.through += in.amount();
        for (int targets = in.below(MOST_TARGETS + 1); targets > 0; targets--) {
            long target = in.name();
            long first = stuck.passed + in.amount();
            stuck.byTarget.put(target, new Stretch(first, first + in.amount()));
        }
        return stuck;
    }

    private static long targetOf(Frame frame) {
        return switch (MoveFrame.inside(frame)) {
            case Call call -> call.target();
            case Frame.Count count -> count.target();
            case Frame.Watch watch -> watch.target();
            case Frame.Close close -> close.target();
            case Frame.Splice splice -> splice.target();
            case Frame.Resolve resolve -> resolve.target();
            case Frame.Unseen unseen -> unseen.target();
            case Frame.Renew renew -> renew.target();
            default -> Names.NONE;
        };
    }
}
