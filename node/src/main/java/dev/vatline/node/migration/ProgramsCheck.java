package dev.vatline.node.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.diagnosis.TableKeys;
import dev.vatline.runtime.host.Installation;
import dev.vatline.runtime.program.HostSettings;
import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.runtime.program.ProgramRefused;
import dev.vatline.runtime.program.Vouches;
import dev.vatline.values.Shapes;
import dev.vatline.values.ValueReader;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Lists the programs that an earlier release deployed, and that this release would refuse. It loads each one's jar. */
final class ProgramsCheck {
    private static final int OWNER_BYTES = 1 + Long.BYTES;

    /** The part of a program's registration that says which jar runs. Versions count from one, and zero is none. */
    private record Versions(List<String> digests, int current) {}

    private final Set<List<String>> seen = new HashSet<>();
    private final List<String> notes = new ArrayList<>();

    List<String> notes() {
        return notes;
    }

    void check(StoredGroup kernel) {
        if (kernel.id() != Charter.KEEPERS) {
            hostRows(kernel, "installed")
                    .forEach(row -> check(
                            kernel,
                            keyOf(row),
                            read(kernel, row, Installation.class).current()));
            // One that has no vat yet is installed nowhere.
            hostRows(kernel, "programs").forEach(row -> {
                Versions versions = read(kernel, row, Versions.class);
                if (versions.current() > 0) {
                    check(kernel, keyOf(row), versions.digests().get(versions.current() - 1));
                }
            });
        }
    }

    private void check(StoredGroup kernel, String program, String digest) {
        if (!Jar.isTrusted(digest) && seen.add(List.of(program, digest))) {
            hostRows(kernel, "jars")
                    .filter(row -> keyOf(row).equals(digest))
                    .findFirst()
                    .ifPresent(row -> judge(program, read(kernel, row, byte[].class)));
        }
    }

    private void judge(String program, byte[] jar) {
        HostSettings.standardize();
        try {
            var _ = LoadedProgram.load(jar).requireDeployable(() -> jar, Vouches.NONE);
        } catch (ProgramRefused why) {
            notes.add("The program %s will not run, so its vats will wait for an upgrade:%n%s"
                    .formatted(program, why.getMessage()));
        }
    }

    private static Stream<Rows.Row> hostRows(StoredGroup kernel, String table) {
        byte[] name = table.getBytes(UTF_8);
        byte[] prefix = ByteBuffer.allocate(OWNER_BYTES + name.length)
                .put(Space.OBJECT_ROWS.code())
                .putLong(Names.host(kernel.id()))
                .put(name)
                .array();
        return kernel.all(prefix).filter(row -> TableKeys.table(inObject(row)).equals(table));
    }

    private static byte[] inObject(Rows.Row row) {
        return Arrays.copyOfRange(row.key(), OWNER_BYTES, row.key().length);
    }

    private static String keyOf(Rows.Row row) {
        return (String) TableKeys.parts(TableKeys.key(inObject(row)), List.of("String"))
                .orElseThrow()
                .getFirst();
    }

    private static <T> T read(StoredGroup kernel, Rows.Row row, Class<T> type) {
        return type.cast(ValueReader.read(
                Value.read(kernel.open(row)), null, in -> Objects.requireNonNull(in.value(Shapes.of(type)))));
    }
}
