package dev.vatline.runtime.vat;

import dev.vatline.runtime.vat.Contents.Container;
import dev.vatline.values.Parts;
import dev.vatline.values.ValueException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values that one turn has got from tables or put in them, and could still change in place to no effect. */
@SuppressWarnings("ReferenceEquality")
final class RowCopies {
    private static final class Row {
        final String table;

        /** What was put last. */
        Contents put = Contents.NONE;

        /** The copies that were got since. */
        List<Contents> got = new ArrayList<>();

        /** The containers of earlier copies, in whose place another was put. */
        final IdentityHashMap<Object, Container> outdated = new IdentityHashMap<>(0);

        /** Those of the other earlier copies. They are watched only if some earlier copy is put back. */
        final IdentityHashMap<Object, Container> spent = new IdentityHashMap<>(0);

        /** Most rows are put once, so these join {@link #spent} only at the next put. */
        List<Contents> newlySpent = List.of();

        Row(String table) {
            this.table = table;
        }
    }

    /** By table, then by whole key. */
    private final Map<RowTable<?, ?>, Map<byte[], Row>> tables = new LinkedHashMap<>();

    /** What tables have returned. Few turns ask about it, so it goes into {@link #returned} only then. */
    private final List<Contents> newlyReturned = new ArrayList<>();

    private @Nullable Set<Object> returned;

    void got(RowTable<?, ?> table, byte[] key, Object value) {
        Contents copy = Contents.of(value);
        row(table, key).got.add(copy);
        newlyReturned.add(copy);
    }

    /** Notes a value that a table has returned as a row's, though the program made it. */
    void returned(@Nullable Object value) {
        newlyReturned.add(Contents.of(value));
    }

    /**
     * A null value is a removal.
     *
     * @param updated the copy that the value was made from, if that is known
     */
    void put(RowTable<?, ?> table, byte[] key, @Nullable Object value, @Nullable Object updated) {
        Row row = row(table, key);
        Contents put = Contents.of(value);
        List<Contents> copies = new ArrayList<>(row.got);
        requireNoneOutdated(put, row);
        boolean isPutBack = isEarlierCopy(put, row);
        if (!row.put.containers().isEmpty()) {
            copies.add(row.put);
        }
        if (isPutBack) {
            put.containers().forEach(container -> row.spent.remove(container.object()));
            outdate(copies, put, updated, row, true);
            row.spent.forEach(row.outdated::putIfAbsent);
            row.spent.clear();
        } else if (copies.size() > 1 && value != null) {
            outdate(copies, put, updated, row, false);
        }
        copies.removeIf(copy -> copy.value() == value);
        copies.replaceAll(copy -> Contents.of(copy.value()));
        row.newlySpent = copies;
        row.put = put;
        row.got = new ArrayList<>();
    }

    /** Whether any part of it was in the row once, but is not in what was put last. */
    private static boolean isEarlierCopy(Contents put, Row row) {
        if (!row.newlySpent.isEmpty()) {
            row.newlySpent.forEach(copy -> copy.containers().forEach(each -> row.spent.put(each.object(), each)));
            row.put.containers().forEach(each -> row.spent.remove(each.object()));
        }
        return (!row.spent.isEmpty() && put.hasAnyOf(row.spent.keySet()))
                || (!row.outdated.isEmpty() && put.hasAnyOf(row.outdated.keySet()));
    }

    /**
     * A payment to oneself gets one row twice, changes both copies and puts both. With a map they would be one object, but
     * here the second would undo the first. So that throws.
     */
    private void requireNoneOutdated(Contents put, Row row) {
        if (row.outdated.isEmpty()) {
            return;
        }
        for (Container container : put.containers()) {
            Container old = row.outdated.get(container.object());
            if (old != null && old.hasChanged() && wasReturned(old)) {
                throw new ValueException(
                        ValueException.Kind.UNSAVED_CHANGE,
                        "two copies of one row of table " + row.table
                                + " were changed and put, so the first change would be lost: use update");
            }
        }
    }

    /** Goes on watching each copy, unless what is put was made from it, or has all of its changes. */
    private void outdate(List<Contents> copies, Contents put, @Nullable Object updated, Row row, boolean isPutBack) {
        Set<Object> saved = Contents.objectsOf(put.containers().stream());
        List<Contents> used = copies.stream()
                .filter(copy -> updated == null ? copy.hasAnyOf(saved) : copy.value() == updated)
                .toList();
        if (used.isEmpty()
                && !isPutBack
                && copies.stream()
                        .noneMatch(copy -> copy.hasChanged() || Parts.areSame(copy.objects(), put.objects()))) {
            // The row has a new value, and the old one is the program's to use up.
            return;
        }
        List<Contents> sources = used.isEmpty() && !isPutBack && !repeatsReturnedCopy(put, row) ? row.got : used;
        for (Contents copy : copies) {
            boolean isSource = sources.size() == 1 && sources.getFirst() == copy;
            if (!isSource && !(copy.hasChanged() && copy.areChangesIn(put.value()))) {
                copy.containers().stream()
                        .filter(container -> !saved.contains(container.object()))
                        .forEach(container -> row.outdated.putIfAbsent(container.object(), container));
            }
        }
    }

    /** Whether it has the same collections as what was put last, which the program had from a table. */
    private boolean repeatsReturnedCopy(Contents put, Row row) {
        return Parts.areSame(put.objects(), row.put.objects())
                && row.put.containers().stream().anyMatch(this::wasReturned);
    }

    /**
     * Throws if a value was changed and its row was not. A program may go on using a collection that it has put, if it saves it
     * again in another row or in a field. It may also empty one, unless a table returned it.
     */
    void requireSaved(Supplier<Stream<@Nullable Object>> fields) {
        Set<Object> saved = null;
        for (Map<byte[], Row> rows : tables.values()) {
            for (Row row : rows.values()) {
                for (Contents copy : row.got) {
                    if (copy.hasChanged()) {
                        throw unsaved(row, "get");
                    }
                }
                if (row.put.containers().isEmpty()) {
                    // Once the row is removed, a change to an outdated copy would have been lost with a map too.
                    continue;
                }
                for (var containers : List.of(row.put.containers(), row.outdated.values())) {
                    for (Container container : containers) {
                        if (container.hasChanged() && (!container.isEmpty() || wasReturned(container))) {
                            saved = saved == null ? savedAsTheyAre(fields.get()) : saved;
                            if (!saved.contains(container.object())) {
                                throw unsaved(row, row.outdated.containsKey(container.object()) ? "get" : "put");
                            }
                        }
                    }
                }
            }
        }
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
