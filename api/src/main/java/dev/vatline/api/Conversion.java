package dev.vatline.api;

/**
 * Says how an immutable class that is not a value, such as a library's {@code Money}, is saved and sent. Make it a public
 * class, and name it in the resource {@code META-INF/services/dev.vatline.api.Conversion}.
 *
 * @param <T> the class, which is not generic
 * @param <S> what is written in its place: a record, or a simple type such as {@code String}
 */
public interface Conversion<T, S> {
    S save(T value);

    /** Returns a value that is equal to the one that was saved. */
    T restore(S saved);
}
