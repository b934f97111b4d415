package dev.vatline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.platform.Loop;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.KeyUse;
import dev.vatline.wire.session.ToClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The keys whose first requests a client of 0.5.0 sent to this session before their promises had settled. No fence can order a call
 * behind such a request while it waits, so {@code once} waits before it repeats one.
 */
final class EarlyKeys {
    private static final long ASK_AGAIN_NANOS = 1_000_000_000;

    private final Incarnation session;
    private final Loop loop;
    private final UnsavedRequests outbox;

    /** What to do with the session's answer, by the question's number. The loop owns it. */
    private final Map<Long, CompletableFuture<KeyUse>> questions = new HashMap<>();

    private volatile Set<Long> hashes = Set.of();
    private volatile boolean areTooMany;

    EarlyKeys(Incarnation session, Loop loop, UnsavedRequests outbox) {
        this.session = session;
        this.loop = loop;
        this.outbox = outbox;
    }

    /** No key becomes one of them later, since this process has the session now. */
    void inherit(ToClient.OpenKeys keys) {
        hashes = Set.copyOf(keys.hashes());
        areTooMany = keys.hashes().size() >= ToClient.OpenKeys.MOST;
    }

    /** Any thread may ask, once the session is ready. */
    boolean mayHave(String key) {
        return areTooMany || (!hashes.isEmpty() && hashes.contains(Fingerprint.hash(key.getBytes(UTF_8))));
    }

    /** Completes when no request with the key waits for promises, or the session has ended. Any thread may ask. */
    CompletableFuture<?> whenUnderWay(String key, CompletableFuture<?> givenUp) {
        CompletableFuture<Void> underWay = new CompletableFuture<>();
        session.onLoop(() -> ask(key, underWay, givenUp));
        return CompletableFuture.anyOf(underWay, session.ended);
    }

    private void ask(String key, CompletableFuture<Void> underWay, CompletableFuture<?> givenUp) {
        if (givenUp.isDone()) {
            return;
        }
        CompletableFuture<KeyUse> answer = new CompletableFuture<>();
        questions.put(outbox.next(), answer);
        outbox.add(List.of(), FromClient.Once.asking(key), null, Binder.SMALL_ACT_BYTES + key.length(), _ -> {});
        var _ = answer.thenAccept(use -> {
            if (use == KeyUse.OPEN) {
                loop.schedule(ASK_AGAIN_NANOS, () -> session.onLoop(() -> ask(key, underWay, givenUp)));
            } else {
                underWay.complete(null);
            }
        });
        session.pump();
    }

    void heard(Event.KeyFound found) {
        CompletableFuture<KeyUse> answer = questions.remove(found.request());
        if (answer != null) {
            answer.complete(found.use());
        }
    }
}
