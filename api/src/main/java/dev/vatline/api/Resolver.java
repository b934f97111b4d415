package dev.vatline.api;

import org.jspecify.annotations.Nullable;

/**
 * The right to decide one promise. It can be saved and passed on. Only the first decision counts, and a resolver that
 * every holder drops unused breaks its promise.
 */
public interface Resolver<T extends @Nullable Object> {
    void resolve(T value);

    /** Makes the promise settle as {@code other} does. */
    void forward(Promise<T> other);

    void reject(RuntimeException error);
}
