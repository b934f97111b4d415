package dev.vatline.node.diagnosis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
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

    /**
     * Those of each host that is alive. A kernel that is silent seems to have none, and the probe notes that.
     *
     * @param readByAll small tables that will be read in every host. They are fetched now, from all hosts side by side.
     */
    static List<HostRows> ofCluster(Probe probe, List<String> readByAll) {
        return RunningHost.all(probe, readByAll);
    }
}
