package dev.vatline.runtime.value;

import dev.vatline.api.Failure;
import dev.vatline.api.Remote;
import dev.vatline.api.spi.Ready;
import dev.vatline.kernel.turn.Limits;
import dev.vatline.kernel.turn.Value;
import java.io.OutputStream;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.dataformat.cbor.CBORGenerator;

/** Writes one value. What is written follows from the objects themselves; only reading needs declared types. */
public final class ValueWriter {
    private static final int REFERENCES_SEARCHED_IN_LINE = 16;

    private final Scope scope;
    private final Bounded bytes = new Bounded();
    private final CBORGenerator out;
    private long[] references = Value.EMPTY.references();
    private int referenceCount;
    private @Nullable Map<Long, Integer> referenceIndexes;
    private int depth;
    private int itemCount;

    private ValueWriter(Scope scope) {
        this.scope = scope;
        this.out = (CBORGenerator) Cbor.FACTORY.createGenerator(ObjectWriteContext.empty(), bytes);
    }

    /** The value that {@code content} writes. */
    public static Value write(Scope scope, Consumer<ValueWriter> content) {
        ValueWriter writer = new ValueWriter(scope);
        try {
            content.accept(writer);
            writer.out.close();
        } catch (JacksonException error) {
            throw error.getCause() instanceof ValueException cause
                    ? cause
                    : new ValueException(ValueException.Kind.MALFORMED, error.getOriginalMessage());
        }
        long[] names = writer.references;
        Value value = new Value(
                writer.bytes.finish(),
                names.length == writer.referenceCount ? names : Arrays.copyOf(names, writer.referenceCount));
        if (value.sizeBytes() > Limits.VALUE_BYTES) {
            throw tooLarge();
        }
        return value;
    }

    public void startList(int size) {
        descend();
        out.writeStartArray(null, size);
    }

    public void endList() {
        depth--;
        out.writeEndArray();
    }

    public void startFields() {
        descend();
        out.writeStartObject();
    }

    public void field(String name, @Nullable Object value) {
        out.writeName(name);
        value(value);
    }

    public void endFields() {
        depth--;
        out.writeEndObject();
    }

    /** Makes the value keep a name that its bytes do not mention. */
    public void keep(long name) {
        indexOf(name);
    }

    public void value(@Nullable Object value) {
        if (++itemCount > Cbor.MAX_ITEMS) {
            throw Cbor.tooManyItems();
        }
        switch (value) {
            case null -> out.writeNull();
            case String text -> out.writeString(text);
            case Long number -> out.writeNumber(number.longValue());
            case Integer number -> out.writeNumber(number.intValue());
            case byte[] data -> out.writeBinary(data);
            case Boolean flag -> out.writeBoolean(flag);
            case Ready.Fulfilled<?> promise -> settled(promise.value());
            case Remote remote -> reference(References.exported(remote, scope));
            case NamedResolver<?> resolver -> reference(resolver.handle());
            case Record record -> RecordType.of(record.getClass()).write(record, this);
            case Enum<?> constant -> EnumShape.of(constant.getDeclaringClass()).write(constant, this);
            case Collection<?> items -> items(items);
            case Map<?, ?> map -> entries(map);
            case Optional<?> optional -> value(optional.orElse(null));
            default -> rareValue(value);
        }
    }

    private void rareValue(Object value) {
        switch (value) {
            case Double number -> out.writeNumber(number.doubleValue());
            case Float number -> out.writeNumber(number.floatValue());
            case Short number -> out.writeNumber(number.intValue());
            case Byte number -> out.writeNumber(number.intValue());
            case Character character -> out.writeString(character.toString());
            case BigDecimal number -> {
                descend();
                out.writeNumber(Cbor.bounded(number));
                depth--;
            }
            case BigInteger number -> out.writeNumber(Cbor.bounded(number));
            case Failure failure -> value(FailureValue.of(failure));
            case TemporalAccessor _, TemporalAmount _, ZoneId _, UUID _ -> out.writeString(value.toString());
            default -> {
                if (!value.getClass().isArray()) {
                    throw Shapes.notAValue(value.getClass());
                }
                int length = Array.getLength(value);
                startList(length);
                for (int i = 0; i < length; i++) {
                    value(Array.get(value, i));
                }
                endList();
            }
        }
    }

    private void settled(@Nullable Object value) {
        if (value == null || (value instanceof Optional<?> optional && optional.isEmpty())) {
            out.writeTag(Cbor.SETTLED_NULL_TAG);
        }
        value(value);
    }

    private void items(Collection<?> items) {
        if (items instanceof PriorityQueue) {
            throw ValueException.unsupported("a PriorityQueue would lose its order: use a NavigableSet or a table");
        }
        if (items instanceof SortedSet<?> sorted) {
            requireNaturalOrder(sorted.comparator());
        }
        startList(items.size());
        for (Object item : items) {
            value(item);
        }
        endList();
    }

    private void entries(Map<?, ?> map) {
        if (map instanceof SortedMap<?, ?> sorted) {
            requireNaturalOrder(sorted.comparator());
        }
        boolean byName = true;
        for (Object key : map.keySet()) {
            byName &= key instanceof String;
        }
        if (byName) {
            startFields();
            map.forEach((key, value) -> field((String) key, value));
            endFields();
            return;
        }
        startList(map.size());
        map.forEach((key, value) -> items(Arrays.asList(key, value)));
        endList();
    }

    private static void requireNaturalOrder(@Nullable Comparator<?> order) {
        if (order != null) {
            throw ValueException.unsupported("a sorted set or map with a comparator is not a value: copy it to a list");
        }
    }

    private void reference(Handle handle) {
        out.writeTag(Cbor.REFERENCE_TAG);
        out.writeNumber(indexOf(scope.mention(handle)));
    }

    private int indexOf(long name) {
        for (int i = 0; i < Math.min(referenceCount, REFERENCES_SEARCHED_IN_LINE); i++) {
            if (references[i] == name) {
                return i;
            }
        }
        if (referenceCount >= REFERENCES_SEARCHED_IN_LINE) {
            if (referenceIndexes == null) {
                referenceIndexes = new HashMap<>();
            }
            Integer known = referenceIndexes.putIfAbsent(name, referenceCount);
            if (known != null) {
                return known;
            }
        }
        if (referenceCount == references.length) {
            references = Arrays.copyOf(references, Math.max(1, 2 * referenceCount));
        }
        references[referenceCount] = name;
        return referenceCount++;
    }

    private void descend() {
        if (++depth > Cbor.MAX_DEPTH) {
            throw Cbor.tooDeep();
        }
    }

    private static ValueException tooLarge() {
        return new ValueException(
                ValueException.Kind.TOO_LARGE, "a value is larger than " + (Limits.VALUE_BYTES >> 20) + " MiB");
    }

    /** Stops at the limit. Most values arrive from the generator in one piece, and are copied once. */
    private static final class Bounded extends OutputStream {
        private byte[] buffer = Value.EMPTY.bytes();
        private int size;

        @Override
        public void write(int next) {
            write(new byte[] {(byte) next}, 0, 1);
        }

        @Override
        public void write(byte[] source, int offset, int length) {
            if (length > Limits.VALUE_BYTES - size) {
                throw tooLarge();
            }
            if (size + length > buffer.length) {
                buffer = Arrays.copyOf(buffer, Math.clamp(2L * size, size + length, Limits.VALUE_BYTES));
            }
            System.arraycopy(source, offset, buffer, size, length);
            size += length;
        }

        byte[] finish() {
            return size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
        }
    }
}
