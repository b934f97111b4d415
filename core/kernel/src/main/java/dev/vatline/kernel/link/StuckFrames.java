package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The frames of one link that have stayed at the gate for long, by their targets. All others up to {@link #through} have
 * passed. So a frame that waits for a region which is cut off keeps only its own target's entries from retiring.
 */
final class StuckFrames {
    private static final int MOST_TARGETS = 256;

    /** A list with a filter is large, so it is sent less often. */
    private static final long FILTER_MILLIS = 1_000;

    private record Stretch(long first, long last) {}

    /** The targets for which the list has no room. One that is only taken for one of them waits for longer. */
    private record Others(TargetFilter targets, Stretch stretch) {}

    private final Map<Long, Stretch> byTarget = new LinkedHashMap<>();

    /** Where it starts: every frame up to this one has passed. */
    final long passed;

    long through;

    /** At the gate: the time before which nothing is listed. */
    long startMillis;

    private @Nullable Others others;
    private long dueMillis;

    StuckFrames(long passed) {
        this.passed = passed;
        through = passed;
    }

    /** Lists the next frame that has not passed. */
    void add(long sequence, long target) {
        if (byTarget.size() < MOST_TARGETS || byTarget.containsKey(target)) {
            byTarget.merge(target, new Stretch(sequence, sequence), (old, _) -> new Stretch(old.first, sequence));
            return;
        }
        others = others == null
                ? new Others(new TargetFilter(), new Stretch(sequence, sequence))
                : new Others(others.targets, new Stretch(others.stretch.first, sequence));
        others.targets.add(target);
    }

    /** Whether it may be sent now. If so, it is taken to have been. */
    boolean takeTurn(long nowMillis) {
        if (nowMillis < dueMillis) {
            return false;
        }
        dueMillis = others == null ? 0 : nowMillis + FILTER_MILLIS * others.targets.growth();
        return true;
    }

    /**
     * Whether a frame is known to have passed. For a promise the same goes for all earlier frames to it, since an entry that
     * was given two copies has closed two separate paths. Those to an object are in one line.
     */
    boolean hasPassed(long target, long sequence) {
        Stretch stuck = byTarget.get(target);
        if (stuck == null && others != null && others.targets.mayContain(target)) {
            stuck = others.stretch;
        }
        return sequence <= through
                && (stuck == null || sequence < stuck.first || (sequence > stuck.last && !Names.isPromise(target)));
    }

    void write(Encoder out) {
        out.number(passed).number(through - passed);
        out.list(byTarget.entrySet(), (it, to) -> write(it.getValue(), to.name(it.getKey())));
        out.flag(others != null);
        if (others != null) {
            others.targets.write(out);
            write(others.stretch, out);
        }
    }

    static StuckFrames read(Decoder in) {
        StuckFrames stuck = new StuckFrames(in.amount());
        stuck.through += in.amount();
        for (int targets = in.below(MOST_TARGETS + 1); targets > 0; targets--) {
            stuck.byTarget.put(in.name(), stuck.readStretch(in));
        }
        if (in.flag()) {
            stuck.others = new Others(TargetFilter.read(in), stuck.readStretch(in));
        }
        return stuck;
    }

    private void write(Stretch stretch, Encoder out) {
        out.number(stretch.first - passed).number(stretch.last - stretch.first);
    }

    private Stretch readStretch(Decoder in) {
        long first = passed + in.amount();
        return new Stretch(first, first + in.amount());
    }
}
