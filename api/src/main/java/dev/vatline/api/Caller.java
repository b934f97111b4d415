package dev.vatline.api;

import java.util.Optional;

/**
 * The request from outside the cluster that a turn stems from. A node takes it from the request's token, so neither a client nor a
 * program can choose it. See docs/develop/events.md.
 *
 * @param holder the token's holder
 * @param key the request's idempotency key, which its sender chose
 * @param isDirect whether the holder sent this very call, or the call whose step this is. If not, some vat made the call while it
 *     served the holder, who may know nothing of it.
 */
public record Caller(String holder, Optional<String> key, boolean isDirect) {
    /** The turn stems from no known request. Unless it is caught, it fails a call and parks a step. */
    public static final class Unknown extends IllegalStateException {
        public Unknown() {
            super("this turn's caller is not known: its request came while `vatline callers` did not list its holder");
        }
    }
}
