package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Rows;
import dev.vatline.kernel.Settings;
import dev.vatline.log.StoppedReplica;
import dev.vatline.log.Storage;
import dev.vatline.log.store.OfflineRows;
import dev.vatline.log.store.RocksCheckpoints;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.migration.GroupMigrator;
import dev.vatline.node.migration.StoredGroup;
import dev.vatline.platform.disk.RealDisk;
import dev.vatline.simulator.network.Host;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Any step of a migration may be a leader's last. */
class InterruptedMigrationTest {
    private static final ClusterMetadata CHARTER = Founding.metadata(
            "saved",
            new Layout(1, Placement.REGION, 6),
            Tokens.digest("none"),
            List.of(new Founding.Founder("only", "east", Host.addressOf("only.invalid"))));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format-1",
                "format-1-replicated/east-0",
                "format-2-in-flight/east-0",
                "format-2-creations/east-2",
                "format-3-in-flight/east-0",
                "format-3-spread/east",
                "format-3-spread/west"
            })
    void aNewLeaderAtEveryStepLeavesTheSameRows(String name, @TempDir Path data) throws IOException {
        SavedFolders.copy(name, data);
        Storage storage = new Storage(new RealDisk(data), new RocksCheckpoints());
        for (int kernel : storage.groups().stream()
                .filter(group -> group != ClusterMetadata.KEEPERS)
                .toList()) {
            StoppedReplica replica = new StoppedReplica(storage, kernel);
            try (OfflineRows steady = replica.rows();
                    OfflineRows interrupted = replica.rows()) {
                for (GroupMigrator only = leaderOf(kernel, steady); !only.isDone(); ) {
                    only.step();
                }
                assertThat(contents(interrupted)).isNotEqualTo(contents(steady));
                while (!leaderOf(kernel, interrupted).isDone()) {
                    leaderOf(kernel, interrupted).step();
                }
                assertThat(contents(interrupted)).isEqualTo(contents(steady));
            }
        }
    }

    private static GroupMigrator leaderOf(int kernel, Rows rows) {
        return new GroupMigrator(new StoredGroup(kernel, rows, CHARTER, Settings.DEFAULT));
    }

    private static List<ByteBuffer> contents(Rows rows) {
        return rows.scan(new byte[] {0}, new byte[] {(byte) 0xFF}, Integer.MAX_VALUE, false).stream()
                .flatMap(row -> Stream.of(ByteBuffer.wrap(row.key()), ByteBuffer.wrap(row.value())))
                .toList();
    }
}
