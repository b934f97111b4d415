package dev.vatline.node.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.diagnosis.TableKeys;
import dev.vatline.runtime.host.Installation;
import dev.vatline.values.Shapes;
import dev.vatline.values.ValueReader;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The deployed programs in a kernel's rows, read without opening that kernel. */
public record StoredPrograms(StoredGroup kernel) {
    private static final int OWNER_BYTES = 1 + Long.BYTES;

    /** The part of a program's registration that says which jar runs. Versions count from one, and zero is none. */
    private record Versions(List<String> digests, int current) {}

    /** The digest of the jar that each program runs in this kernel. */
    public Map<String, String> installed() {
        Map<String, String> digests = new LinkedHashMap<>();
        keysOf("installed")
                .forEach((program, key) ->
                        digests.put(program, read(key, Installation.class).current()));
        return digests;
    }

    /** The same for those in its part of the directory. One that has no vat yet is installed nowhere. */
    Map<String, String> registered() {
        Map<String, String> digests = new LinkedHashMap<>();
        keysOf("programs").forEach((program, key) -> {
            Versions versions = read(key, Versions.class);
            if (versions.current() > 0) {
                digests.put(program, versions.digests().get(versions.current() - 1));
            }
        });
        return digests;
    }

    /** The digests of all versions of one of those, in order. */
    List<String> versionsOf(String program) {
        return read(Objects.requireNonNull(keysOf("programs").get(program)), Versions.class)
                .digests();
    }

    public Optional<byte[]> jar(String digest) {
        return Optional.ofNullable(keysOf("jars").get(digest)).map(key -> read(key, byte[].class));
    }

    /** The keys of one of the host's tables, each with that of its row. */
    private Map<String, byte[]> keysOf(String table) {
        byte[] name = table.getBytes(UTF_8);
        byte[] from = ByteBuffer.allocate(OWNER_BYTES + name.length)
                .put(Space.OBJECT_ROWS.code())
                .putLong(Names.host(kernel.id()))
                .put(name)
                .array();
        byte[] to = from.clone();
        to[to.length - 1]++;
        Map<String, byte[]> keys = new LinkedHashMap<>();
        for (byte[] key : kernel.rows().keys(from, to, Integer.MAX_VALUE)) {
            byte[] inObject = Arrays.copyOfRange(key, OWNER_BYTES, key.length);
            if (TableKeys.table(inObject).equals(table)) {
                List<?> parts = TableKeys.parts(TableKeys.key(inObject), List.of("String"))
                        .orElseThrow();
                keys.put((String) parts.getFirst(), key);
            }
        }
        return keys;
    }

    private <T> T read(byte[] key, Class<T> type) {
        Rows.Row row = new Rows.Row(key, Objects.requireNonNull(kernel.rows().get(key)));
        return type.cast(ValueReader.read(
                Value.read(kernel.open(row)), null, in -> Objects.requireNonNull(in.value(Shapes.of(type)))));
    }
}
