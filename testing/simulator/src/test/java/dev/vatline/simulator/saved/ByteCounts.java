package dev.vatline.simulator.saved;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.SavedSizes;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** A migration that changes the size of a row must change the counters that include it. */
final class ByteCounts {
    private ByteCounts() {}

    /** What is wrong in a kernel whose frames have all been acknowledged. */
    static List<String> check(Rows rows) {
        List<String> wrong = new ArrayList<>();
        Space.LINKS.forEach(rows, (key, in) -> {
            long backlogBytes = LongStream.generate(in::number).limit(4).toArray()[3];
            if (backlogBytes != 0) {
                wrong.add("the link to " + key.major() + " counts " + backlogBytes + " bytes");
            }
        });
        Map<Long, Long> saved = savedBytes(rows);
        SavedSizes.forEach(rows, (vat, totals) -> {
            if (!totals.isEstimate() && all(rows, Space.BLOB_COUNTS).isEmpty() && totals.bytes() != saved.get(vat)) {
                wrong.add(Names.show(vat) + " has " + saved.get(vat) + " bytes, and counts " + totals);
            }
        });
        return wrong;
    }

    /** By vat, without blobs. */
    private static Map<Long, Long> savedBytes(Rows rows) {
        Map<Long, Long> vats = new HashMap<>();
        Map<Long, Long> saved = new HashMap<>();
        Space.EXPORTS.forEach(rows, (key, in) -> vats.put(key.major(), in.name()));
        Space.OBJECT_ROWS.forEach(
                rows,
                (key, in) -> saved.merge(
                        vats.getOrDefault(key.major(), key.major()),
                        (long) Value.read(in).sizeBytes(),
                        Long::sum));
        for (Space space : List.of(Space.ENTRIES, Space.STATES, Space.CONTINUATIONS)) {
            all(rows, space)
                    .forEach(row -> saved.merge(Key.of(row.key()).major(), (long) row.value().length, Long::sum));
        }
        return saved;
    }

    private static List<Rows.Row> all(Rows rows, Space space) {
        return rows.scan(new byte[] {space.code()}, new byte[] {(byte) (space.code() + 1)}, Integer.MAX_VALUE, false);
    }
}
