package dev.vatline.values;

import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;
import java.lang.ref.Reference;
import org.jspecify.annotations.Nullable;

/** A resolver's handle. */
final class NamedResolver<T extends @Nullable Object> implements Resolver<T> {
    private final NameHandle handle;

    NamedResolver(NameHandle handle) {
        this.handle = handle;
    }

    NameHandle handle() {
        return handle;
    }

    @Override
    public void resolve(T value) {
        decide(value);
    }

    @Override
    public void forward(Promise<T> other) {
        decide(other);
    }

    @Override
    public void reject(RuntimeException error) {
        handle.scope().resolve(handle, Outcomes.rejection(error, handle.scope().origin()));
    }

    private void decide(@Nullable Object result) {
        try {
            handle.scope().resolve(handle, Outcomes.of(result, handle.scope()));
        } finally {
            Reference.reachabilityFence(result);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NamedResolver<?> that && that.handle.name() == handle.name();
    }

    @Override
    public int hashCode() {
        return Long.hashCode(handle.name());
    }

    @Override
    public String toString() {
        return "resolver " + handle.show();
    }
}
