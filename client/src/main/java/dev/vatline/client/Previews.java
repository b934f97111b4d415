package dev.vatline.client;

import dev.vatline.wire.Outcome;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.ToClient;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes that a session has {@linkplain ToClient.Preview previewed}, until their numbered events come. The loop
 * owns it.
 *
 * <p>The leader that sent a preview has its references already, so requests may use them at once. If that leader is
 * lost, the next one has them only when it has heard the outcome again. Until then, requests wait here.
 */
final class Previews {
    private final ArrayDeque<ToClient.Preview> early = new ArrayDeque<>();

    /** By promise: the outcomes whose references were counted before their events came. */
    private final Map<Long, Outcome> counted = new HashMap<>();

    private final Map<Long, Outcome> ofEarlierConnections = new HashMap<>();
    private long lastShown;

    void add(ToClient.Preview preview) {
        early.add(preview);
    }

    /** The next preview, once every event before its own has been handled or previewed. */
    Event.@Nullable Told next(long eventsSeen) {
        lastShown = Math.max(lastShown, eventsSeen);
        while (!early.isEmpty() && early.element().number() <= lastShown) {
            early.remove();
        }
        if (early.isEmpty() || early.element().number() > lastShown + 1) {
            return null;
        }
        lastShown++;
        return early.remove().told();
    }

    /** Notes that the program has been shown an outcome. */
    void shown(Event.Told told) {
        if (told.outcome().references().length > 0) {
            counted.put(told.promise(), told.outcome());
        }
    }

    /** The outcome with references that a preview gave for a promise, if no event has told of that promise since. */
    @Nullable
    Outcome confirm(long promise) {
        if (counted.isEmpty() && ofEarlierConnections.isEmpty()) {
            return null;
        }
        Outcome outcome = ofEarlierConnections.remove(promise);
        return outcome != null ? outcome : counted.remove(promise);
    }

    /** Another leader may number its events differently. */
    void connectionOpened() {
        early.clear();
        lastShown = 0;
        ofEarlierConnections.putAll(counted);
        counted.clear();
    }

    /** Whether the kernel is sure to have every reference that a request could use. */
    boolean allowsRequests() {
        return ofEarlierConnections.isEmpty();
    }
}
