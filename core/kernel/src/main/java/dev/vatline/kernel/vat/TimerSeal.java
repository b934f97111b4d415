package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A vat's secret, which turns the id of a step into the number of its timer and back. Ids are in sequence, and a timer can
 * be given to a stranger, who must not be able to guess another. The cipher is Speck with a block of 48 bits. The kernel's
 * number above them stays as it is, so a timer fits in JavaScript's numbers whenever its id does.
 *
 * @param sinceMillis the vat's time when it got the secret. The timers of earlier steps are their plain ids.
 */
record TimerSeal(long secret, long sinceMillis) {
    private static final int ROUNDS = 22;
    private static final int WORD_BITS = 24;
    private static final int WORD = (1 << WORD_BITS) - 1;

    long seal(long step) {
        int high = (int) (step >>> WORD_BITS) & WORD;
        int low = (int) step & WORD;
        for (int key : roundKeys()) {
            high = ((rotate(high, WORD_BITS - 8) + low) & WORD) ^ key;
            low = rotate(low, 3) ^ high;
        }
        return withBlock(step, high, low);
    }

    long open(long timer) {
        int high = (int) (timer >>> WORD_BITS) & WORD;
        int low = (int) timer & WORD;
        int[] keys = roundKeys();
        for (int round = ROUNDS - 1; round >= 0; round--) {
            low = rotate(low ^ high, WORD_BITS - 3);
            high = rotate(((high ^ keys[round]) - low) & WORD, 8);
        }
        return withBlock(timer, high, low);
    }

    /** Whether this is a delayed step whose timer, if it has one, is its plain id. */
    boolean isNewerThan(@Nullable Continuation step) {
        return step != null && step.sinceMillis < sinceMillis && step.promises.length == 0 && !step.isCall;
    }

    void write(Encoder out) {
        out.number(secret).number(sinceMillis);
    }

    static TimerSeal read(Decoder in) {
        return new TimerSeal(in.number(), in.number());
    }

    private int[] roundKeys() {
        int[] keys = new int[ROUNDS];
        int[] others = {(int) (secret >>> WORD_BITS) & WORD, (int) (secret >>> (2 * WORD_BITS))};
        keys[0] = (int) secret & WORD;
        for (int round = 0; round + 1 < ROUNDS; round++) {
            others[round % 2] = ((rotate(others[round % 2], WORD_BITS - 8) + keys[round]) & WORD) ^ round;
            keys[round + 1] = rotate(keys[round], 3) ^ others[round % 2];
        }
        return keys;
    }

    /** To the left. */
    private static int rotate(int word, int bits) {
        return (word << bits | word >>> (WORD_BITS - bits)) & WORD;
    }

    private static long withBlock(long number, int high, int low) {
        return (number & (-1L << (2 * WORD_BITS))) | ((long) high << WORD_BITS) | low;
    }
}
