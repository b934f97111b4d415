package dev.vatline.runtime.vat;

import dev.vatline.api.Remote;
import dev.vatline.api.Timer;
import dev.vatline.base.Encoder;
import dev.vatline.values.ConvertedShape;
import dev.vatline.values.EnumShape;
import dev.vatline.values.RecordShape;
import dev.vatline.values.References;
import dev.vatline.values.Scalar;
import dev.vatline.values.Scope;
import dev.vatline.values.Shape;
import dev.vatline.values.ValueException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Currency;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes a table's keys so that their bytes sort as the keys do. Every key starts with {@link #START}. */
public final class KeyCodec {
    /** Parts a table's name from its keys. No name has a byte this low. */
    static final byte START = 1;

    private static final Set<Scalar> SCALARS = Set.of(
            Scalar.BOOLEAN,
            Scalar.BYTE,
            Scalar.SHORT,
            Scalar.INT,
            Scalar.LONG,
            Scalar.STRING,
            Scalar.BYTES,
            Scalar.UNIQUE_ID,
            Scalar.CURRENCY,
            Scalar.INSTANT,
            Scalar.DATE);

    private static final int MAX_NESTING = 8;

    /** In a string, a zero byte is followed by one of these. */
    private static final int END = 1;

    private static final int ESCAPED_ZERO = 0xFF;

    private static final int USUAL_KEY_BYTES = 24;

    private final byte[] table;
    private final Shape shape;

    KeyCodec(String table, Shape shape) {
        this.table = table.getBytes(StandardCharsets.UTF_8);
        this.shape = shape;
        check(shape, 0);
    }

    public Shape shape() {
        return shape;
    }

    /** An encoder with the table's name in it. */
    Encoder startWhole() {
        return new Encoder(table.length + USUAL_KEY_BYTES).raw(table, 0, table.length);
    }

    /** Writes a key, and adds the names in it to {@code mentioned}. */
    void write(Object key, Encoder out, Scope scope, List<Long> mentioned) {
        write(shape, key, out.tag(START), scope, mentioned);
    }

    /** Writes the bytes that every key with these leading parts starts with. */
    void writePrefix(Object[] parts, Encoder out, Scope scope) {
        out.tag(START);
        if (shape == Scalar.STRING && parts.length == 1) {
            escape(utf8((String) parts[0]), out);
            return;
        }
        if (!(shape instanceof RecordShape record)
                || parts.length > record.components().size()) {
            throw ValueException.wrongType("a key of type " + shape.describe() + " has no such leading parts");
        }
        for (int i = 0; i < parts.length; i++) {
            write(record.components().get(i), parts[i], out, scope, new ArrayList<>());
        }
    }

    /** The length of the table's name, which a row's whole key starts with. */
    public static int nameLength(byte[] whole) {
        int length = 0;
        while (length < whole.length && whole[length] != START) {
            length++;
        }
        return length;
    }

    /** Reads the key whose {@link #START} is at {@code offset}. */
    Object read(byte[] bytes, int offset, Scope scope) {
        Object key = read(shape, ByteBuffer.wrap(bytes).position(offset + 1), scope);
        if (shape instanceof RecordShape || shape instanceof ConvertedShape) {
            // A later version's constructor or conversion could give a key under which the row is not.
            Encoder again = new Encoder();
            write(key, again, scope, new ArrayList<>());
            if (!Arrays.equals(again.buffer(), 0, again.size(), bytes, offset, bytes.length)) {
                throw new ValueException(
                        ValueException.Kind.WOULD_LOSE_DATA, shape.describe() + " would change the saved key");
            }
        }
        return key;
    }

    private static void check(Shape shape, int nesting) {
        switch (shape) {
            case Shape.Primitive primitive -> check(primitive.scalar(), nesting);
            case Scalar scalar when SCALARS.contains(scalar) -> {}
            case ConvertedShape converted when nesting < MAX_NESTING -> check(converted.saved(), nesting + 1);
            case EnumShape _, Shape.RemoteOf _, Shape.PromiseOf _ -> {}
            case RecordShape record
            when nesting < MAX_NESTING -> record.components().forEach(part -> check(part, nesting + 1));
            default -> throw ValueException.unsupported(shape.describe() + " cannot be a table's key, or part of one");
        }
    }

    private static void write(Shape shape, @Nullable Object key, Encoder out, Scope scope, List<Long> mentioned) {
        if (key == null) {
            throw ValueException.wrongType("a table's key cannot be null, or contain one");
        } else if (shape instanceof Scalar scalar) {
            writeScalar(scalar, key, out);
            return;
        } else if (key instanceof Timer timer) {
            scope.writing(timer);
        }
        switch (shape) {
            case Shape.Primitive primitive -> writeScalar(primitive.scalar(), key, out);

            case ConvertedShape converted -> write(converted.saved(), converted.save(key), out, scope, mentioned);
            case EnumShape constants -> writeScalar(Scalar.STRING, constants.nameOf((Enum<?>) key), out);
            case RecordShape record -> {
                @Nullable Object[] parts = record.record().components(key);
                for (int i = 0; i < parts.length; i++) {
                    write(record.components().get(i), parts[i], out, scope, mentioned);
                }
            }
            default -> {
                long name = scope.mention(References.exported((Remote) key, scope));
                mentioned.add(name);
                writeLong(name, out);
            }
        }
    }

    private static void writeScalar(Scalar scalar, Object key, Encoder out) {
        switch (scalar) {
            case BOOLEAN -> out.flag((Boolean) key);
            case STRING -> escape(utf8((String) key), out).tag(0).tag(END);
            case CURRENCY -> writeScalar(Scalar.STRING, ((Currency) key).getCurrencyCode(), out);
            case BYTES -> escape((byte[]) key, out).tag(0).tag(END);
            case UNIQUE_ID -> {
                // Unsigned, so that they sort as their text does.
                writeLong(((UUID) key).getMostSignificantBits() ^ Long.MIN_VALUE, out);
                writeLong(((UUID) key).getLeastSignificantBits() ^ Long.MIN_VALUE, out);
            }
            case INSTANT -> {
                Instant time = (Instant) key;
                writeLong(time.getEpochSecond(), out);
                writeLong(time.getNano(), out);
            }
            case DATE -> writeLong(((LocalDate) key).toEpochDay(), out);
            default -> writeLong(whole(key), out);
        }
    }

    /** The leading parts of a key are not typed, so one can be any number. */
    private static long whole(Object key) {
        if (key instanceof Long || key instanceof Integer || key instanceof Short || key instanceof Byte) {
            return ((Number) key).longValue();
        }
        throw ValueException.wrongType(
                "expected a whole number in a key, but got " + key.getClass().getSimpleName());
    }

    private static Object read(Shape shape, ByteBuffer in, Scope scope) {
        return switch (shape) {
            case Shape.Primitive primitive -> readScalar(primitive.scalar(), in);
            case Scalar scalar -> readScalar(scalar, in);
            case ConvertedShape converted -> converted.restore(read(converted.saved(), in, scope));
            case EnumShape constants -> constants.constant((String) readScalar(Scalar.STRING, in));
            case RecordShape record -> {
                @Nullable Object[] parts = new Object[record.components().size()];
                for (int i = 0; i < parts.length; i++) {
                    parts[i] = read(record.components().get(i), in, scope);
                }
                Object key = record.record().make(parts);
                if (key instanceof Timer timer) {
                    scope.foundSaved(timer);
                }
                yield key;
            }
            case Shape.RemoteOf remote -> remote.proxy(scope.handle(readLong(in)));
            case Shape.PromiseOf(Shape value) -> References.promise(scope.handle(readLong(in)), value);
            default -> throw new AssertionError(shape);
        };
    }

    private static Object readScalar(Scalar scalar, ByteBuffer in) {
        return switch (scalar) {
            case BOOLEAN -> in.get() == 1;
            case STRING -> new String(unescape(in), StandardCharsets.UTF_8);
            case CURRENCY -> Currency.getInstance((String) readScalar(Scalar.STRING, in));
            case BYTES -> unescape(in);
            case UNIQUE_ID -> new UUID(in.getLong(), in.getLong());
            case INSTANT -> Instant.ofEpochSecond(readLong(in), readLong(in));
            case DATE -> LocalDate.ofEpochDay(readLong(in));
            default -> scalar.narrow(readLong(in));
        };
    }

    private static void writeLong(long number, Encoder out) {
        long unsigned = number ^ Long.MIN_VALUE;
        for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            out.tag((int) (unsigned >>> shift));
        }
    }

    private static long readLong(ByteBuffer in) {
        return in.getLong() ^ Long.MIN_VALUE;
    }

    /** Half of a surrogate pair would be written as a question mark, and two keys would become one. */
    private static byte[] utf8(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        if (!new String(bytes, StandardCharsets.UTF_8).equals(text)) {
            throw ValueException.wrongType("a table's key has half of a surrogate pair");
        }
        return bytes;
    }

    private static Encoder escape(byte[] bytes, Encoder out) {
        for (byte next : bytes) {
            out.tag(next);
            if (next == 0) {
                out.tag(ESCAPED_ZERO);
            }
        }
        return out;
    }

    /** Reads a string or an array of bytes. */
    public static byte[] unescape(ByteBuffer in) {
        Encoder bytes = new Encoder();
        for (byte next = in.get(); next != 0 || in.get() != END; next = in.get()) {
            bytes.tag(next);
        }
        return bytes.finish();
    }
}
