package dev.vatline.values;

import dev.vatline.api.Promise;
import dev.vatline.api.Resolver;
import dev.vatline.wire.Outcome;
import java.lang.ref.Reference;
import org.jspecify.annotations.Nullable;

/** A resolver's handle. */
final class NamedResolver<T extends @Nullable Object> implements Resolver<T> {
    private final NameHandle handle;

    /** Shared with its promise, if a client made the two. */
    private final @Nullable LearnedType type;

    NamedResolver(NameHandle handle) {
        this(handle, null);
    }

    NamedResolver(NameHandle handle, @Nullable LearnedType type) {
        this.handle = handle;
        this.type = type;
    }

    void declaredAs(Shape value) {
        if (type != null) {
            type.declaredAs(value);
        }
    }

    /** Whether a client made it, and does not know how to read its promise. */
    boolean lacksType() {
        return type != null && !type.isDeclared();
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
            Outcome outcome = Outcomes.of(result, handle.scope());
            if (type != null) {
                type.decidedWith(result, outcome);
            }
            handle.scope().resolve(handle, outcome);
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
