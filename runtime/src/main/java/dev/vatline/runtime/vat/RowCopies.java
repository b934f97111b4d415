package dev.vatline.runtime.vat;

import dev.vatline.runtime.vat.Contents.Container;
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
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values that one turn has got from tables or put in them, and could still change in place to no effect. */
final class RowCopies {
    /**
     * The containers in what was put in one row, and in each copy that was got from it since.
     *
     * @param outdated those of the copies that were got before another copy was put
     */
    private record Copies(String table, List<Container> put, List<List<Container>> got, List<Container> outdated) {}

    /** By table, then by whole key. */
    private final Map<RowTable<?, ?>, Map<byte[], Copies>> tables = new LinkedHashMap<>();

    void got(RowTable<?, ?> table, byte[] key, Object value) {
        List<Container> copy = new ArrayList<>();
        Contents.collect(value, copy);
        rowsOf(table)
                .computeIfAbsent(key, _ -> new Copies(table.name(), List.of(), new ArrayList<>(), List.of()))
                .got()
                .add(copy);
    }

    /** A null value is a removal. Either way, what the row had before no longer matters. */
    void put(RowTable<?, ?> table, byte[] key, @Nullable Object value) {
        List<Container> put = new ArrayList<>();
        Contents.collect(value, put);
        rowsOf(table)
                .compute(key, (_, before) -> new Copies(table.name(), put, new ArrayList<>(), outdatedBy(put, before)));
    }

    /**
     * A payment to oneself gets one row twice, changes both copies and puts both. With a map they would be one object, but
     * here the second would undo the first. So that throws.
     */
    private static List<Container> outdatedBy(List<Container> put, @Nullable Copies row) {
        if (row == null || (row.got().size() < 2 && row.outdated().isEmpty())) {
            return List.of();
        }
        Set<Object> saved = Collections.newSetFromMap(new IdentityHashMap<>());
        put.forEach(container -> saved.add(container.object()));
        if (row.outdated().stream().anyMatch(old -> saved.contains(old.object()) && old.hasChanged())) {
            throw new ValueException(
                    ValueException.Kind.UNSAVED_CHANGE,
                    "two copies of one row of table " + row.table()
                            + " were changed and put, so the first change would be lost: use update");
        }
        Map<Boolean, List<List<Container>>> byUse = row.got().stream()
                .collect(Collectors.partitioningBy(
                        copy -> copy.stream().anyMatch(container -> saved.contains(container.object()))));
        List<Container> outdated = new ArrayList<>(row.outdated());
        if (!byUse.getOrDefault(true, List.of()).isEmpty()) {
            byUse.getOrDefault(false, List.of()).forEach(outdated::addAll);
        }
        return outdated;
    }

    /**
     * Throws if a value was changed and its row was not. A collection that was put is the program's own, so it may go on
     * using it: if it empties it, or saves it again in another row or in a field.
     */
    void requireSaved(Supplier<Stream<@Nullable Object>> fields) {
        Set<Object> saved = null;
        for (Map<byte[], Copies> rows : tables.values()) {
            for (Copies row : rows.values()) {
                for (List<Container> copy : row.got()) {
                    if (copy.stream().anyMatch(Container::hasChanged)) {
                        throw unsaved(row, "get");
                    }
                }
                // Once the row is removed, a change to an outdated copy would have been lost with a map too.
                List<Container> outdated = row.put().isEmpty() ? List.of() : row.outdated();
                for (List<Container> containers : List.of(row.put(), outdated)) {
                    for (Container container : containers) {
                        if (container.hasChanged() && !Contents.isEmpty(container.object())) {
                            saved = saved == null ? savedAsTheyAre(fields.get()) : saved;
                            if (!saved.contains(container.object())) {
                                throw unsaved(row, outdated.contains(container) ? "get" : "put");
                            }
                        }
                    }
                }
            }
        }
    }

    private Set<Object> savedAsTheyAre(Stream<@Nullable Object> fields) {
        List<Container> containers = new ArrayList<>();
        fields.forEach(field -> Contents.collect(field, containers));
        tables.values().forEach(rows -> rows.values().forEach(row -> containers.addAll(row.put())));
        Set<Object> saved = Collections.newSetFromMap(new IdentityHashMap<>());
        containers.stream()
                .filter(container -> !container.hasChanged())
                .forEach(container -> saved.add(container.object()));
        return saved;
    }

    private Map<byte[], Copies> rowsOf(RowTable<?, ?> table) {
        return tables.computeIfAbsent(table, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }

    private static ValueException unsaved(Copies row, String method) {
        return new ValueException(
                ValueException.Kind.UNSAVED_CHANGE,
                "a value of table " + row.table() + " was changed after its " + method
                        + ", which saves nothing: put it, use update, or change a copy");
    }
}
