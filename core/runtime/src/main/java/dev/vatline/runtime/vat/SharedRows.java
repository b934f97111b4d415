package dev.vatline.runtime.vat;

import dev.vatline.base.Versions;
import dev.vatline.values.Parts;
import dev.vatline.values.Repeats;
import dev.vatline.values.Shape;
import dev.vatline.values.SharedValues;
import dev.vatline.values.UnknownComponents;
import dev.vatline.values.ValueException;
import dev.vatline.values.ValueReader;
import dev.vatline.values.ValueWriter;
import dev.vatline.wire.Value;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps a collection that is in two places of one row as one, and refuses a row for which that cannot be done. */
final class SharedRows {
    private SharedRows() {}

    /** Release 0.5.0 reads a copy for each place, so a row says nothing of its sharing while such a node may run. */
    static void prepare(ValueWriter out, TurnScope scope) {
        out.keepSharing();
        if (scope.clusterVersion() >= Versions.V6) {
            out.endWithRepeats();
        }
    }

    static Object read(
            Value row, Shape shape, @Nullable SharedValues shared, UnknownComponents unknown, TurnScope scope) {
        ValueReader in = ValueReader.open(row, scope);
        in.onUnknown(unknown);
        in.expectSaved();
        in.share(shared);
        return Objects.requireNonNull(in.value(shape));
    }

    /** Throws if the row that was just written would be read with other sharing, or without a view's rules. */
    static void requireKept(Object value, Value row, Repeats written, ObjectType.TableSlot table, TurnScope scope) {
        SharedValues shared = SharedValues.after(row);
        try {
            if (shared != null) {
                Object read = read(row, table.values(), shared, UnknownComponents.SKIP, scope);
                shared.requireAllShared(() -> "its value");
                if (!Parts.shareAlike(value, read, new IdentityHashMap<>())) {
                    throw SharedValues.copiedByAConstructor();
                }
            }
            LiveViews.requireNone(
                    written,
                    () -> LiveViews.notedIn(
                            read(row, table.values(), SharedValues.after(row), UnknownComponents.SKIP, scope), scope));
        } catch (ValueException error) {
            throw error.in("a row of table " + table.name());
        }
    }
}
