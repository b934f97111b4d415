package dev.vatline.kernel.store;

import dev.vatline.base.Names;

/**
 * How far a kernel skips to pass the serial numbers and link positions of commits that its rows may lack. Nobody may know what
 * those commits used, so it goes by the age of the rows. A later start from the same rows therefore also passes an earlier one.
 * See journal/design/skipping-lost-numbers.md.
 */
public final class LostNumbers {
    /** A million serial numbers a second. */
    private static final long PER_MILLI = 1 << 10;

    /** Eight million a second. One thread makes, encodes and logs a link's frames, and cannot do that in 120 ns each. */
    private static final long POSITIONS_PER_MILLI = 1 << 13;

    /** The share of its remaining serial numbers that a restored or overridden kernel skips: about 10^12 of them, the first time. */
    private static final int SKIPPED_SHARE = 64;

    /** The share that a kernel skips when it may have lost seconds: about 10^9. */
    private static final int UNWITNESSED_SHARE = 1 << 16;

    /** It also skips by age, exactly up to this share, which takes an hour. Ten thousand of the longest skips leave a third. */
    private static final int UNWITNESSED_AGE_SHARE = 1 << 14;

    /** A link skips by age, exactly up to this share, which takes nine hours. A thousand of the longest skips leave a fifth. */
    private static final int LINK_AGE_SHARE = 1 << 10;

    /** A restore starts anywhere in this share: about 4 * 10^12 numbers, the first time. */
    private static final int RANDOM_SHARE = 16;

    /** What a restore or an override skips by age once that has come to a quarter of what is left, after about 200 days. It lasts for 70 years. */
    private static final long PER_LATE_MILLI = 1 << 3;

    private static final long QUARTER_MILLIS = Names.SERIALS / 4 / PER_MILLI;

    private LostNumbers() {}

    /** Skips past the serial numbers of any commits that an override has given up. */
    public static void skipOverridden(Store store) {
        skipSince(store, store.foundMillis() == 0 ? startOfQuarter(store.timeMillis()) : store.foundMillis());
    }

    /** Skips past the serial numbers of commits that every folder may have lost before any witness heard of them. */
    public static void skipUnwitnessed(Store store) {
        long left = Names.SERIALS - store.nextSerial();
        store.skipSerials(left / UNWITNESSED_SHARE + byAge(store, PER_MILLI, left / UNWITNESSED_AGE_SHARE));
    }

    /** How many positions each link must skip, if it has so many left. */
    public static long ofLink(Store store, long left) {
        return byAge(store, POSITIONS_PER_MILLI, left / LINK_AGE_SHARE);
    }

    /** Skips past the serial numbers that the old cluster may have used since a backup, and on to a place that no other restore is likely to reach. */
    static void skipRestored(Store store, long backupMillis, long randomBits) {
        skipSince(store, backupMillis);
        store.takeSerials(Math.floorMod(randomBits, 1 + (Names.SERIALS - store.nextSerial()) / RANDOM_SHARE));
    }

    static long startOfQuarter(long nowMillis) {
        return nowMillis - Math.floorMod(nowMillis, QUARTER_MILLIS);
    }

    /** Rows that are older than a span allows, or that the clock calls new, skip one to two spans, so that the numbers last. */
    private static long byAge(Store store, long perMilli, long span) {
        long numbers = (store.timeMillis() - store.foundMillis()) * perMilli;
        return numbers > 0 && numbers < span ? numbers : span + Math.floorMod(numbers, Math.max(1, span));
    }

    private static void skipSince(Store store, long sinceMillis) {
        long left = Names.SERIALS - store.nextSerial();
        long ageMillis = store.timeMillis() - sinceMillis;
        long lateMillis = ageMillis - left / 4 / PER_MILLI;
        store.takeSerials(left / SKIPPED_SHARE
                + Math.clamp(ageMillis * PER_MILLI, 0, left / 4)
                + Math.clamp(lateMillis * PER_LATE_MILLI, 0, left / 4));
    }
}
