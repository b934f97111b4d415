package dev.vatline.values;

import dev.vatline.api.spi.Ready;
import dev.vatline.wire.Outcome;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the value of a promise that a client made. Java erases that type, so unless it is stated it is learnt from the promise's
 * resolver: from the parameter that it is passed as, or from the value that it is given.
 */
final class LearnedType {
    /** A copy of a value that plain data would not bring back, and what it was sent as. */
    private record Given(Object value, Outcome sent) {}

    private volatile Shape shape = Scalar.ANY;
    private volatile boolean isDeclared;
    private volatile @Nullable Given given;

    /** Tells each resolver in a value the type that it is declared with. The value must have been written. */
    static void teach(@Nullable Object value, Shape declared) {
        switch (declared) {
            case Shape.ResolverOf(Shape inner)
            when value instanceof NamedResolver<?> resolver -> resolver.declaredAs(inner);
            case Shape.OptionalOf(Shape inner)
            when value instanceof Optional<?> optional -> teach(optional.orElse(null), inner);
            case ItemsShape items
            when value instanceof Collection<?> all -> all.forEach(one -> teach(one, items.item()));
            case ItemsShape items when value instanceof Object[] all -> teach(Arrays.asList(all), items);
            case MapShape map
            when value instanceof Map<?, ?> all -> all.values().forEach(one -> teach(one, map.value()));
            case RecordShape record
            when value != null && record.type().isInstance(value) -> {
                @Nullable Object[] components = record.record().components(value);
                for (int i = 0; i < components.length; i++) {
                    teach(components[i], record.components().get(i));
                }
            }
            case SealedShape sealed
            when value instanceof Record -> sealed.cases().values().forEach(one -> teach(value, one));
            default -> {}
        }
    }

    Shape shape() {
        return shape;
    }

    boolean isDeclared() {
        return isDeclared;
    }

    synchronized void declaredAs(Shape declared) {
        isDeclared = true;
        if (shape == Scalar.ANY) {
            shape = declared;
        }
    }

    /** The first decision is the one that counts. */
    synchronized void decidedWith(@Nullable Object value, Outcome sent) {
        switch (value) {
            case null -> {}
            case Ready.Fulfilled<?> settled -> decidedWith(settled.value(), sent);
            case Ready.Rejected<?> _ -> {}
            case NamedPromise<?> other -> other.passTypeTo(this);
            case Proxy proxy
            when Proxy.getInvocationHandler(proxy) instanceof NamedPromise<?> other -> other.passTypeTo(this);
            default -> given = given != null || isPlain(value) ? given : keep(value, sent);
        }
    }

    /** Null if a record's constructor refuses its own components. The decision still counts. */
    private static @Nullable Given keep(Object value, Outcome sent) {
        try {
            return new Given(Objects.requireNonNull(Copies.of(value)), sent);
        } catch (RuntimeException _) {
            return null;
        }
    }

    /** A copy of the value that this client gave, if the promise settled to it and no declared type says how to read a copy. */
    @Nullable
    Object givenAs(@Nullable Outcome outcome, Scope scope) {
        Given own = given;
        if (own == null || shape != Scalar.ANY) {
            return null;
        }
        boolean isIt = switch (outcome) {
            case Outcome.Data data ->
                own.sent instanceof Outcome.Data sent
                        && Arrays.equals(sent.value().bytes(), data.value().bytes())
                        && Arrays.equals(sent.references(), namesOfHandles(data.references(), scope));
            case Outcome.Reference(long name) ->
                scope.isExportedAs(own.value, scope.handle(name).name());
            case null, default -> false;
        };
        return isIt ? Copies.of(own.value) : null;
    }

    /** What is sent has the names of its handles, and what comes back has the kernel's. */
    private static long[] namesOfHandles(long[] names, Scope scope) {
        return Arrays.stream(names).map(name -> scope.handle(name).name()).toArray();
    }

    private static boolean isPlain(Object value) {
        return switch (value) {
            case String _, Long _, Boolean _, Double _, byte[] _ -> true;
            case List<?> items -> items.stream().allMatch(item -> item == null || isPlain(item));
            default -> false;
        };
    }
}
