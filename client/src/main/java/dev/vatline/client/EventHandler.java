package dev.vatline.client;

import dev.vatline.api.Event;
import java.util.List;

/** What a {@linkplain Client#subscribe subscriber} does with a batch. */
@FunctionalInterface
public interface EventHandler<T> {
    /** It may block. The events are of one topic, and each vat's are in order. Some may have come before, with the same ids. To pass over an item that it cannot read, it checks {@link Event#unreadable}. */
    void handle(List<Event<T>> events) throws Exception;
}
