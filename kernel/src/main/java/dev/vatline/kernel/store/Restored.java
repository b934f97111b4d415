package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;

/** The one row that a restore adds. The kernel that finds it ends its clients' incarnations, and leaves a mark in its place. */
public final class Restored {
    /** The share of its remaining serial numbers that a restored kernel skips: about 10^12 of them, the first time. */
    private static final int SKIPPED_SHARE = 64;

    /** The share that a kernel skips when it may have lost seconds: about 10^9. Ten thousand such skips leave three quarters. */
    private static final int UNWITNESSED_SHARE = 1 << 16;

    /** Either also skips this many for each millisecond, past what an earlier start from the same rows is likely to have used. */
    private static final long SKIPPED_PER_MILLI = 1 << 10;

    /** And this many once that has come to a quarter of what is left, which takes about 200 days. It lasts for 70 years. */
    private static final long SKIPPED_PER_LATE_MILLI = 1 << 3;

    private static final long QUARTER_MILLIS = Names.SERIALS / 4 / SKIPPED_PER_MILLI;

    private static final byte[] KEY = {Space.HEADER.code(), 1};
    private static final byte[] MARK = {Space.HEADER.code(), 'R'};

    private Restored() {}

    public static Rows.Row row(long backupMillis) {
        return new Rows.Row(KEY.clone(), new Encoder().number(backupMillis).finish());
    }

    /**
     * The row for a kernel that is added to a restored cluster. The old cluster, or another restore, may have had one of that
     * number. It has no backup to count from, so it skips by the date, which gives each skip again only after 200 days.
     */
    public static Rows.Row rowForNewKernel(long nowMillis) {
        return row(startOfQuarter(nowMillis));
    }

    /**
     * Deletes the row, and returns whether it was there. If so, it also skips the serial numbers that the old cluster may
     * have used since the backup, because the world outside may know them as call ids.
     */
    public static boolean take(Store store) {
        byte[] row = store.rows().get(KEY);
        if (row != null) {
            store.rowsToChange().delete(KEY);
            store.rowsToChange().put(MARK.clone(), new byte[1]);
            skip(store, Decoder.whole(row, Decoder::number));
        }
        return row != null;
    }

    public static boolean hasBeen(Store store) {
        return store.rows().get(MARK) != null;
    }

    /** Skips in the same way past the serial numbers of any commits that an override has given up. */
    public static void skipOverridden(Store store) {
        skip(store, store.foundMillis() == 0 ? startOfQuarter(store.timeMillis()) : store.foundMillis());
    }

    /** Skips past the serial numbers of commits that every folder may have lost before any witness heard of them. */
    public static void skipUnwitnessed(Store store) {
        long share = (Names.SERIALS - store.nextSerial()) / UNWITNESSED_SHARE;
        if (store.foundMillis() != 0 && share > 0) {
            store.skipSerials(share + Math.floorMod(store.timeMillis() * SKIPPED_PER_MILLI, share));
        }
    }

    /** Whether no kernel has ever been sealed into these rows. */
    public static boolean isBlank(Rows rows) {
        return rows.get(new byte[] {Space.HEADER.code()}) == null;
    }

    private static long startOfQuarter(long nowMillis) {
        return nowMillis - Math.floorMod(nowMillis, QUARTER_MILLIS);
    }

    private static void skip(Store store, long sinceMillis) {
        long left = Names.SERIALS - store.nextSerial();
        long ageMillis = store.timeMillis() - sinceMillis;
        long lateMillis = ageMillis - left / 4 / SKIPPED_PER_MILLI;
        store.takeSerials(left / SKIPPED_SHARE
                + Math.clamp(ageMillis * SKIPPED_PER_MILLI, 0, left / 4)
                + Math.clamp(lateMillis * SKIPPED_PER_LATE_MILLI, 0, left / 4));
    }
}
