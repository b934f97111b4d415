package dev.vatline.node.admin;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;

/** Encodes the many small records of an examination by their components. None may be null, or contain its own type. */
public final class Records {
    private static final ClassValue<RecordComponent[]> COMPONENTS = new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
            return type.getRecordComponents();
        }
    };

    private Records() {}

    public static int sizeBytes(Record record) {
        Encoder out = new Encoder();
        write(record, out);
        return out.size();
    }

    static void write(Record record, Encoder out) {
        for (RecordComponent component : COMPONENTS.get(record.getClass())) {
            try {
                write(component.getAccessor().invoke(record), component.getGenericType(), out);
            } catch (ReflectiveOperationException e) {
                throw new IllegalArgumentException("cannot encode " + component, e);
            }
        }
    }

    static <T> T read(Class<T> type, Decoder in) {
        Object[] parts = Arrays.stream(COMPONENTS.get(type))
                .map(component -> readPart(component.getGenericType(), in))
                .toArray();
        Class<?>[] types = Arrays.stream(COMPONENTS.get(type))
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        try {
            return type.getConstructor(types).newInstance(parts);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot decode " + type, e);
        }
    }

    private static void write(Object part, Type type, Encoder out) {
        switch (part) {
            case Number number -> out.number(number.longValue());
            case Boolean flag -> out.flag(flag);
            case String text -> out.text(text);
            case byte[] bytes -> out.bytes(bytes);
            case long[] names -> out.names(names);
            case Enum<?> constant -> out.choice(constant);
            case List<?> items ->
                out.list(items, (item, to) -> write(item, ((ParameterizedType) type).getActualTypeArguments()[0], to));
            default ->
                write(
                        (Record) part,
                        type == part.getClass() ? out : out.text(part.getClass().getSimpleName()));
        }
    }

    private static Object readPart(Type generic, Decoder in) {
        if (generic instanceof ParameterizedType list) {
            return in.list(from -> readPart(list.getActualTypeArguments()[0], from));
        }
        Class<?> type = (Class<?>) generic;
        if (type.isRecord()) {
            return read(type, in);
        }
        if (type.isEnum()) {
            Object[] constants = type.getEnumConstants();
            return constants[in.below(constants.length)];
        }
        if (type.isSealed()) {
            String name = in.text();
            return read(
                    Arrays.stream(type.getPermittedSubclasses())
                            .filter(kind -> kind.getSimpleName().equals(name))
                            .findFirst()
                            .orElseThrow(() -> new MalformedException("unknown kind of " + type.getSimpleName())),
                    in);
        }
        return switch (type.getSimpleName()) {
            case "long", "Long" -> Long.valueOf(in.number());
            case "int" -> Integer.valueOf(in.count());
            case "boolean" -> in.flag();
            case "String" -> in.text();
            case "byte[]" -> in.bytes();
            case "long[]" -> in.names();
            default -> throw new IllegalArgumentException("cannot decode " + type);
        };
    }
}
