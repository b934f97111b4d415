package dev.vatline.runtime.vat;

import dev.vatline.api.SavedAs;
import dev.vatline.values.Unknown;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The version of a program that took over the vats which an earlier release ran from the nodes' class path. Upgrades are
 * checked from that version on. Nothing is known of those before it, so each object that they saved is checked at its next turn.
 *
 * @param members the saved names of each class's fields and tables
 * @param savedNames of the classes, by their own names, which the class path saved instead
 */
public record AdoptedClasses(String program, Map<String, Set<String>> members, Map<String, String> savedNames) {
    public static AdoptedClasses of(String program, Collection<ObjectType> types) {
        Map<String, Set<String>> members = new TreeMap<>();
        types.forEach(type -> members.put(
                type.savedName(), union(type.slots().keySet(), type.tables().keySet())));
        Map<String, String> savedNames = new TreeMap<>();
        types.forEach(type -> savedNames.put(type.type().getName(), type.savedName()));
        return new AdoptedClasses(program, members, savedNames);
    }

    /** Throws if the value of one of an older object's fields or tables would be a guess. */
    void requireFit(LiveObject object, List<ObjectType.Slot> missing, int form, TurnScope scope) {
        ObjectType type = object.type();
        for (ObjectType.Slot slot : missing) {
            if (!cameLater(type, slot.name()) && !type.isOverwritten(slot.field(), form)) {
                throw ValueException.wrongType(
                                "the object was saved without it, on the class path: mark it @SavedAs if it"
                                        + " was renamed, or begin a @Migration from form " + form + " by assigning it")
                        .in(SavedState.place(type, slot.field().getName()));
            }
        }
        for (ObjectType.TableSlot table : type.tablesInOrder()) {
            boolean mayBeRenamed = !cameLater(type, table.name())
                    && !object.savedTables().contains(table.name())
                    && !keepsItsName(table.field())
                    && !RowTable.hasSavedRows(table, scope);
            Optional<String> unknown = mayBeRenamed ? unknownMember(object, scope) : Optional.empty();
            if (unknown.isPresent()) {
                throw ValueException.wrongType(
                                "it is empty, and the object was saved with the unknown "
                                        + Values.quote(unknown.get())
                                        + ": mark it @SavedAs with its old name if it was renamed, and with its own if it was not")
                        .in(SavedState.place(type, table.field().getName()));
            }
        }
    }

    private Optional<String> unknownMember(LiveObject object, TurnScope scope) {
        Set<String> known = union(
                members.getOrDefault(object.type().savedName(), Set.of()),
                object.type().tables().keySet());
        return object.unknownFields().stream()
                .map(Unknown::name)
                .filter(field ->
                        !known.contains(field) || object.type().tables().containsKey(field))
                .findFirst()
                .or(() -> RowTable.tableOutside(known, scope));
    }

    /** Whether a checked upgrade added it. */
    private boolean cameLater(ObjectType type, String member) {
        Set<String> adopted = members.get(type.savedName());
        return adopted != null && !adopted.contains(member);
    }

    private static boolean keepsItsName(Field field) {
        SavedAs savedAs = field.getAnnotation(SavedAs.class);
        return savedAs != null && savedAs.value().equals(field.getName());
    }

    private static Set<String> union(Set<String> some, Set<String> others) {
        Set<String> all = new TreeSet<>(some);
        all.addAll(others);
        return all;
    }
}
