package dev.vatline.runtime.host;

import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import dev.vatline.values.Values;
import dev.vatline.values.directory.ShownNames;

/**
 * One host's part of the references that were shown as JSON, and so can be sent back. A name is easy to guess, so it works
 * only for the token's holder who was given the reference. Another restore of one backup may have given the same name to
 * another object, so it also needs the random mark that its row was made with.
 */
public record ShownReferences(Table<Key, Kept> rows) {
    /** Each holder of tokens has its own names. */
    public record Key(String holder, String name) {}

    record Kept(Remote reference, Timer expiry, long mark) {}

    /** The name was never shown to this holder, or that was too long ago. */
    static final class NoSuchReference extends Refusal {
        NoSuchReference(String name) {
            super("no recent result has given this token's holder the $reference " + Values.quote(name));
        }
    }

    /** Returns the row's mark. */
    long keep(Key key, Remote reference, Timer expiry, long newMark) {
        Kept earlier = rows.get(key);
        if (earlier != null) {
            earlier.expiry.cancel();
        }
        long mark = earlier == null ? newMark : earlier.mark;
        rows.put(key, new Kept(reference, expiry, mark));
        return mark;
    }

    /** @param key has the name as it was shown, with its mark */
    Remote find(Key key) {
        String name = ShownNames.withoutMark(key.name);
        Kept kept = rows.get(new Key(key.holder, name));
        if (kept == null || !ShownNames.withMark(name, kept.mark).equals(key.name)) {
            throw new NoSuchReference(key.name);
        }
        return kept.reference;
    }
}
