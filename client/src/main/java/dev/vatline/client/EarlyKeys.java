package dev.vatline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.ToClient;
import java.util.HashSet;
import java.util.Set;

/**
 * The keys whose first requests were sent early, and may still wait for promises. No fence can order a call behind such a request,
 * so its repeats stay in the client. The loop owns it.
 */
final class EarlyKeys {
    private final Set<String> own = new HashSet<>();
    private Set<Long> inherited = Set.of();
    private boolean areTooMany;

    void inherit(ToClient.OpenKeys keys) {
        inherited = Set.copyOf(keys.hashes());
        areTooMany = keys.hashes().size() >= ToClient.OpenKeys.MOST;
    }

    void add(String key) {
        own.add(key);
    }

    void remove(String key) {
        own.remove(key);
    }

    boolean mayHave(String key) {
        return areTooMany
                || own.contains(key)
                || (!inherited.isEmpty() && inherited.contains(Fingerprint.hash(key.getBytes(UTF_8))));
    }
}
