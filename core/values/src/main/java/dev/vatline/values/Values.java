package dev.vatline.values;

import dev.vatline.wire.Value;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns objects into values, and back. */
public final class Values {
    private static final int QUOTED_CHARS = 60;

    private Values() {}

    /** Throws a {@link ValueException} if the object is not a value, or is too large or too deep. */
    public static Value encode(@Nullable Object object, Scope scope) {
        ValueWriter out = ValueWriter.start(scope);
        out.expectSent();
        out.value(object);
        return out.finish();
    }

    public static @Nullable Object decode(Value value, Type type, Scope scope) {
        return decode(value, Shapes.of(type), scope);
    }

    /** Throws a {@link ValueException} if the value does not have that shape. */
    public static @Nullable Object decode(Value value, Shape shape, Scope scope) {
        return decode(value, shape, scope, UnknownComponents.SKIP);
    }

    public static @Nullable Object decode(Value value, Shape shape, Scope scope, UnknownComponents unknown) {
        if (value.bytes().length == 0) {
            return shape.ofNull();
        }
        ValueReader in = ValueReader.open(value, scope);
        in.onUnknown(unknown);
        if (unknown instanceof SavedComponents) {
            in.expectSaved();
        }
        return in.value(shape);
    }

    /** A message: a list of the method's name and its arguments. */
    public static Value message(String method, List<?> arguments, Scope scope) {
        return message(method, arguments, ValueWriter.start(scope));
    }

    /** A call whose receiver may hold its records without their types, so it says which classes wrote them. */
    public static Value plainMessage(String method, List<?> arguments, Scope scope) {
        ValueWriter out = ValueWriter.start(scope);
        out.nameClasses();
        return message(method, arguments, out);
    }

    private static Value message(String method, List<?> arguments, ValueWriter out) {
        out.expectCall();
        writeMessage(method, arguments, out);
        return out.finish();
    }

    /** A message for a constructor, whose parameters its sender does not know. */
    public static Value construction(String name, List<?> arguments, Scope scope) {
        return ValueWriter.write(scope, out -> {
            if (scope.namesClassesInBlueprints()) {
                out.nameClasses();
            }
            writeMessage(name, arguments, out);
        });
    }

    private static void writeMessage(String method, List<?> arguments, ValueWriter out) {
        out.expectSent();
        out.startList(1 + arguments.size());
        out.value(method);
        for (int i = 0; i < arguments.size(); i++) {
            out.value(arguments.get(i));
        }
        out.endList();
    }

    /** Whether two values have the same bytes, leaving aside the dates and the writers that may follow them. */
    public static boolean areWrittenAlike(Value one, Value other) {
        int difference = Arrays.mismatch(one.bytes(), other.bytes());
        return difference < 0 || difference >= CborReader.lengthOfItem(one.bytes());
    }

    /** The method that a message names, or "?" if it is malformed. Its arguments are not read. */
    public static String methodOf(Value message) {
        try {
            return ValueReader.read(message, null, in -> {
                in.startList();
                return in.nextName();
            });
        } catch (ValueException malformed) {
            return "?";
        }
    }

    /** The first argument of a message, which must be text. */
    public static String firstTextOf(Value message) {
        return ValueReader.read(message, null, in -> {
            in.startList();
            var _ = in.nextName();
            return in.nextName();
        });
    }

    /** Someone else's text, short enough for an error message. */
    public static String quote(String text) {
        return '"' + Outcomes.shorten(text, QUOTED_CHARS) + '"';
    }
}
