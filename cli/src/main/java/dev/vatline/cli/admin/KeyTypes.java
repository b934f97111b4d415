package dev.vatline.cli.admin;

import dev.vatline.kernel.host.CutReader;
import dev.vatline.node.diagnosis.TableKeys;
import dev.vatline.runtime.program.Schema;
import dev.vatline.values.Shapes;
import dev.vatline.values.ValueReader;
import dev.vatline.wire.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** Learns the types of deployed programs' keys from a backup, since a key's bytes do not always tell a number from text. */
final class KeyTypes implements CutReader.Listener {
    private final Map<String, Schema> schemas = new HashMap<>();
    private final Map<List<String>, List<String>> types = new HashMap<>();

    /** A key's strings and numbers, or nothing if it has other parts. */
    Optional<List<Object>> parts(String program, String className, String table, byte[] key) {
        Schema schema = schemas.get(program);
        List<String> known = schema == null
                ? List.of()
                : types.computeIfAbsent(List.of(program, className, table), _ -> schema.keyTypes(className, table));
        return known.isEmpty() ? TableKeys.parts(key) : TableKeys.parts(key, known);
    }

    @Override
    public void hostRow(byte[] key, Supplier<Value> value) {
        if (TableKeys.table(key).equals("schemas")) {
            Object program = TableKeys.parts(TableKeys.key(key), List.of("String"))
                    .orElseThrow()
                    .getFirst();
            Object schema = ValueReader.read(
                    value.get(), null, in -> Objects.requireNonNull(in.value(Shapes.of(Schema.class))));
            schemas.put((String) program, (Schema) schema);
        }
    }
}
