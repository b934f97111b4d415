package dev.vatline.values;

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
        Map<@Nullable Object, @Nullable Object> map = ofAbsent();
        if (in.token() == Token.FIELDS) {
            for (String name = in.nextField(); name != null; name = in.nextField()) {
                if (key != Scalar.STRING && key != Scalar.ANY) {
                    throw ValueException.wrongType("expected " + describe() + " as a list of [key, value] pairs");
                }
                map.put(name, in.value(value));
            }
            return map;
        }
        in.expect(Token.LIST, "a map");
        while (in.nextItem()) {
            in.startList();
            Object entryKey = in.nextValue(key);
            if ((sorted() || type == EnumMap.class) && !(entryKey instanceof Comparable)) {
                throw ValueException.wrongType("a key of a sorted map cannot be compared");
            }
            map.put(entryKey, in.nextValue(value));
            if (in.nextItem()) {
                throw ValueException.wrongType("a map's entry has more than a key and a value");
            }
        }
        return map;
    }

    @Override
    @SuppressWarnings({"rawtypes", "unchecked"})
    public Map<@Nullable Object, @Nullable Object> ofAbsent() {
        if (type == EnumMap.class) {
            return new EnumMap(((EnumShape) key).type());
        }
        return sorted() ? new TreeMap<>() : new LinkedHashMap<>();
    }

    @Override
    public String describe() {
        return (sorted() ? "SortedMap<" : "Map<") + key.describe() + ", " + value.describe() + ">";
    }
}
