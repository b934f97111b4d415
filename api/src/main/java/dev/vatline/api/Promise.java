package dev.vatline.api;

import dev.vatline.api.spi.Ready;
import java.lang.reflect.Proxy;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A result that may not exist yet. It can be returned, passed and saved. Nothing here blocks: a vat waits with {@link
 * Durable#after}, and a client with its own methods.
 */
public interface Promise<T extends @Nullable Object> extends Remote {
    /** A promise that already has its value. For a reference, it is the promise that the reference stands for. */
    @SuppressWarnings("unchecked")
    static <T extends @Nullable Object> Promise<T> of(T value) {
        Object reference = value instanceof Proxy ? Proxy.getInvocationHandler(value) : value;
        if (reference instanceof Promise<?> promise) {
            return (Promise<T>) promise;
        }
        return new Ready.Fulfilled<>(value);
    }

    /** The result of a method that has nothing to say but that it ran. */
    static Promise<Void> done() {
        return new Ready.Fulfilled<>(null);
    }

    /** A promise that has failed. Returning one keeps the turn's changes, where throwing would undo them. */
    static <T extends @Nullable Object> Promise<T> failed(RuntimeException error) {
        return new Ready.Rejected<>(error);
    }

    /** Whether its holder has been told the value or the failure. */
    boolean isSettled();

    /** Whether it has settled with a value. */
    default boolean succeeded() {
        return isSettled() && failure().isEmpty();
    }

    /**
     * The value.
     *
     * @throws Failure if the promise failed, or its value does not have the declared type. The latter also parks a step,
     *     even if it is caught, unless the value is an object of the same vat.
     * @throws IllegalStateException if it has not settled
     */
    T get();

    /** Empty unless it has settled with a failure. */
    Optional<Failure> failure();

    /** This promise as a reference that can be called now. Outside a vat, one that {@link #failed} made throws its failure. */
    <R extends Remote> R as(Class<R> type);
}
