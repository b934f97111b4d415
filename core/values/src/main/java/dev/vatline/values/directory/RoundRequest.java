package dev.vatline.values.directory;

import dev.vatline.values.Packed;
import java.util.Optional;

/**
 * A round, which sends one message to every vat that matches a pattern.
 *
 * @param name tells a round that is taken up again from a new one
 * @param vats a name, or a prefix that ends in {@code *}
 * @param message empty to migrate the vats' objects
 * @param fingerprint stands for the message, whose bytes may differ from one attempt to the next
 */
public record RoundRequest(String name, String vats, Optional<Packed> message, String fingerprint) {
    /** The most vats that one request takes a round on by. */
    public static final int MOST_AT_ONCE = 500;
}
