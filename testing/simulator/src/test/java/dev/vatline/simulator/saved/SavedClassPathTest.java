package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The class-path vats of format 3. The class that saved them had one more field, {@code motto}. */
class SavedClassPathTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");
    private static final int BRANCHES = 6;

    @Test
    void aReleasesVatsWaitUntilTheyAreAdoptedAndThenFinishTheirWork(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-3-class-path", data);
        finishWork(data);
    }

    @Test
    void adoptedVatsFinishTheWorkThatThisBuildLeft(@TempDir Path data) {
        leaveWork(data);
        finishWork(data);
    }

    /** Leaves a timer, a waiting step, a call between kernels and orders for new vats. */
    private static void leaveWork(Path data) {
        try (var cluster = SavedCluster.replicated(data, WRITTEN)) {
            cluster.runUntil(cluster::isEven);
            cluster.settle();
            Client client = cluster.client(options -> options.named("owner").onKernel(0));
            Blueprint office = Blueprint.of(Agency.Office.class);
            Agency ann = client.await(client.create("ann", Agency.class, office.onKernel(0)));
            Agency bob = client.await(client.create("bob", Agency.class, office.onKernel(1)));
            client.await(ann.add(1));
            ann.addLater(10, Duration.ofMinutes(30));
            ann.addWhenOpen(100);
            cluster.settle();
            cluster.partition(0, 1);
            ann.addAt(bob, 1000);
            for (int branch = 0; branch < BRANCHES; branch++) {
                ann.found("branch-" + branch, branch % 2, branch);
            }
            cluster.settle();
        }
    }

    private static void finishWork(Path data) {
        try (var cluster = SavedCluster.replicatedWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)))) {
            Client client = cluster.client(options -> options.named("owner"));
            Agency ann = client.lookup("ann", Agency.class);
            ann.open();
            Promise<Long> early = ann.add(0);
            cluster.settle();
            assertThat(early.isSettled()).isFalse();
            assertThat(cluster.total(Census::parkedTurns))
                    .as("ann, bob and some constructors")
                    .isGreaterThan(2);

            cluster.adopt();
            cluster.settle();
            assertThat(early.succeeded()).isTrue();
            assertThat(client.await(ann.add(0))).isEqualTo(111);
            assertThat(client.await(client.lookup("bob", Agency.class).add(0))).isEqualTo(1000);
            for (int branch = 0; branch < BRANCHES; branch++) {
                assertThat(client.await(
                                client.lookup("branch-" + branch, Agency.class).add(0)))
                        .isEqualTo(branch);
            }
            assertThat(client.await(client.list("", "", 100)))
                    .hasSize(2 + BRANCHES)
                    .extracting(Directory.Entry::program)
                    .containsOnly("adopter");
            client.await(client.list("b", "", 100))
                    .forEach(vat -> client.lookup(vat.name(), Agency.class).open());
            client.close();
            cluster.settle();
            assertThat(cluster.total(Census::parkedTurns)).isZero();
            assertThat(cluster.total(Census::promiseEntries)).isZero();
            assertThat(cluster.total(Census::failures)).isZero();
            assertThat(cluster.total(Census::anomalies)).isZero();
        }
    }
}
