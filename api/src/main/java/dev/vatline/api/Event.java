package dev.vatline.api;

import java.time.Instant;
import java.util.Optional;
import java.util.UUID;

/**
 * An entry of a topic, as a subscriber gets it. See docs/develop/events.md.
 *
 * @param id the same each time that this entry comes. No other entry has it, even in a restored cluster.
 * @param vat the name of the vat that emitted it
 * @param number among that vat's entries of this topic: from one, with no gaps
 * @param caller of the turn that emitted it, if that was known
 */
public record Event<T>(UUID id, String topic, String vat, long number, Instant time, Optional<Caller> caller, T item) {}
