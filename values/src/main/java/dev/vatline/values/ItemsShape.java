package dev.vatline.values;

import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A list, set, queue or array. What is read can be changed, and keeps the order in which it was written.
 *
 * @param type the declared class
 */
public record ItemsShape(Class<?> type, Shape item) implements Shape {
    static boolean covers(Class<?> type, Shape item) {
        if (type == EnumSet.class) {
            return item instanceof EnumShape;
        }
        return Collection.class.isAssignableFrom(type)
                && (type.isAssignableFrom(ArrayList.class)
                        || type.isAssignableFrom(LinkedHashSet.class)
                        || type.isAssignableFrom(TreeSet.class)
                        || type.isAssignableFrom(ArrayDeque.class)
                        || type.isAssignableFrom(LinkedList.class));
    }

    @Override
    public Object read(ValueReader in) {
        in.startList();
        List<@Nullable Object> items = new ArrayList<>();
        while (in.nextItem()) {
            items.add(in.value(item));
        }
        try {
            return collect(items);
        } catch (NullPointerException | ClassCastException error) {
            throw ValueException.wrongType("an item cannot be kept in a " + describe());
        }
    }

    @Override
    public Object ofAbsent() {
        return collect(new ArrayList<>());
    }

    @Override
    public String describe() {
        return type.isArray() ? item.describe() + "[]" : type.getSimpleName() + "<" + item.describe() + ">";
    }

    @SuppressWarnings({"rawtypes", "unchecked", "JdkObsolete"})
    private Object collect(List<@Nullable Object> items) {
        if (type.isInstance(items)) {
            return items;
        } else if (type.isAssignableFrom(LinkedHashSet.class)) {
            return new LinkedHashSet<>(items);
        } else if (type.isAssignableFrom(TreeSet.class)) {
            return new TreeSet<>(items);
        } else if (type.isAssignableFrom(ArrayDeque.class)) {
            return new ArrayDeque<>(items);
        } else if (type.isAssignableFrom(LinkedList.class)) {
            return new LinkedList<>(items);
        } else if (type == EnumSet.class) {
            Collection<@Nullable Object> set = EnumSet.noneOf((Class) ((EnumShape) item).type());
            set.addAll(items);
            return set;
        }
        Object array = Array.newInstance(type.componentType(), items.size());
        for (int i = 0; i < items.size(); i++) {
            Array.set(array, i, items.get(i));
        }
        return array;
    }
}
