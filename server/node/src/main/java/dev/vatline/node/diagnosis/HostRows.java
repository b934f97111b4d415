package dev.vatline.node.diagnosis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The rows of one host's tables, in a folder or in a running kernel. A key starts with its table's name. */
public interface HostRows {
    List<byte[]> keys(String table);

    Optional<Value> row(byte[] key);

    /** The keys among a kernel's objects' rows from which, and up to which, a host's table is. */
    static Range rangeOf(int host, String table) {
        byte[] from = stored(host, (table + "\1").getBytes(UTF_8));
        byte[] to = from.clone();
        to[to.length - 1]++;
        return new Range(Space.OBJECT_ROWS, from, to);
    }

    /** A key among a kernel's objects' rows. */
    static byte[] stored(int host, byte[] key) {
        return ByteBuffer.allocate(Long.BYTES + key.length)
                .putLong(Names.host(host))
                .put(key)
                .array();
    }

    /** Those of each host that is alive. A kernel that is silent seems to have none, and the probe notes that. */
    static List<HostRows> ofCluster(Probe probe) {
        record Running(Probe probe, int host) implements HostRows {
            @Override
            public List<byte[]> keys(String table) {
                Query all = Query.of(rangeOf(host, table)).withValues(0).atMost(Integer.MAX_VALUE);
                return probe.read(host, all, Fact.Saved.class).stream()
                        .map(Fact.Saved::key)
                        .toList();
            }

            @Override
            public Optional<Value> row(byte[] key) {
                byte[] from = stored(host, key);
                Query one = Query.of(new Range(Space.OBJECT_ROWS, from, Arrays.copyOf(from, from.length + 1)));
                return Optional.ofNullable(probe.first(host, one.withValues(Integer.MAX_VALUE), Fact.Saved.class))
                        .map(row -> new Value(row.value().bytes(), row.value().references()));
            }
        }
        return probe.hosts().stream()
                .<HostRows>map(host -> new Running(probe, host))
                .toList();
    }
}
