package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Rows;
import dev.vatline.kernel.examine.GraphFact;
import dev.vatline.kernel.host.GraphScan;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.drive.KernelDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgraded cluster searches for cycles unasked, so that must read all that a release has left, and free none of it. */
class SavedGraphTest {
    private static final int KERNELS = 3;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format-1-replicated",
                "format-2-replicated",
                "format-2-in-flight",
                "format-3-replicated",
                "format-3-in-flight"
            })
    void aSearchReadsTheSavedFoldersAndFindsNoGarbage(String name, @TempDir Path data) throws IOException {
        SavedFolders.copy(name, data);
        try (var cluster = SavedCluster.replicated(data, Instant.parse("2030-01-01T20:00:00Z"))) {
            Map<Integer, List<GraphFact>> facts = new HashMap<>();
            // Each kernel is read as it opens, while it still has the release's frames.
            cluster.runUntil(() -> {
                cluster.drivers().forEach(driver -> facts.computeIfAbsent(driver.id(), _ -> scan(driver)));
                return facts.size() == KERNELS;
            });
            assertThat(facts.values().stream().flatMap(List::stream)).hasAtLeastOneElementOfType(GraphFact.Alive.class);

            cluster.runUntil(cluster::isEven);
            cluster.settle();
            Cycles found = Cycles.find(cluster.probe(), new Cycles.Search(1, 1 << 24), 0);

            assertThat(found.rowsRead()).isPositive();
            assertThat(found.objectCount()).isZero();
        }
    }

    private static List<GraphFact> scan(KernelDriver driver) {
        GraphScan scan = new GraphScan(driver.id());
        List<GraphFact> facts = new ArrayList<>();
        for (Space space : Space.values()) {
            byte[] end = {(byte) (space.code() + 1)};
            List<Rows.Row> rows = driver.rows().scan(new byte[] {space.code()}, end, Integer.MAX_VALUE, false);
            facts.addAll(scan.read(rows));
        }
        assertThat(scan.isComplete())
                .as("kernel %d's frames were all read", driver.id())
                .isTrue();
        return facts;
    }
}
