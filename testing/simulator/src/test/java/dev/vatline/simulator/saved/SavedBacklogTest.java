package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.values.directory.Move;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The second release wrote the saved folder by {@link #moveWithABacklog}. It left the count of a moved vat's backlog behind. */
class SavedBacklogTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");
    private static final int PARCEL_BYTES = 20_000;

    interface Sluice extends Remote {
        void fill();

        Promise<Integer> open();

        Promise<Integer> weigh(byte[] parcel);
    }

    static final class Lock extends Durable<Void> implements Sluice {
        private Resolver<Sluice> gate;
        private Promise<Integer> weight;

        @Override
        public void fill() {
            Deferred<Sluice> later = newPromise();
            gate = later.resolver();
            weight = later.promise().as(Sluice.class).weigh(new byte[PARCEL_BYTES]);
        }

        @Override
        public Promise<Integer> open() {
            gate.resolve(this);
            return weight;
        }

        @Override
        public Promise<Integer> weigh(byte[] parcel) {
            return Promise.of(parcel.length);
        }
    }

    @Test
    void anOldBacklogIsNoLongerCountedOnceItIsDelivered(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-2-backlog", data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)))
                        .adopt();
                Client client = cluster.client(options -> options)) {
            assertThat(cluster.spacesInUse()).contains(Space.CONNECTIONS);

            assertThat(client.await(client.lookup("lock", Sluice.class).open())).isEqualTo(PARCEL_BYTES);
            cluster.settle();

            assertThat(cluster.spacesInUse()).doesNotContain(Space.CONNECTIONS);
        }
    }

    /** The third release opened that folder an hour later, called {@code open}, and wrote this one. */
    @Test
    @ExpectedToFail(
            value = "the third release sent the credit past the count, and nothing counts again",
            withExceptions = AssertionError.class)
    void aBacklogThatTheThirdReleaseDeliveredIsNoLongerCounted(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-3-miscounted", data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(2)))
                .adopt()) {
            cluster.skip(Duration.ofDays(1));

            assertThat(cluster.drivers().flatMap(driver -> driver.kernel().backlogs(10).stream()))
                    .isEmpty();
        }
    }

    static void moveWithABacklog(Path data) {
        try (var cluster = SavedCluster.lone(data, WRITTEN);
                Client client = cluster.client(options -> options)) {
            client.await(client.create(
                            "lock", Sluice.class, Blueprint.of(Lock.class).onKernel(0)))
                    .fill();
            cluster.settle();
            client.await(client.frontDesk().move(Move.to("lock", 1, Move.Authority.FORCED)));
            cluster.settle();
        }
    }
}
