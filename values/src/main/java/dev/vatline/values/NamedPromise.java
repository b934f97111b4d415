package dev.vatline.values;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.spi.Ready;
import dev.vatline.base.Names;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.lang.ref.Reference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A handle, and the shape of what it leads to. It is a promise itself, and it is what stands behind a proxy. */
final class NamedPromise<T extends @Nullable Object> implements Promise<T>, InvocationHandler {
    private final NameHandle handle;
    private final Shape value;

    /** The value that a check has read. It goes to the next {@link #get}, so that a turn pays for one copy. */
    private @Nullable Promise<T> unclaimed;

    NamedPromise(NameHandle handle, Shape value) {
        this.handle = handle;
        this.value = value;
    }

    static @Nullable NameHandle send(NameHandle target, String method, List<?> arguments, boolean hasResult) {
        Scope scope = target.scope();
        try {
            Value message = Values.message(method, arguments, scope);
            if (hasResult) {
                return scope.call(target, message);
            }
            scope.tell(target, message);
            return null;
        } finally {
            // A client releases a name when its handle is collected, which must not come before the send.
            Reference.reachabilityFence(arguments);
        }
    }

    NameHandle handle() {
        return handle;
    }

    @Override
    public boolean isSettled() {
        return outcome() != null;
    }

    @Override
    @SuppressWarnings({"unchecked", "NullAway"}) // The value is null only when T allows it.
    public T get() {
        Promise<T> checked = unclaimed;
        if (checked != null) {
            unclaimed = null;
            return checked.get();
        }
        try {
            return (T)
                    switch (outcome()) {
                        case null -> throw new IllegalStateException(this + " has not settled: wait for it first");
                        case Outcome.Failure failure -> throw Outcomes.toFailure(failure);
                        case Outcome.Data(Value data) -> decode(data);
                        case Outcome.Reference(long name) ->
                            reference(handle.scope().handle(name));
                    };
        } finally {
            Reference.reachabilityFence(handle);
        }
    }

    @Override
    public Optional<Failure> failure() {
        Outcome outcome = outcome();
        if (outcome instanceof Outcome.Failure failure) {
            return Optional.of(Outcomes.toFailure(failure));
        }
        // Any promise can be viewed as a reference, which says nothing of its value.
        boolean isTyped = value != Scalar.VOID && !(value instanceof Shape.RemoteOf);
        boolean needsCheck = outcome != null && isTyped && handle.scope().checksResults();
        return needsCheck && unclaimed == null ? check() : Optional.empty();
    }

    private Optional<Failure> check() {
        try {
            unclaimed = new Ready.Fulfilled<>(get());
        } catch (Failure unfit) {
            return Optional.of(unfit);
        } catch (ValueException _) {
            // Another version can read it, so it has not failed. To get it parks the turn.
        }
        return Optional.empty();
    }

    @Override
    public <R extends Remote> R as(Class<R> type) {
        return References.proxy(handle, type);
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, @Nullable Object @Nullable [] arguments) {
        List<?> list = arguments == null ? List.of() : Arrays.asList(arguments);
        if (method.getDeclaringClass() == Object.class) {
            return switch (method.getName()) {
                case "equals" -> equals(list.getFirst());
                case "hashCode" -> hashCode();
                default -> value.describe() + " " + handle.show();
            };
        }
        RemoteMethod remote = ((Shape.RemoteOf) value).methods().method(method);
        NameHandle result = send(handle, remote.name(), list, remote.hasResult());
        return result == null ? null : remote.result(result);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        NameHandle theirs = References.handleOf(other);
        return theirs == null
                ? other != null && handle.scope().isExportedAs(other, handle.name())
                : theirs.name() == handle.name();
    }

    @Override
    public int hashCode() {
        return Long.hashCode(handle.name());
    }

    @Override
    public String toString() {
        return "promise " + handle.show();
    }

    private @Nullable Object decode(Value data) {
        try {
            return handle.scope()
                    .<@Nullable Object>decoding(
                            data, () -> Values.decode(data, value, handle.scope(), handle.scope()::foundInResult));
        } catch (RuntimeException error) {
            throw handle.scope().unreadable(error);
        }
    }

    private @Nullable Outcome outcome() {
        return Names.isPromise(handle.name()) ? handle.scope().outcome(handle) : new Outcome.Reference(handle.name());
    }

    private @Nullable Object reference(NameHandle object) {
        if (value instanceof Shape.RemoteOf remote) {
            return remote.proxy(object);
        } else if (value == Scalar.ANY) {
            return new NamedPromise<>(object, value);
        } else if (value == Scalar.VOID) {
            return null;
        }
        throw handle.scope()
                .unreadable(new ValueException(
                        ValueException.Kind.MISMATCH, "expected " + value.describe() + ", but got a reference"));
    }
}
