package dev.vatline.runtime.vat;

import dev.vatline.values.Parts;
import dev.vatline.values.Repeats;
import dev.vatline.values.SharedValues;
import dev.vatline.values.ValueReader;
import dev.vatline.wire.Value;
import java.util.IdentityHashMap;

/** Refuses a row whose parts share a collection, or show one another, and would no longer do so once it is read. */
final class SharedRows {
    private SharedRows() {}

    static void requireKept(Object value, Value row, Repeats written, ObjectType.TableSlot table, TurnScope scope) {
        String place = "a row of table " + table.name();
        ValueReader in = ValueReader.open(row, scope);
        in.expectSaved();
        SharedValues shared = in.shareAsWritten();
        Object read = in.value(table.values());
        if (shared != null) {
            shared.requireAllShared(() -> place);
        }
        if (!Parts.shareAlike(value, read, new IdentityHashMap<>())) {
            throw SharedValues.copiedByAConstructor().in(place);
        }
        LiveViews.requireNone(place, written, () -> LiveViews.notedIn(read, scope));
    }
}
