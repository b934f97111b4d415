package dev.vatline.runtime.vat;

import dev.vatline.api.Durable;
import dev.vatline.values.PerClass;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Tables of one of the runtime's own objects, declared as the components of a record. A row's key has only its table's name, so a
 * table can move between groups and fields with no migration.
 */
public final class TableGroup {
    private static final ClassValue<TableGroup> GROUPS = new PerClass<>(TableGroup::new);

    private final List<ObjectType.TableSlot> slots = new ArrayList<>();
    private final Constructor<?> constructor;

    private TableGroup(Class<?> record) {
        try {
            for (RecordComponent table : record.getRecordComponents()) {
                slots.add(ObjectType.TableSlot.of(
                        ObjectType.TableSlot.IN_GROUP,
                        table.getName(),
                        record.getDeclaredField(table.getName()),
                        Map.of()));
            }
            constructor = record.getDeclaredConstructor(
                    slots.stream().map(slot -> slot.field().getType()).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("cannot read the tables of " + record, error);
        }
    }

    public static List<ObjectType.TableSlot> slotsOf(Class<? extends Record> group) {
        return List.copyOf(GROUPS.get(group).slots);
    }

    /** A table holds its turn's changes, so a turn must open each group only once. */
    public static <G extends Record> G open(Class<G> type, Durable<?> owner, TurnScope scope) {
        TableGroup group = GROUPS.get(type);
        Object[] tables = new Object[group.slots.size()];
        for (int i = 0; i < tables.length; i++) {
            tables[i] = new RowTable<>(scope, owner, group.slots.get(i));
        }
        try {
            return type.cast(group.constructor.newInstance(tables));
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("cannot open the tables of " + type, error);
        }
    }
}
