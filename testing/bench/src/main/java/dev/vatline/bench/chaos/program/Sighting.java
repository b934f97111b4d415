package dev.vatline.bench.chaos.program;

/**
 * What an object saw and did in one turn. It is saved by that turn, so it exists exactly if the turn does.
 *
 * @param other the reference that the turn returned or paid to, or the failure that it was told of
 * @param cents the balance that the turn returned or was told of
 */
public record Sighting(Kind kind, long timeMillis, String message, String other, long cents) {
    /** Which method ran, and how it ended. */
    public enum Kind {
        /** It returned an object. */
        REFERRED,
        /** It returned a promise for an account that is not open yet. */
        PROMISED,
        /** It opened an account, and resolved the promise for it. */
        KEPT_PROMISE,
        CREDITED,
        PAID,
        SETTLED,
        FAILED_TO_SETTLE
    }
}
