package dev.vatline.node.migration;

import dev.vatline.base.Rows;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.diagnosis.HostRows;
import dev.vatline.node.diagnosis.TableKeys;
import dev.vatline.runtime.host.Installation;
import dev.vatline.runtime.program.Schema;
import dev.vatline.values.Shapes;
import dev.vatline.values.ValueReader;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The deployed programs in a host's rows, read without running that host. */
public final class StoredPrograms {
    /** The part of a program's registration that says which jar runs. Versions count from one, and zero is none. */
    record Versions(List<String> digests, int current, boolean changing) {
        String running() {
            return digests.get(current - 1);
        }
    }

    private record InFolder(StoredGroup kernel, int host) implements HostRows {
        @Override
        public List<byte[]> keys(String table) {
            Range range = HostRows.rangeOf(host, table);
            return kernel.rows().keys(inSpace(range.from()), inSpace(range.to()), Integer.MAX_VALUE).stream()
                    .map(key -> Arrays.copyOfRange(key, 1 + Long.BYTES, key.length))
                    .toList();
        }

        @Override
        public Optional<Value> row(byte[] key) {
            byte[] whole = inSpace(HostRows.stored(host, key));
            return Optional.ofNullable(kernel.rows().get(whole))
                    .map(row -> Value.read(kernel.open(new Rows.Row(whole, row))));
        }

        private static byte[] inSpace(byte[] key) {
            return ByteBuffer.allocate(1 + key.length)
                    .put(Space.OBJECT_ROWS.code())
                    .put(key)
                    .array();
        }
    }

    /** The tables behind {@link #installed} and {@link #registered}. */
    static final List<String> LISTS = List.of("installed", "programs");

    private final HostRows rows;
    private final Map<String, Map<String, byte[]>> keysByTable = new HashMap<>();

    /** Of a kernel's own host. */
    public StoredPrograms(StoredGroup kernel) {
        this(kernel, kernel.id());
    }

    /** Of a host that is in a kernel, which it can be as a retired kernel's. */
    StoredPrograms(StoredGroup kernel, int host) {
        this(new InFolder(kernel, host));
    }

    StoredPrograms(HostRows rows) {
        this.rows = rows;
    }

    /** Which jars each program runs in this host's kernel. */
    public Map<String, Installation> installed() {
        return all("installed", Installation.class);
    }

    /** The programs in its part of the directory. One that has no vat yet is installed nowhere. */
    Map<String, Versions> registered() {
        Map<String, Versions> programs = all("programs", Versions.class);
        programs.values().removeIf(versions -> versions.current == 0);
        return programs;
    }

    /** All that the versions of a registered program could have saved. */
    Optional<Schema> schema(String program) {
        return read("schemas", program, Schema.class);
    }

    /** The copy of that which came with an installed program's last change. */
    Optional<Schema> history(String program) {
        return read("histories", program, Schema.class);
    }

    /** Whether a jar's libraries were found to keep no state, or were vouched for. */
    boolean isJudged(String program, String digest) {
        return read("installed", program, Installation.class)
                        .flatMap(Installation::judged)
                        .filter(digests -> digests.contains(digest))
                        .isPresent()
                || read("judgedJars", program, String[].class)
                        .filter(digests -> Arrays.asList(digests).contains(digest))
                        .isPresent();
    }

    public Optional<byte[]> jar(String digest) {
        return read("jars", digest, byte[].class);
    }

    private <T> Map<String, T> all(String table, Class<T> type) {
        Map<String, T> all = new LinkedHashMap<>();
        keysOf(table).keySet().forEach(name -> read(table, name, type).ifPresent(row -> all.put(name, row)));
        return all;
    }

    private <T> Optional<T> read(String table, String name, Class<T> type) {
        return Optional.ofNullable(keysOf(table).get(name))
                .flatMap(rows::row)
                .map(row -> type.cast(
                        ValueReader.read(row, null, in -> Objects.requireNonNull(in.value(Shapes.of(type))))));
    }

    private Map<String, byte[]> keysOf(String table) {
        return keysByTable.computeIfAbsent(table, _ -> {
            Map<String, byte[]> keys = new LinkedHashMap<>();
            for (byte[] key : rows.keys(table)) {
                List<?> parts =
                        TableKeys.parts(TableKeys.key(key), List.of("String")).orElseThrow();
                keys.put((String) parts.getFirst(), key);
            }
            return keys;
        });
    }
}
