package dev.vatline.values;

import dev.vatline.api.Remote;
import dev.vatline.api.spi.Ready;
import dev.vatline.base.Names;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A declared type that values can be read as. {@link Shapes} finds the shape of a Java type. */
public sealed interface Shape
        permits Scalar,
                Shape.Primitive,
                Shape.OptionalOf,
                Shape.RemoteOf,
                Shape.PromiseOf,
                Shape.ResolverOf,
                ItemsShape,
                MapShape,
                EnumShape,
                RecordShape,
                SealedShape,
                ConvertedShape {
    /** Reads the current item, which is not a bare null. */
    @Nullable
    Object read(ValueReader in);

    /** The type as a program declares it. */
    String describe();

    /** Whether what is read as this shape can be sorted with no comparator. */
    default boolean hasNaturalOrder() {
        return switch (this) {
            case Scalar scalar -> Comparable.class.isAssignableFrom(scalar.type());
            case RecordShape record -> Comparable.class.isAssignableFrom(record.type());
            case SealedShape sealed -> Comparable.class.isAssignableFrom(sealed.type());
            default -> this instanceof EnumShape;
        };
    }

    /** What a null is read as. */
    default @Nullable Object ofNull() {
        return null;
    }

    /** What a field has when it was saved by a version that did not have it. */
    default @Nullable Object ofAbsent() {
        return ofNull();
    }

    /** A scalar that cannot be null. */
    record Primitive(Scalar scalar, Class<?> type, Object zero) implements Shape {
        @Override
        public @Nullable Object read(ValueReader in) {
            return scalar.read(in);
        }

        @Override
        public String describe() {
            return type.getName();
        }

        @Override
        public Object ofNull() {
            throw ValueException.wrongType("expected " + describe() + ", but got null");
        }

        @Override
        public Object ofAbsent() {
            return zero;
        }
    }

    /** Written as its content or as null, so a field can become optional in an upgrade. */
    record OptionalOf(Shape content) implements Shape {
        @Override
        public Object read(ValueReader in) {
            return Optional.ofNullable(in.content(content));
        }

        @Override
        public String describe() {
            return "Optional<" + content.describe() + ">";
        }

        @Override
        public Object ofNull() {
            return Optional.empty();
        }
    }

    /** A reference to an object, or a promise for one. */
    final class RemoteOf implements Shape {
        private final Class<?> type;
        private final Map<Type, Shape> bindings;
        /** Found on first use, because an interface can mention itself. */
        private volatile @Nullable RemoteType methods;

        public RemoteOf(Class<?> type, Map<Type, Shape> bindings) {
            this.type = type;
            this.bindings = bindings;
        }

        RemoteOf(Class<?> type) {
            this(type, Map.of());
        }

        public Class<?> type() {
            return type;
        }

        /** What the interface's type variables are. */
        public Map<Type, Shape> bindings() {
            return bindings;
        }

        public RemoteType methods() {
            RemoteType found = methods;
            if (found == null) {
                found = RemoteType.of(type, bindings);
                methods = found;
            }
            return found;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof RemoteOf that && type == that.type && bindings.equals(that.bindings);
        }

        @Override
        public int hashCode() {
            return Objects.hash(type, bindings);
        }

        @Override
        public Object read(ValueReader in) {
            if (!in.isReference() || Names.kind(in.name()) == Names.Kind.RESOLVER) {
                throw in.mismatch("a reference to " + describe());
            }
            return proxy(in.handle());
        }

        public Object proxy(NameHandle handle) {
            return type == Remote.class
                    ? new NamedPromise<>(handle, this)
                    : methods().proxy(new NamedPromise<>(handle, this));
        }

        @Override
        public String describe() {
            return type.getSimpleName();
        }
    }

    /** A promise. One that never had a name is written as its value. */
    record PromiseOf(Shape value) implements Shape {
        @Override
        public Object read(ValueReader in) {
            if (in.isNull()) {
                return new Ready.Fulfilled<>(value.ofNull());
            }
            if (in.isReference() && Names.kind(in.name()) != Names.Kind.RESOLVER) {
                return new NamedPromise<>(in.handle(), value);
            }
            return new Ready.Fulfilled<>(in.content(value));
        }

        /** JavaScript and JSON are given a settled promise as its value, and send that back. */
        @Nullable
        Object ofSentNull() {
            return value == Scalar.VOID || value instanceof OptionalOf ? new Ready.Fulfilled<>(value.ofNull()) : null;
        }

        @Override
        public String describe() {
            return "Promise<" + value.describe() + ">";
        }
    }

    /** A resolver. */
    record ResolverOf(Shape value) implements Shape {
        @Override
        public Object read(ValueReader in) {
            if (!in.isReference() || Names.kind(in.name()) != Names.Kind.RESOLVER) {
                throw in.mismatch("a resolver");
            }
            return new NamedResolver<>(in.handle());
        }

        @Override
        public String describe() {
            return "Resolver<" + value.describe() + ">";
        }
    }
}
