package dev.vatline.api;

/**
 * Marks an interface whose methods are called by message. A call returns at once, so each method returns another remote
 * interface (which can be called before the object exists), a {@link Promise} or {@code void}. Methods are known by
 * name, and cannot be overloaded.
 *
 * <p>Two references are {@code equal} when they name the same object or the same promise. That never changes: a promise
 * is not equal to the object that it resolves to. To compare what they lead to, wait for them and compare {@code
 * Promise.of(reference).get()}.
 */
public interface Remote {}
