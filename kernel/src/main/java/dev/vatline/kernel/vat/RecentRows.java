package dev.vatline.kernel.vat;

import dev.vatline.kernel.turn.Value;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The small rows of objects that were used last. It holds nothing that the store does not. */
final class RecentRows {
    private static final int LARGEST_BYTES = 256;

    private record Name(long owner, String key) {
        Name(long owner, byte[] key) {
            this(owner, new String(key, StandardCharsets.ISO_8859_1));
        }
    }

    private final Map<Name, Value> rows = new LinkedHashMap<>(16, 0.75f, true);
    private final int capacity;

    RecentRows(int capacity) {
        this.capacity = capacity;
    }

    @Nullable
    Value get(long owner, byte[] key) {
        return rows.get(new Name(owner, key));
    }

    /** Notes a row's present value, or that it has none. */
    void put(long owner, byte[] key, @Nullable Value row) {
        Name name = new Name(owner, key);
        if (row == null || key.length + row.sizeBytes() > LARGEST_BYTES) {
            rows.remove(name);
        } else if (rows.put(name, row) == null && rows.size() > capacity) {
            rows.remove(rows.keySet().iterator().next());
        }
    }
}
