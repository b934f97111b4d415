package dev.vatline.values;

import dev.vatline.base.Names;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads values without their types or their holder, to show them to an operator. */
public final class PlainValues {
    private static final int FIELDS_INDEX = 3;

    private PlainValues() {}

    /** Maps, lists, strings, numbers and booleans. A reference is a map from {@code $reference} to its name. A record
     * or an object that is past its first form has that under {@code @form}. A program's map that could be mistaken for either is wrapped in one whose only key is {@code $data}. */
    public static @Nullable Object of(Value value) {
        return value.bytes().length == 0 ? null : ValueReader.read(value, PlainValues::item);
    }

    /** The fields in what {@link #of} gives for a saved object. */
    public static @Nullable Object fieldsOf(List<?> savedObject) {
        return savedObject.get(Math.min(FIELDS_INDEX, savedObject.size() - 1));
    }

    /** The first string in a list, which is a message's method or a saved object's class. Only its start is needed. */
    public static String label(byte[] start) {
        try {
            return ValueReader.read(new Value(start, Value.EMPTY.references()), in -> {
                in.startList();
                while (in.nextItem()) {
                    if (in.token() == ItemKind.TEXT) {
                        return in.text();
                    }
                }
                return "?";
            });
        } catch (ValueException _) {
            return "?";
        }
    }

    /** Each {@link Packed} in one of Vatline's own values. A program's record could be mistaken for one. */
    public static List<Value> packedIn(Value value) {
        Map<Object, Long> names = new HashMap<>();
        for (long name : value.references()) {
            names.put(reference(name), name);
        }
        return packedIn(of(value), names).toList();
    }

    private static Stream<Value> packedIn(@Nullable Object plain, Map<Object, Long> names) {
        return switch (plain) {
            case Map<?, ?> fields
            when fields.get("bytes") instanceof byte[] bytes
                    && fields.get("references") instanceof List<?> references ->
                Stream.of(new Value(
                        bytes,
                        references.stream()
                                .mapToLong(each -> names.getOrDefault(each, Names.NONE))
                                .toArray()));
            case Map<?, ?> fields -> fields.values().stream().flatMap(field -> packedIn(field, names));
            case List<?> items -> items.stream().flatMap(item -> packedIn(item, names));
            case null, default -> Stream.empty();
        };
    }

    private static Map<String, String> reference(long name) {
        return Map.of("$reference", Names.show(name));
    }

    private static @Nullable Object item(ValueReader in) {
        if (in.isReference()) {
            return reference(in.name());
        }
        return switch (in.token()) {
            case LIST -> {
                List<@Nullable Object> items = new ArrayList<>();
                while (in.nextItem()) {
                    items.add(item(in));
                }
                yield items;
            }
            case FIELDS -> {
                Map<String, @Nullable Object> fields = new LinkedHashMap<>();
                boolean hasForm = in.form() > 1;
                if (hasForm) {
                    fields.put("@form", (long) in.form());
                }
                for (String name = in.nextField(); name != null; name = in.nextField()) {
                    fields.put(name, item(in));
                }
                boolean looksReserved = (!hasForm && fields.containsKey("@form"))
                        || (fields.size() == 1 && (fields.containsKey("$reference") || fields.containsKey("$data")));
                yield looksReserved ? Map.of("$data", fields) : fields;
            }
            case NULL, SETTLED_NULL -> null;
            default -> in.value(Scalar.ANY);
        };
    }
}
