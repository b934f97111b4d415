package dev.vatline.client;

import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.ToClient;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The {@linkplain ToClient.Preview previews} that the program has yet to be shown, in order. The loop owns it. */
final class Previews {
    private final ArrayDeque<ToClient.Preview> early = new ArrayDeque<>();
    private long lastShown;

    void add(ToClient.Preview preview) {
        early.add(preview);
    }

    /**
     * The next preview, once every event before its own has been handled or previewed.
     *
     * @param awaitsEvent whether a promise may settle only by its numbered event
     * @param mayPass whether a promise may settle before whatever those events are about
     */
    Event.@Nullable Told next(long eventsSeen, LongPredicate awaitsEvent, LongPredicate mayPass) {
        lastShown = Math.max(lastShown, eventsSeen);
        while (!early.isEmpty() && early.element().number() <= lastShown) {
            early.remove();
        }
        if (early.isEmpty()) {
            return null;
        }
        long number = early.element().number();
        long promise = early.element().told().promise();
        if (awaitsEvent.test(promise) || (number > lastShown + 1 && !mayPass.test(promise))) {
            return null;
        }
        lastShown = number;
        return early.remove().told();
    }

    /** Another leader may number its events differently. */
    void connectionOpened() {
        early.clear();
        lastShown = 0;
    }
}
