package dev.vatline.client;

import dev.vatline.platform.Address;
import dev.vatline.platform.Dialer;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the sessions of one dialer are being served. Once one has found a new leader, the others go straight there, and spare a
 * follower their handshakes. Any thread may use it.
 */
final class FoundLeaders {
    private static final Map<Dialer, FoundLeaders> BY_DIALER = new WeakHashMap<>();

    /** @param cluster its fingerprint, or null before any node has answered */
    record Key(@Nullable Long cluster, int kernel) {}

    private final Map<Key, Address> leaders = new ConcurrentHashMap<>();

    static synchronized FoundLeaders of(Dialer dialer) {
        return BY_DIALER.computeIfAbsent(dialer, _ -> new FoundLeaders());
    }

    @Nullable
    Address get(Key kernel) {
        return leaders.get(kernel);
    }

    void served(Key kernel, Address leader) {
        leaders.put(kernel, leader);
    }

    void lost(Key kernel, Address node) {
        leaders.remove(kernel, node);
    }
}
