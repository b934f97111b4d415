package dev.vatline.base;

/**
 * What a client knows a call by, however often it is delivered.
 *
 * @param prefix the random bits that its kernel was opened with, or zero in a call from format 3 or before
 */
public record CallId(long prefix, long name) {
    /** The kind of a new id's name. It says which form its idempotency key has, so a call keeps its key across the raise and a restore. */
    public static Names.Kind kindAt(int clusterVersion) {
        return clusterVersion >= Versions.V6 ? Names.Kind.OBJECT : Names.Kind.RECORD;
    }

    /** That of the next message in a chain. */
    public CallId next() {
        return new CallId(prefix, Names.beside(name, 1, Names.kind(name)));
    }
}
