package dev.vatline.runtime.value;

import dev.vatline.kernel.turn.Value;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.dataformat.cbor.CBORParser;

/** Reads one value. It stands on the first token of the item that is read next. */
public final class ValueReader {
    private final CBORParser in;
    private final long[] references;
    private final @Nullable Scope scope;
    private int items;

    private ValueReader(CBORParser in, long[] references, @Nullable Scope scope) {
        this.in = in;
        this.references = references;
        this.scope = scope;
    }

    /** What {@code content} reads from a value. Any fault in the bytes is a {@link ValueException}. */
    public static <T extends @Nullable Object> T read(
            Value value, @Nullable Scope scope, Function<ValueReader, T> content) {
        try (CBORParser in = (CBORParser) Cbor.FACTORY.createParser(ObjectReadContext.empty(), value.bytes())) {
            ValueReader reader = new ValueReader(in, value.references(), scope);
            reader.next();
            return content.apply(reader);
        } catch (StreamConstraintsException error) {
            throw error.getOriginalMessage().contains("nesting")
                    ? Cbor.tooDeep()
                    : new ValueException(ValueException.Kind.TOO_LARGE, error.getOriginalMessage());
        } catch (JacksonException error) {
            throw new ValueException(ValueException.Kind.MALFORMED, error.getOriginalMessage());
        }
    }

    /** As above, for content that asks for no handle. */
    static <T extends @Nullable Object> T read(Value value, Function<ValueReader, T> content) {
        return read(value, null, content);
    }

    /** Reads the current item. */
    public @Nullable Object value(Shape shape) {
        count();
        return isNull() && in.getCurrentTag() != Cbor.SETTLED_NULL_TAG ? shape.ofNull() : shape.read(this);
    }

    /** Moves to the next item of a list, and reads it. */
    public @Nullable Object nextValue(Shape shape) {
        if (!nextItem()) {
            throw ValueException.wrongType("expected " + shape.describe() + ", but the list ends");
        }
        return value(shape);
    }

    public String nextText() {
        next();
        return text();
    }

    public void startList() {
        expect(JsonToken.START_ARRAY, "a list");
    }

    /** Moves to the next item of a list, unless it has ended. */
    public boolean nextItem() {
        return next() != JsonToken.END_ARRAY;
    }

    public void startFields() {
        expect(JsonToken.START_OBJECT, "fields");
    }

    /** Moves to the next field's value and returns its name, or null after the last. */
    public @Nullable String nextField() {
        if (next() == JsonToken.END_OBJECT) {
            return null;
        }
        String name = in.currentName();
        next();
        return name;
    }

    /** What stands for an item that is not there. */
    @Nullable
    Object absent(Shape shape) {
        count();
        return shape.ofAbsent();
    }

    private void count() {
        if (++items > Cbor.MAX_ITEMS) {
            throw Cbor.tooManyItems();
        }
    }

    void skip() {
        in.skipChildren();
    }

    public boolean isNull() {
        return in.hasToken(JsonToken.VALUE_NULL);
    }

    boolean isReference() {
        return in.getCurrentTag() == Cbor.REFERENCE_TAG && in.hasToken(JsonToken.VALUE_NUMBER_INT);
    }

    /** The name that the current reference mentions. */
    long name() {
        if (!isReference()) {
            throw mismatch("a reference");
        }
        int index = in.getIntValue();
        if (index < 0 || index >= references.length) {
            throw new ValueException(ValueException.Kind.MALFORMED, "a reference is not in the value's table");
        }
        return references[index];
    }

    Handle handle() {
        return Objects.requireNonNull(scope).handle(name());
    }

    String text() {
        expect(JsonToken.VALUE_STRING, "a string");
        return in.getString();
    }

    JsonToken token() {
        return in.currentToken();
    }

    CBORParser parser() {
        return in;
    }

    void expect(JsonToken token, String expected) {
        if (!in.hasToken(token) || isReference()) {
            throw mismatch(expected);
        }
    }

    ValueException mismatch(String expected) {
        String found = switch (token()) {
            case VALUE_NUMBER_INT -> isReference() ? "a reference" : "a whole number";
            case VALUE_NUMBER_FLOAT -> "a fraction";
            case VALUE_STRING -> "a string";
            case VALUE_TRUE, VALUE_FALSE -> "a boolean";
            case VALUE_EMBEDDED_OBJECT -> "bytes";
            case START_ARRAY -> "a list";
            case START_OBJECT -> "fields";
            default -> "nothing";
        };
        return ValueException.wrongType("expected " + expected + ", but got " + found);
    }

    private JsonToken next() {
        JsonToken token = in.nextToken();
        if (token == null) {
            throw new ValueException(ValueException.Kind.MALFORMED, "the value ends too soon");
        }
        return token;
    }
}
