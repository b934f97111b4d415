package dev.vatline.values;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Which sets and maps in some values had an order of their own, as a {@code LinkedHashMap} has and a {@code Map.of} has not. The
 * bytes do not say.
 */
public final class Orders {
    /** By a value's bytes: the offsets at which their items start. */
    private final Map<ByteBuffer, BitSet> starts = new HashMap<>();

    public void add(byte[] value, BitSet offsets) {
        starts.computeIfAbsent(ByteBuffer.wrap(value), _ -> new BitSet()).or(offsets);
    }

    public void addAll(Orders others) {
        others.starts.forEach((value, offsets) ->
                starts.computeIfAbsent(value, _ -> new BitSet()).or(offsets));
    }

    BitSet in(byte[] value) {
        return starts.getOrDefault(ByteBuffer.wrap(value), new BitSet());
    }
}
