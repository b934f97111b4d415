package dev.vatline.kernel.store;

/**
 * The sessions that came from a backup. The old cluster went on calling their clients, so no failure may say that a call to one of
 * their objects did not run. Each mark outlasts its session, as references to those objects can.
 */
public final class RestoredSessions {
    private RestoredSessions() {}

    public static void mark(Store store, long session) {
        store.rowsToChange().put(keyOf(session), new byte[1]);
    }

    public static boolean has(Store store, long vat) {
        return store.rows().get(keyOf(vat)) != null;
    }

    private static byte[] keyOf(long session) {
        return Key.toBytes(Space.HEADER, session, 0);
    }
}
