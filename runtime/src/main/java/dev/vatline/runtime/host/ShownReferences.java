package dev.vatline.runtime.host;

import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import dev.vatline.values.Values;

/**
 * One host's part of the references that were shown as JSON, and so can be sent back. A name is easy to guess, so it works
 * only for the token's holder who was given the reference.
 */
public record ShownReferences(Table<Key, Kept> rows) {
    /** Each holder of tokens has its own names. */
    public record Key(String holder, String name) {}

    record Kept(Remote reference, Timer expiry) {}

    /** The name was never shown to this holder, or that was too long ago. */
    static final class NoSuchReference extends Refusal {
        NoSuchReference(String name) {
            super("no recent result has given this token's holder the $reference " + Values.quote(name));
        }
    }

    void keep(Key key, Remote reference, Timer expiry) {
        Kept earlier = rows.get(key);
        if (earlier != null) {
            earlier.expiry.cancel();
        }
        rows.put(key, new Kept(reference, expiry));
    }

    Remote find(Key key) {
        Kept kept = rows.get(key);
        if (kept == null) {
            throw new NoSuchReference(key.name);
        }
        return kept.reference;
    }
}
