package dev.vatline.api.spi;

import dev.vatline.api.Deferred;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A promise that was settled when it was made. It has no name, and costs the kernel nothing. */
public sealed interface Ready<T extends @Nullable Object> extends Promise<T> {
    @Override
    default boolean isSettled() {
        return true;
    }

    /** Made by {@link Promise#of}. */
    record Fulfilled<T extends @Nullable Object>(@Nullable T value) implements Ready<T> {
        @Override
        @SuppressWarnings("NullAway") // The value is null only when T allows it.
        public T get() {
            return value;
        }

        @Override
        public Optional<Failure> failure() {
            return Optional.empty();
        }

        @Override
        public <R extends Remote> R as(Class<R> type) {
            return type.cast(Objects.requireNonNull(value, "the promise's value is null"));
        }
    }

    /** Made by {@link Promise#failed}. */
    record Rejected<T extends @Nullable Object>(RuntimeException error) implements Ready<T> {
        @Override
        public T get() {
            throw Failure.of(error, "Promise.failed");
        }

        @Override
        public Optional<Failure> failure() {
            return Optional.of(Failure.of(error, "Promise.failed"));
        }

        @Override
        public <R extends Remote> R as(Class<R> type) {
            if (!CurrentTurn.isRunning()) {
                throw Failure.of(error, "Promise.failed");
            }
            // To throw would undo the turn, which is what returning a failure is there to avoid.
            Deferred<R> broken = CurrentTurn.get().newPromise();
            broken.resolver().reject(error);
            return broken.promise().as(type);
        }
    }
}
