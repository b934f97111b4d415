package dev.vatline.runtime.vat;

import dev.vatline.api.SavedAs;
import dev.vatline.values.Unknown;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Stands in for an upgrade's check on the class path. An object that lacks one field or table of its class, and has another
 * that the class does not know, may have had it renamed.
 */
final class Renames {
    private Renames() {}

    /** Throws if one of these fields, or a table that the object was not saved with, may be an old one under a new name. */
    static void requireNone(LiveObject object, List<ObjectType.Slot> missing, TurnScope scope) {
        if (missing.isEmpty() && object.hasListedTables()) {
            return;
        }
        List<Field> added = new ArrayList<>();
        missing.forEach(slot -> added.add(slot.field()));
        List<Field> empty = new ArrayList<>();
        List<String> unknownFields =
                object.unknownFields().stream().map(Unknown::name).toList();
        for (ObjectType.TableSlot table : object.type().tablesInOrder()) {
            if (!object.savedTables().contains(table.name()) && !RowTable.hasSavedRows(table, scope)) {
                // Earlier releases listed no tables, so there one that is empty need not be new.
                boolean isNew = object.isSavedWithAList() || unknownFields.contains(table.name());
                (isNew ? added : empty).add(table.field());
            }
        }
        added.removeIf(Renames::isDeclaredNew);
        empty.removeIf(Renames::isDeclaredNew);
        if (!added.isEmpty() && !unknownFields.isEmpty()) {
            throw mayBeRenamed(object, added.getFirst(), unknownFields.getFirst());
        }
        added.addAll(empty);
        Optional<String> unknownTable =
                added.isEmpty() ? Optional.empty() : RowTable.unknownTable(object.type(), scope);
        if (unknownTable.isPresent()) {
            throw mayBeRenamed(object, added.getFirst(), unknownTable.get());
        }
    }

    private static ValueException mayBeRenamed(LiveObject object, Field added, String unknown) {
        return ValueException.wrongType("the object was saved without it, and with the unknown "
                        + Values.quote(unknown)
                        + ": mark it @SavedAs with its old name if it was renamed, and with its own if it is new")
                .in(SavedState.place(object.type(), added.getName()));
    }

    private static boolean isDeclaredNew(Field field) {
        SavedAs savedAs = field.getAnnotation(SavedAs.class);
        return savedAs != null && savedAs.value().equals(field.getName());
    }
}
