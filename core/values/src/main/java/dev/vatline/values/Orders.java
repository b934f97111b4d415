package dev.vatline.values;

import java.util.BitSet;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Which sets and maps in some values had an order of their own, as a {@code LinkedHashMap} has and a {@code Map.of} has not. The
 * bytes do not say.
 */
public final class Orders {
    /** The offsets at which their items start. By identity, since a value without an order may have the same bytes by chance. */
    private final IdentityHashMap<byte[], BitSet> starts = new IdentityHashMap<>(2);

    public void add(byte[] value, BitSet offsets) {
        starts.put(value, offsets);
    }

    public void addAll(Orders others) {
        starts.putAll(others.starts);
    }

    public @Nullable BitSet in(byte[] value) {
        return starts.get(value);
    }
}
