package dev.vatline.client;

import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.FromClient;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The references that the program has from previews, until their numbered events come. The loop owns it.
 *
 * <p>The leader that sent a preview has the reference, so requests may use it at once. The next leader has it only once it has
 * heard the outcome again, and until then the first request that uses it waits here. If the sender was abandoned meanwhile, the
 * kernel breaks the promise instead. The reference then stands for that broken promise, as it would have with no preview.
 */
final class PreviewedReferences {
    /** @param firstRequest the first that was numbered after the program was shown the object */
    private record Shown(long promise, long object, long firstRequest) {
        /** Returns an equal act if it does not use the object. */
        Act onPromise(Act act) {
            return switch (act) {
                case Act.Send(long target, Value message, long result) ->
                    new Act.Send(onPromise(target), onPromise(message), result);
                case Act.Resolve(long resolver, Outcome outcome) -> new Act.Resolve(resolver, onPromise(outcome));
                case Act.Answer(long call, Outcome outcome) -> new Act.Answer(call, onPromise(outcome));
                case Act.AwaitRoom(long reference, long room) -> new Act.AwaitRoom(onPromise(reference), room);
                default -> act;
            };
        }

        private Outcome onPromise(Outcome outcome) {
            return switch (outcome) {
                case Outcome.Data(Value value) -> new Outcome.Data(onPromise(value));
                case Outcome.Reference(long name) -> new Outcome.Reference(onPromise(name));
                case Outcome.Failure _ -> outcome;
            };
        }

        private Value onPromise(Value value) {
            long[] names =
                    Arrays.stream(value.references()).map(this::onPromise).toArray();
            return Arrays.equals(names, value.references()) ? value : value.withReferences(names);
        }

        private long onPromise(long name) {
            return name == object ? promise : name;
        }

        boolean isUsedBy(FromClient.Request request) {
            return request.sequence() >= firstRequest
                    && request.acts().stream().anyMatch(act -> !onPromise(act).equals(act));
        }
    }

    private final Holdings holdings;
    private final UnsavedRequests outbox;

    /** By promise. The kernel counts each of those as held, so that any leader tells its outcome. */
    private final Map<Long, Shown> ofThisConnection = new HashMap<>();

    private final Map<Long, Shown> ofEarlierConnections = new HashMap<>();

    PreviewedReferences(Holdings holdings, UnsavedRequests outbox) {
        this.holdings = holdings;
        this.outbox = outbox;
    }

    /** Takes over the promise's claim. The object's copy is borrowed, and the numbered event's pays it back. */
    void shown(Held promise, Held object) {
        long name = promise.claim.kernelName;
        ofThisConnection.put(name, new Shown(name, object.claim.kernelName, outbox.next()));
        holdings.unbind(promise);
        object.claim.borrowed++;
    }

    /** Comes before any numbered outcome is handled. */
    void told(Event.Told told) {
        Shown shown = ofThisConnection.isEmpty() ? null : ofThisConnection.remove(told.promise());
        shown = shown != null || ofEarlierConnections.isEmpty() ? shown : ofEarlierConnections.remove(told.promise());
        if (shown == null) {
            return;
        }
        if (told.outcome() instanceof Outcome.Failure) {
            outbox.changeUnsent(shown.firstRequest, shown::onPromise);
            holdings.replace(shown.object, shown.promise);
        } else if (told.outcome().equals(new Outcome.Reference(shown.object))) {
            holdings.release(shown.promise);
        } else {
            throw new IllegalStateException("the cluster has lost history: a promise has settled in two ways");
        }
    }

    void connectionOpened() {
        ofEarlierConnections.putAll(ofThisConnection);
        ofThisConnection.clear();
    }

    /** Whether this connection's leader has heard of every previewed reference that a request uses. */
    boolean allows(FromClient.Request request) {
        return ofEarlierConnections.isEmpty()
                || ofEarlierConnections.values().stream().noneMatch(shown -> shown.isUsedBy(request));
    }
}
