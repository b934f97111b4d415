package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes a session's or a host's idempotency keys once their lifetimes are over. Keys have no timers. One saved step goes over them a page at a
 * time, in passes that are far enough apart that each key is read only a few times.
 */
public record KeySweep(Keys keys, long nowMillis, long lifetimeMillis) {
    public static final int PAGE_KEYS = 128;

    private static final int PASSES_IN_A_LIFETIME = 8;
    /** The step waits behind requests, so under load it would fall ever further behind them. One new key in this many sweeps a page too.
     * It is odd, as the hashes that it divides are. */
    private static final int NEW_KEYS_FOR_A_PAGE = 31;
    /** A plain result of up to this size is kept in its key's row. */
    private static final int RESULT_BYTES = 1024;

    /** What is swept. */
    public interface Keys {
        /** A row that is there for as long as the step is. */
        byte @Nullable [] progress();

        void saveProgress(byte @Nullable [] progress);

        /** Has {@link KeySweep#step} called after a delay. */
        void saveStep(long afterMillis);

        /**
         * Removes the expired keys of one page, and returns where the next starts, or null after the last.
         *
         * @param from empty for the first
         * @param left hears when the lifetime of each other key began
         */
        byte @Nullable [] sweepPage(byte[] from, LongConsumer left);
    }

    /** The present pass, or else the next. */
    private static final class Pass {
        boolean hasStarted;
        byte @Nullable [] nextPage = {};
        /** The first and the last start of a lifetime, among the keys that it has left. */
        long oldestMillis = Long.MAX_VALUE;

        long newestMillis;

        static Pass read(Decoder in) {
            Pass pass = new Pass();
            pass.hasStarted = in.flag();
            pass.nextPage = in.optional(Decoder::bytes);
            pass.oldestMillis = in.number();
            pass.newestMillis = in.number();
            return pass;
        }

        byte[] toRow() {
            return new Encoder()
                    .flag(hasStarted)
                    .optional(nextPage, (page, out) -> out.bytes(page))
                    .number(oldestMillis)
                    .number(newestMillis)
                    .finish();
        }

        void leave(long sinceMillis) {
            oldestMillis = Math.min(oldestMillis, sinceMillis);
            newestMillis = Math.max(newestMillis, sinceMillis);
        }

        boolean hasLeftNone() {
            return oldestMillis > newestMillis;
        }

        void advance(Keys keys) {
            nextPage = nextPage == null ? null : keys.sweepPage(nextPage, this::leave);
        }
    }

    /** The bytes of a result that its key's row can hold, or null. */
    public static byte @Nullable [] plainBytes(@Nullable Outcome result) {
        return result instanceof Outcome.Data(Value value)
                        && value.references().length == 0
                        && value.contentBytes() <= RESULT_BYTES
                        && value.isInMemory()
                ? value.bytes()
                : null;
    }

    /**
     * Follows the start of a key's lifetime.
     *
     * @param serial a number that differs each time
     */
    public void keyBegan(long serial) {
        byte[] progress = keys.progress();
        if (progress == null) {
            awaitNextPass(lifetimeMillis);
            return;
        }
        Pass pass = Decoder.whole(progress, Pass::read);
        if (pass.hasStarted && (pass.hasLeftNone() || Fingerprint.mix(0, serial) % NEW_KEYS_FOR_A_PAGE == 0)) {
            // The pass may be past this key, and must not be the last.
            pass.leave(nowMillis);
            pass.advance(keys);
            keys.saveProgress(pass.toRow());
        }
    }

    public void step() {
        Pass pass = Decoder.whole(Objects.requireNonNull(keys.progress()), Pass::read);
        pass.hasStarted = true;
        pass.advance(keys);
        if (pass.nextPage != null) {
            keys.saveProgress(pass.toRow());
            keys.saveStep(0);
        } else if (pass.hasLeftNone()) {
            keys.saveProgress(null);
        } else {
            long slackMillis = Math.ceilDiv(lifetimeMillis, PASSES_IN_A_LIFETIME);
            long pauseMillis =
                    Math.min(pass.newestMillis, pass.oldestMillis + slackMillis) + lifetimeMillis - nowMillis;
            // A key can be overdue and stay, since a leap of the clock does not count toward its lifetime.
            awaitNextPass(pauseMillis > 0 ? pauseMillis : slackMillis);
        }
    }

    private void awaitNextPass(long afterMillis) {
        keys.saveProgress(new Pass().toRow());
        keys.saveStep(afterMillis);
    }
}
