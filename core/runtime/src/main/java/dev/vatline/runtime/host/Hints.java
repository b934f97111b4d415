package dev.vatline.runtime.host;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Where one kernel's leader last heard that some vats were. It is not saved, and nothing but speed depends on it. */
final class Hints {
    /** A call can need the kernel that a vat has left for this long. */
    private static final long LIFETIME_MILLIS = 60_000;

    private static final int MOST_NAMES = 8192;

    private static final class Hint {
        long askedMillis;
        long heardMillis;
        Whereabouts.@Nullable Place place;
    }

    private final SequencedMap<String, Hint> byName = new LinkedHashMap<>();

    Whereabouts.@Nullable Place placeOf(String name, long nowMillis) {
        Hint hint = byName.get(name);
        return hint != null && nowMillis - hint.heardMillis < LIFETIME_MILLIS ? hint.place : null;
    }

    /** Whether it is time to ask about a name. If so, the question is taken to be asked. */
    boolean startsAsking(String name, long nowMillis) {
        Hint hint = byName.get(name);
        if (hint != null && nowMillis - hint.askedMillis < LIFETIME_MILLIS / 2) {
            return false;
        }
        hint = hint == null ? new Hint() : hint;
        hint.askedMillis = nowMillis;
        byName.putLast(name, hint);
        if (byName.size() > MOST_NAMES) {
            byName.pollFirstEntry();
        }
        return true;
    }

    void hear(String name, Whereabouts.@Nullable Place place) {
        Hint hint = byName.get(name);
        if (hint != null) {
            hint.place = place;
            hint.heardMillis = hint.askedMillis;
        }
    }
}
