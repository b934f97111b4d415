package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.vatline.api.Blueprint;
import dev.vatline.api.Cursor;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeRowsTest {
    private static final int MEBIBYTE = 1 << 20;

    record Listing(List<Integer> keys, long mostBytesForAPage) {}

    interface Archive extends Remote {
        Promise<Void> file(int key, int sizeBytes);

        Promise<Listing> list(boolean descending);
    }

    static final class Cabinet extends Durable<Void> implements Archive {
        private final Table<Integer, byte[]> files = table();

        @Override
        public Promise<Void> file(int key, int sizeBytes) {
            files.put(key, new byte[sizeBytes]);
            return Promise.done();
        }

        @Override
        public Promise<Listing> list(boolean descending) {
            ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            List<Integer> keys = new ArrayList<>();
            Cursor rest = descending ? files.all().reversed() : files.all();
            long mostBytes = 0;
            for (boolean hasMore = true; hasMore; ) {
                long beforeBytes = threads.getCurrentThreadAllocatedBytes();
                Table.Page<Integer, byte[]> page = files.read(rest, 1000);
                mostBytes = Math.max(mostBytes, threads.getCurrentThreadAllocatedBytes() - beforeBytes);
                page.rows().forEach(row -> keys.add(row.key()));
                rest = page.rest();
                hasMore = page.hasMore();
            }
            return Promise.of(new Listing(keys, mostBytes));
        }
    }

    @Test
    void largeRowsAfterSmallOnesAreAllReadAndNeverAllAtOnce() {
        Client client = World.plan().start().client("east");
        Archive archive = client.create("archive", Archive.class, Blueprint.of(Cabinet.class));
        List<Integer> keys = IntStream.range(0, 76).boxed().toList();
        keys.forEach(key -> client.await(archive.file(key, key < 16 ? 1 : MEBIBYTE)));

        Listing ascending = client.await(archive.list(false));
        assertThat(ascending.keys()).isEqualTo(keys);
        assertThat(ascending.mostBytesForAPage()).isLessThan(48L * MEBIBYTE);
        assertThat(client.await(archive.list(true)).keys()).isEqualTo(keys.reversed());
    }
}
