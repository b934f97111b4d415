package dev.vatline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.ToClient;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The keys whose first requests were sent early, and may still wait for promises. No fence can order a call behind such a request,
 * so its repeats stay in the client. The loop owns it.
 */
final class EarlyKeys {
    /** Those of this process, with their requests' targets. */
    private final Map<String, Set<Held>> own = new HashMap<>();

    /** The hashes of those whose promises this process will not hear of: an earlier one sent them, or it has released a promise. */
    private final Set<Long> unwatched = new HashSet<>();

    private boolean areTooMany;

    void inherit(ToClient.OpenKeys keys) {
        unwatched.addAll(keys.hashes());
        areTooMany |= keys.hashes().size() >= ToClient.OpenKeys.MOST;
    }

    void add(String key, Set<Held> targets) {
        own.put(key, targets);
    }

    Set<Held> targetsOf(String key) {
        return own.getOrDefault(key, Set.of());
    }

    /** A promise that is released settles only here. The request goes on waiting for it. */
    void settled(String key, List<Held> promises) {
        if (own.remove(key) != null
                && !areTooMany
                && promises.stream().map(Held::outcome).anyMatch(ClientFailures.RELEASED_UNSETTLED::equals)) {
            unwatched.add(hash(key));
            areTooMany = unwatched.size() >= ToClient.OpenKeys.MOST;
        }
    }

    boolean mayHave(String key) {
        return areTooMany || own.containsKey(key) || (!unwatched.isEmpty() && unwatched.contains(hash(key)));
    }

    private static long hash(String key) {
        return Fingerprint.hash(key.getBytes(UTF_8));
    }
}
