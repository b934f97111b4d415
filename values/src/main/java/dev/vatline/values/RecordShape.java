package dev.vatline.values;

import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A record, read by its components' names. Unknown ones are skipped, and missing ones are empty, zero or null. */
public final class RecordShape implements Shape {
    private final Class<?> type;
    private final RecordType record;
    private final Map<Type, Shape> bindings;

    /** Found on first use, because a record can contain its own type. Threads that race find equal lists. */
    private volatile @Nullable List<Shape> components;

    RecordShape(Class<?> type, Map<Type, Shape> bindings) {
        this.type = type;
        this.record = RecordType.of(type);
        this.bindings = bindings;
    }

    public Class<?> type() {
        return type;
    }

    public RecordType record() {
        return record;
    }

    public List<Shape> components() {
        List<Shape> found = components;
        if (found == null) {
            found = new ArrayList<>();
            for (RecordComponent component : type.getRecordComponents()) {
                try {
                    found.add(Shapes.resolve(component.getGenericType(), bindings));
                } catch (ValueException error) {
                    throw error.in(describe() + "." + component.getName());
                }
            }
            components = found;
        }
        return found;
    }

    @Override
    public Object read(ValueReader in) {
        in.expect(Token.FIELDS, "the fields of " + describe());
        return readFields(in);
    }

    Object readFields(ValueReader in) {
        List<Shape> shapes = components();
        @Nullable Object[] values = new Object[shapes.size()];
        boolean[] present = new boolean[values.length];
        int index = -1;
        for (String name; (name = in.nextField(record.label(index + 1))) != null; ) {
            index = record.names().indexOf(name);
            if (index < 0) {
                in.skip();
                continue;
            }
            try {
                values[index] = in.value(shapes.get(index));
            } catch (ValueException error) {
                throw error.in(describe() + "." + name);
            }
            present[index] = true;
        }
        for (int i = 0; i < values.length; i++) {
            if (!present[i]) {
                values[i] = in.absent(shapes.get(i));
            }
        }
        return record.make(values);
    }

    @Override
    public String describe() {
        return type.getSimpleName();
    }
}
