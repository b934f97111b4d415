package dev.vatline.values;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A map. It is written as fields if its keys are strings, and otherwise as a list of pairs. */
public record MapShape(Class<?> type, Shape key, Shape value) implements Shape {
    static boolean covers(Class<?> type, Shape key) {
        return type == EnumMap.class
                ? key instanceof EnumShape
                : Map.class.isAssignableFrom(type)
                        && (type.isAssignableFrom(LinkedHashMap.class) || type.isAssignableFrom(TreeMap.class));
    }

    public boolean sorted() {
        return SortedMap.class.isAssignableFrom(type);
    }

    @Override
    public Object read(ValueReader in) {
        PlainRecord plain = isPlainData() && in.isFields() ? PlainRecord.at(in) : null;
        if (plain != null) {
            int offset = in.cbor().start();
            var _ = fill(plain, in);
            plain.noteWriter(in.writers().at(offset, Writers.group(plain.keySet())));
            plain.noteOriginal();
            plain.showFormIfItHas(in.unclearNames());
            return plain.writer() != Writers.NONE || plain.isDated() ? plain : new LinkedHashMap<>(plain);
        }
        int tag = in.cbor().tag();
        Map<@Nullable Object, @Nullable Object> map = empty(tag);
        if (!in.mayBeOfALaterVersion() || ItemsShape.wasSorted(tag) || map instanceof LinkedHashMap) {
            return fill(map, in);
        }
        Map<@Nullable Object, @Nullable Object> saved = fill(new LinkedHashMap<>(), in);
        saved.forEach((each, held) -> add(map, each, held));
        ItemsShape.requireSameOrder(new ArrayList<>(saved.keySet()), map.keySet(), this);
        return map;
    }

    private boolean isPlainData() {
        return value == Scalar.ANY
                && (key == Scalar.STRING || key == Scalar.ANY)
                && type.isAssignableFrom(LinkedHashMap.class);
    }

    private Map<@Nullable Object, @Nullable Object> fill(Map<@Nullable Object, @Nullable Object> map, ValueReader in) {
        if (in.token() == ItemKind.FIELDS && canReplaceString(key)) {
            while (in.nextItem()) {
                add(map, in.value(key), in.nextValue(value));
            }
            return map;
        } else if (in.token() == ItemKind.FIELDS) {
            for (String name = in.nextField(); name != null; name = in.nextField()) {
                if (key != Scalar.STRING && key != Scalar.ANY) {
                    throw ValueException.wrongType("expected " + describe() + " as a list of [key, value] pairs");
                }
                add(map, name, in.value(value));
            }
            return map;
        }
        in.expect(ItemKind.LIST, "a map");
        while (in.nextItem()) {
            in.startList();
            add(map, in.nextValue(key), in.nextValue(value));
            if (in.nextItem()) {
                throw ValueException.wrongType("a map's entry has more than a key and a value");
            }
        }
        return map;
    }

    /** Whether an earlier version may have had strings in a key's place. */
    private static boolean canReplaceString(Shape key) {
        return switch (key) {
            case Shape.OptionalOf(Shape content) -> content == Scalar.STRING || canReplaceString(content);
            case ConvertedShape converted -> converted.saved() == Scalar.STRING || canReplaceString(converted.saved());
            case RecordShape record -> !record.migrations().isEmpty();
            default -> false;
        };
    }

    @Override
    public Object ofAbsent() {
        return empty(0);
    }

    @SuppressWarnings({"rawtypes", "unchecked"})
    private Map<@Nullable Object, @Nullable Object> empty(int tag) {
        if (type == EnumMap.class
                || (tag == Cbor.BY_ENUM_TAG && key instanceof EnumShape && type.isAssignableFrom(EnumMap.class))) {
            return new EnumMap(((EnumShape) key).type());
        }
        boolean sorts =
                sorted() || (tag == Cbor.SORTED_TAG && key.hasNaturalOrder() && type.isAssignableFrom(TreeMap.class));
        return sorts ? new TreeMap<>() : new LinkedHashMap<>();
    }

    private static void add(Map<@Nullable Object, @Nullable Object> map, @Nullable Object key, @Nullable Object value) {
        int before = map.size();
        try {
            map.put(key, value);
        } catch (NullPointerException | ClassCastException error) {
            throw ValueException.wrongType("a key of a sorted map cannot be compared");
        }
        if (map.size() == before) {
            throw ValueException.wrongType("a map has the key " + Values.quote(String.valueOf(key)) + " twice");
        }
    }

    @Override
    public String describe() {
        return (sorted() ? "SortedMap<" : "Map<") + key.describe() + ", " + value.describe() + ">";
    }
}
