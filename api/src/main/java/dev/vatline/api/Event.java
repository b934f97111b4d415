package dev.vatline.api;

import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a topic, as a subscriber gets it. See docs/develop/events.md.
 *
 * @param id the same each time that this entry comes. No other entry has it, even in a restored cluster.
 * @param vat the name of the vat that emitted it
 * @param program that vat's, since any program can emit to any topic. It is empty if the batch was made before cluster
 *     version 7, even if it is read later.
 * @param number among that vat's entries of this topic: from one, with no gaps
 * @param caller of the turn that emitted it, if that was known
 * @param unreadable why the item does not have the subscriber's type, if it does not
 */
public record Event<T>(
        UUID id,
        String topic,
        String vat,
        Optional<String> program,
        long number,
        Instant time,
        Optional<Caller> caller,
        @Nullable T item,
        Optional<String> unreadable) {
    /** Throws an {@link IllegalStateException} if the item is {@link #unreadable}. */
    @Override
    public T item() {
        if (item == null) {
            throw new IllegalStateException("entry %d of %s in %s cannot be read: %s"
                    .formatted(number, vat, topic, unreadable.orElse("it has no item")));
        }
        return item;
    }
}
