package dev.vatline.values;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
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
    /** Reading more could take a turn that only passes the promise on past its limits. */
    private static final int MOST_MIGRATED_BYTES = 256 << 10;

    private final NameHandle handle;
    private final Shape value;

    /** Says more than {@link #value}, if a client made this promise. */
    private final @Nullable LearnedType learned;

    NamedPromise(NameHandle handle, Shape value) {
        this.handle = handle;
        this.value = value;
        learned = null;
    }

    NamedPromise(NameHandle handle, LearnedType learned) {
        this.handle = handle;
        this.learned = learned;
        value = Scalar.ANY;
    }

    /** Takes no declaration if that is not known. */
    static @Nullable NameHandle send(
            NameHandle target, String method, List<?> arguments, @Nullable RemoteMethod declared) {
        List<Shape> parameters = declared == null ? List.of() : declared.parameters();
        Scope scope = target.scope();
        try {
            Value message = declared == null || declared.takesPlainData()
                    ? Values.plainMessage(method, arguments, scope)
                    : Values.message(method, arguments, scope);
            if (scope.learnsTypes() && mentionsResolver(message)) {
                for (int i = 0; i < parameters.size(); i++) {
                    LearnedType.teach(arguments.get(i), parameters.get(i));
                }
            }
            if (declared == null || declared.hasResult()) {
                return scope.call(target, message);
            }
            scope.tell(target, message);
            return null;
        } finally {
            // A client releases a name when its handle is collected, which must not come before the send.
            Reference.reachabilityFence(arguments);
        }
    }

    private static boolean mentionsResolver(Value message) {
        for (long name : message.references()) {
            if (Names.kind(name) == Names.Kind.RESOLVER) {
                return true;
            }
        }
        return false;
    }

    NameHandle handle() {
        return handle;
    }

    /** Itself, or its value if that needs a migration, which a caller who has no types could not run. */
    Outcome asResult(Scope scope) {
        Object migrated = migrated(scope);
        Outcome itself = new Outcome.Reference(scope.mention(handle));
        try {
            return migrated == null ? itself : new Outcome.Data(Values.encode(migrated, scope));
        } catch (ValueException _) {
            // It has outgrown a value, and a caller with types can still read the old one.
            return itself;
        }
    }

    /** Its value, if the vat knows that and it needs a migration. */
    private @Nullable Object migrated(Scope scope) {
        if (!(value instanceof Scalar)
                && scope.knowsValueOf(handle)
                && Shapes.anyPart(
                        value,
                        part -> part instanceof RecordShape record
                                && record.record().form() > 1)
                && outcome() instanceof Outcome.Data(Value saved)
                && saved.bytes().length > 0
                && saved.bytes().length <= MOST_MIGRATED_BYTES) {
            try {
                ValueReader in = ValueReader.open(saved, scope);
                in.refuseWanted();
                Object read = in.value(value);
                return in.hasMigrated() ? read : null;
            } catch (ValueException _) {
                // This version cannot read it, but its caller may.
            }
        }
        return null;
    }

    /** Says that another promise has been forwarded to this one. */
    void passTypeTo(LearnedType other) {
        other.declaredAs(shape());
    }

    @Override
    public boolean isSettled() {
        return outcome() != null;
    }

    @Override
    @SuppressWarnings({"unchecked", "NullAway"}) // The value is null only when T allows it.
    public T get() {
        try {
            Outcome outcome = outcome();
            Object given = learned == null ? null : learned.givenAs(outcome, handle.scope());
            if (given != null) {
                return (T) given;
            }
            return (T)
                    switch (outcome) {
                        case null -> throw new IllegalStateException(this + " has not settled: wait for it first");
                        case Outcome.Failure failure -> throw Outcomes.toFailure(failure);
                        case Outcome.Data(Value data) -> decode(data);
                        case Outcome.Reference(long name) ->
                            reference(handle.scope().handle(name), shape());
                    };
        } finally {
            Reference.reachabilityFence(handle);
        }
    }

    @Override
    public Optional<Failure> failure() {
        return outcome() instanceof Outcome.Failure failure
                ? Optional.of(Outcomes.toFailure(failure))
                : Optional.empty();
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
        NameHandle result = send(handle, remote.name(), list, remote);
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
                            data, () -> Values.decode(data, shape(), handle.scope(), handle.scope()::foundInResult));
        } catch (RuntimeException error) {
            throw handle.scope().unreadable(error);
        }
    }

    private @Nullable Outcome outcome() {
        return Names.isPromise(handle.name()) ? handle.scope().outcome(handle) : new Outcome.Reference(handle.name());
    }

    private Shape shape() {
        return learned == null ? value : learned.shape();
    }

    private @Nullable Object reference(NameHandle object, Shape shape) {
        if (shape instanceof Shape.RemoteOf remote) {
            return remote.proxy(object);
        } else if (shape instanceof Shape.OptionalOf(Shape content)) {
            return Optional.ofNullable(reference(object, content));
        } else if (shape == Scalar.ANY) {
            return new NamedPromise<>(object, shape);
        } else if (shape == Scalar.VOID) {
            return null;
        }
        throw handle.scope()
                .misplaced(
                        object.name(),
                        ValueException.wrongType("expected " + shape.describe() + ", but got a reference"));
    }
}
