package dev.vatline.client;

import dev.vatline.base.Limits;
import dev.vatline.platform.Address;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a client reaches a cluster: {@code ClientOptions.of(addresses, authority, token).inRegion("eu")}.
 *
 * @param addresses any of the cluster's nodes. The client learns the rest from the first that answers.
 * @param authority the PEM file of the cluster's certificate authority. Only a simulated client has none.
 * @param region where the session lives. If null, the region of the first node that answers.
 * @param session the name of a lasting session. If null, the session ends with this client.
 * @param kernel the kernel for a new session. If null, any in the region.
 * @param conditions a local cluster's file of injected delays and faults
 * @param unsavedBytes how much may wait to be saved before a send blocks its caller
 * @param patience how long connecting and closing wait for the cluster. In between, a client never gives up.
 */
public record ClientOptions(
        List<Address> addresses,
        @Nullable Path authority,
        String token,
        @Nullable String region,
        @Nullable String session,
        @Nullable Integer kernel,
        @Nullable Path conditions,
        long unsavedBytes,
        Duration patience) {
    private static final long DEFAULT_UNSAVED_BYTES = 8 << 20;
    private static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(30);

    public ClientOptions {
        addresses = List.copyOf(addresses);
        token = token.replace("\uFEFF", "").strip();
        if (addresses.isEmpty()) {
            throw new IllegalArgumentException("a client needs the address of at least one node");
        }
        if (session != null) {
            checkKey("a session's name", session);
        }
        if (kernel != null && kernel < 0) {
            throw new IllegalArgumentException("there is no kernel " + kernel);
        }
        if (unsavedBytes <= 0 || !patience.isPositive()) {
            throw new IllegalArgumentException("unsavedBytes and patience must be positive");
        }
    }

    public static ClientOptions of(List<Address> addresses, @Nullable Path authority, String token) {
        return new ClientOptions(
                addresses, authority, token, null, null, null, null, DEFAULT_UNSAVED_BYTES, DEFAULT_PATIENCE);
    }

    public ClientOptions inRegion(@Nullable String name) {
        return new ClientOptions(
                addresses, authority, token, name, session, kernel, conditions, unsavedBytes, patience);
    }

    /**
     * Uses a lasting session, which keeps its published objects, their unanswered calls and its idempotency keys when
     * the process ends. A process that connects with the same name takes the session over. The cluster refuses a name of
     * over 200 characters, or with a {@code *} or a control character.
     */
    public ClientOptions named(@Nullable String name) {
        return new ClientOptions(addresses, authority, token, region, name, kernel, conditions, unsavedBytes, patience);
    }

    public ClientOptions onKernel(@Nullable Integer id) {
        return new ClientOptions(addresses, authority, token, region, session, id, conditions, unsavedBytes, patience);
    }

    public ClientOptions withToken(String other) {
        return new ClientOptions(
                addresses, authority, other, region, session, kernel, conditions, unsavedBytes, patience);
    }

    public ClientOptions withConditions(@Nullable Path file) {
        return new ClientOptions(addresses, authority, token, region, session, kernel, file, unsavedBytes, patience);
    }

    public ClientOptions withUnsavedBytes(long limit) {
        return new ClientOptions(addresses, authority, token, region, session, kernel, conditions, limit, patience);
    }

    public ClientOptions withPatience(Duration limit) {
        return new ClientOptions(addresses, authority, token, region, session, kernel, conditions, unsavedBytes, limit);
    }

    /** Leaves out the token. */
    @Override
    public String toString() {
        return "ClientOptions[addresses=" + addresses + ", region=" + region + ", session=" + session + "]";
    }

    static void checkKey(String what, String key) {
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(key)) {
            throw new IllegalArgumentException(what + " has half of a surrogate pair");
        }
        int bytes = key.getBytes(StandardCharsets.UTF_8).length;
        if (bytes == 0 || bytes > Limits.KEY_BYTES) {
            throw new IllegalArgumentException(what + " must have 1 to " + Limits.KEY_BYTES + " bytes, not " + bytes);
        }
    }
}
