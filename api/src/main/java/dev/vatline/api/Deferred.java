package dev.vatline.api;

import org.jspecify.annotations.Nullable;

/** A new promise, and the right to decide it. */
public record Deferred<T extends @Nullable Object>(Promise<T> promise, Resolver<T> resolver) {}
