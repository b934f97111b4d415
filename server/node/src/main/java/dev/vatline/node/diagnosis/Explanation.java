package dev.vatline.node.diagnosis;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a promise has not settled.
 *
 * @param queuedFrames what waits behind it, in its own place and in those that stand for it
 * @param holders the first few
 */
public record Explanation(
        String promise,
        State state,
        @Nullable Long ageMillis,
        long queuedFrames,
        long queuedBytes,
        List<Holder> holders,
        long holderCount,
        List<Wait> waits,
        List<Integer> silentKernels) {
    /** What has become of a promise. */
    public enum State {
        WAITING,
        SETTLED,
        /** No kernel has it: it has settled and retired, was let go, or never was. */
        GONE,
        /** Only a silent kernel could have it. */
        UNKNOWN
    }

    /** Who has the promise in its c-list. {@code failure} is what it was told that the promise broke with, or nothing. */
    public record Holder(String holder, int kernel, boolean isTold, String failure) {}
}
