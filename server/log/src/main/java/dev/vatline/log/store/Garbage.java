package dev.vatline.log.store;

/** Guesses how much of a checkpoint has been deleted, taking a deleted row to be of the usual size for its space. */
final class Garbage {
    private static final long LEAST_BYTES = 8 << 20;
    private static final long LEAST_ROWS = 1000;

    private final long[] writtenBytes = new long[256];
    private final long[] writtenRows = new long[256];
    private long deletedBytes;
    private long deletedRows;

    synchronized void count(int space, Checkpoint.Change change) {
        byte[] value = change.value();
        if (value != null) {
            writtenBytes[space] += value.length;
            writtenRows[space]++;
        } else {
            deletedBytes += writtenBytes[space] / Math.max(1, writtenRows[space]);
            deletedRows++;
        }
    }

    /** Whether a compaction would be worth its cost. If so, counting starts again. */
    synchronized boolean takeIfMuch(long liveRows, long fileBytes) {
        boolean isMuch =
                deletedRows > Math.max(LEAST_ROWS, liveRows / 2) || deletedBytes > Math.max(LEAST_BYTES, fileBytes / 4);
        if (isMuch) {
            deletedBytes = 0;
            deletedRows = 0;
        }
        return isMuch;
    }
}
