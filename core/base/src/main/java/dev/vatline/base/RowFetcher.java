package dev.vatline.base;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings {@link Rows} from the disk into memory, while their kernel does other work. It returns no row, and all that it says is
 * a hint: a wrong answer costs time, and nothing else.
 */
public interface RowFetcher {
    /** For rows that are all in memory. */
    RowFetcher NONE = new RowFetcher() {
        @Override
        public boolean isSlow() {
            return false;
        }

        @Override
        public boolean isAtHand(Read read) {
            return true;
        }

        @Override
        public void fetch(List<Read> reads, Runnable then) {
            then.run();
        }
    };

    /** A {@link Rows#scan}, or with no {@code to} a {@link Rows#get}. */
    record Read(byte[] from, byte @Nullable [] to, int limit, boolean descending) {
        public static Read of(byte[] key) {
            return new Read(key, null, 1, false);
        }
    }

    /** Whether reads have lately waited for the disk so much that fetching them costs less. */
    boolean isSlow();

    /** Whether a read would be answered from memory. */
    boolean isAtHand(Read read);

    /** Makes these reads one after another, elsewhere, and runs {@code then} on the kernel's thread. Many calls can be under way. */
    void fetch(List<Read> reads, Runnable then);
}
