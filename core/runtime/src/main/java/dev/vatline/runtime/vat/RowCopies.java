package dev.vatline.runtime.vat;

import dev.vatline.runtime.vat.Contents.Container;
import dev.vatline.values.Parts;
import dev.vatline.values.ValueException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that one turn has got from tables or put in them, and could still change in place to no effect. While the turn has
 * one copy of a row, a later put wins. {@link Twins} judges a row with several.
 */
@SuppressWarnings("ReferenceEquality")
final class RowCopies {
    private static final class Row {
        final String table;

        /** What was put last. */
        Contents put = Contents.NONE;

        /** The copies that were got since. */
        List<Contents> got = List.of();

        /** Most rows are got at most once and put once, and need none. */
        @Nullable
        Twins twins;

        Row(String table) {
            this.table = table;
        }
    }

    /** A collection that a row was read with in two places. */
    private record Shared(Container container, Supplier<String> row) {}

    private final List<Shared> shared = new ArrayList<>(0);

    /** By table, then by whole key. */
    private final Map<RowTable<?, ?>, Map<byte[], Row>> tables = new LinkedHashMap<>();

    /** What tables have returned. Few turns ask about it, so it goes into {@link #returned} only then. */
    private final List<Contents> newlyReturned = new ArrayList<>();

    private @Nullable Set<Object> returned;
    private Contents lastPut = Contents.NONE;

    /** The containers in all fields and rows as the turn ends, once that is needed. */
    private @Nullable Set<Object> saved;

    /** Runs work that is not charged to the turn. */
    private final Consumer<Runnable> uncharged;

    RowCopies(Consumer<Runnable> uncharged) {
        this.uncharged = uncharged;
    }

    void got(RowTable<?, ?> table, byte[] key, Object value) {
        Contents copy = Contents.of(value);
        Row row = row(table, key);
        row.got = row.got.isEmpty() ? new ArrayList<>(1) : row.got;
        row.got.add(copy);
        newlyReturned.add(copy);
    }

    /**
     * Notes a copy whose row holds something twice. A change to that would reach both places, where release 0.5.0 changed one.
     * Nothing shows which a program means.
     */
    void gotWithSharing(Object value, Supplier<String> row) {
        repeatsIn(Stream.of(value)).forEach(container -> shared.add(new Shared(container, row)));
    }

    /** Notes that a table has said that it has no such row. */
    void missed(RowTable<?, ?> table, byte[] key) {
        Row row = tables.getOrDefault(table, Map.of()).get(key);
        if (row != null && row.twins != null) {
            row.twins.read(List.of());
        }
    }

    /** Notes a value that a table has returned as a row's, though the program made it. */
    void returned(@Nullable Object value) {
        newlyReturned.add(Contents.of(value));
    }

    /** Notes that a table has returned the value that was put last. */
    void returnedLastPut() {
        newlyReturned.add(lastPut);
    }

    /**
     * A null value is a removal. The turn is charged for noting each copy, but not for grouping them, which keeps about as much again.
     *
     * @param updated the copy that {@link RowTable#update} gave to the function whose result is put
     */
    void put(RowTable<?, ?> table, byte[] key, @Nullable Object value, @Nullable Object updated) {
        Row row = row(table, key);
        Contents put = Contents.of(value);
        if (row.twins != null || row.got.size() + (row.put == Contents.NONE ? 0 : 1) > 1) {
            uncharged.accept(() -> replace(row, put, updated));
        }
        if (row.twins != null && value != null) {
            // Each put can look at all earlier copies again, so the turn's time must bound this.
            row.twins.judgeReplaced(updated);
        }
        row.put = put;
        row.got = List.of();
        lastPut = put;
    }

    private void replace(Row row, Contents put, @Nullable Object updated) {
        Twins twins = row.twins == null ? new Twins(row.put, this::wasReturned) : row.twins;
        row.twins = twins;
        // The function of update may have put its own row, as by an update of a payee who is the payer.
        boolean isOvertaken = updated != null
                && row.got.stream().noneMatch(copy -> copy.value() == updated)
                && twins.isChanged(updated);
        if (!row.got.isEmpty()) {
            twins.read(row.got);
            row.got = List.of();
        }
        if (isOvertaken || twins.wouldUndoAChange(put)) {
            throw new ValueException(
                    ValueException.Kind.UNSAVED_CHANGE,
                    "two copies of one row of table " + row.table
                            + " were changed and put, so the first change would be lost: use one update after another");
        }
        twins.put(put);
    }

    /**
     * Throws if a value was changed and its row was not. A program may go on using a collection that it has put, if it saves it
     * again in another row or in a field. It may also empty one, unless a table returned it and a map's value would be emptied too.
     */
    void requireSaved(Supplier<Stream<LiveObject>> objects) {
        for (Shared each : shared) {
            if (each.container.hasChanged()) {
                throw ValueException.unsupported(each.row.get()
                        + " holds one collection or array in two places, and the turn changed it: change a copy, such as"
                        + " new ArrayList<>(it), and put that in each place that should have the change");
            }
        }
        if (!shared.isEmpty()) {
            objects.get().forEach(this::requireNoSharingFromRows);
        }
        Supplier<Stream<@Nullable Object>> fields = () -> objects.get().flatMap(LiveObject::fields);
        for (Map<byte[], Row> rows : tables.values()) {
            for (Row row : rows.values()) {
                for (Contents copy : row.got) {
                    if (copy.hasChanged()) {
                        throw unsaved(row, "get");
                    }
                }
                if (isAnyLost(row.put.containers(), Container::hasChanged, fields)) {
                    throw unsaved(row, "put");
                }
                // Once the row is removed, a change to another copy would have been lost with a map too.
                if (row.twins != null
                        && row.put.value() != null
                        && (isAnyLost(row.twins.watched(), Container::hasChanged, fields)
                                || isAnyLost(row.twins.leftOut(), _ -> true, fields))) {
                    throw new ValueException(
                            ValueException.Kind.UNSAVED_CHANGE,
                            "the turn has two copies of one row of table " + row.table
                                    + ", and changed one that it did not put: use update, or get the row only once");
                }
            }
        }
    }

    /** Fields keep their sharing and may be changed, so a later turn could change both places unnoticed. */
    private void requireNoSharingFromRows(LiveObject object) {
        Set<Object> repeated = Contents.objectsOf(repeatsIn(object.fields()));
        for (Shared each : shared) {
            if (repeated.contains(each.container.object()) && Parts.canChange(each.container.object())) {
                throw ValueException.unsupported(each.row.get()
                        + " holds one collection or array in two places, and the turn saved both in fields: give"
                        + " each place its own copy, such as new ArrayList<>(it)");
            }
        }
    }

    /** Each later place of a container that some values hold more than once. */
    private static Stream<Container> repeatsIn(Stream<@Nullable Object> values) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        return values.flatMap(value -> Contents.of(value).containers().stream())
                .filter(container -> !seen.add(container.object()));
    }

    private boolean isAnyLost(
            List<Container> containers, Predicate<Container> isChanged, Supplier<Stream<@Nullable Object>> fields) {
        for (Container container : containers) {
            if (isChanged.test(container) && (!Contents.isEmpty(container.object()) || wasReturned(container))) {
                saved = saved == null ? savedAsTheyAre(fields.get()) : saved;
                if (!saved.contains(container.object())) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean wasReturned(Container container) {
        Set<Object> more = Contents.objectsOf(newlyReturned.stream().flatMap(copy -> copy.containers().stream()));
        newlyReturned.clear();
        if (returned == null) {
            returned = more;
        } else {
            returned.addAll(more);
        }
        return returned.contains(container.object());
    }

    private Set<Object> savedAsTheyAre(Stream<@Nullable Object> fields) {
        Stream<Contents> rows =
                tables.values().stream().flatMap(each -> each.values().stream()).map(row -> row.put);
        return Contents.objectsOf(Stream.concat(fields.map(Contents::of), rows)
                .flatMap(contents -> contents.containers().stream())
                .filter(container -> !container.hasChanged()));
    }

    private Row row(RowTable<?, ?> table, byte[] key) {
        return tables.computeIfAbsent(table, _ -> new TreeMap<>(Arrays::compareUnsigned))
                .computeIfAbsent(key, _ -> new Row(table.name()));
    }

    private static ValueException unsaved(Row row, String method) {
        return new ValueException(
                ValueException.Kind.UNSAVED_CHANGE,
                "a value of table " + row.table + " was changed after its " + method
                        + ", which saves nothing: put it, use update, or change a copy");
    }
}
