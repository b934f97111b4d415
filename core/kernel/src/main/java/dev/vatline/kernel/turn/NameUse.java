package dev.vatline.kernel.turn;

import org.jspecify.annotations.Nullable;

/**
 * A name that a request to the directory reads, or may change.
 *
 * @param lane the one that it asks that service for, if any
 */
public record NameUse(
        String name, boolean isChange, @Nullable String lane) {
    public NameUse(String name, boolean isChange) {
        this(name, isChange, null);
    }
}
