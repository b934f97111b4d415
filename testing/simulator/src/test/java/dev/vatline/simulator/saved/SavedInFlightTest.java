package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.store.Space;
import dev.vatline.values.directory.Move;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A release left a large message half sent, a call on a detour and a vat leaving, on a link that was cut. */
class SavedInFlightTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");
    private static final String DEED = "deed ".repeat(300_000);

    @ParameterizedTest
    @ValueSource(strings = {"format-2-in-flight", "format-3-in-flight"})
    void finishesTheWorkInTheSavedFolders(String name, @TempDir Path data) throws IOException {
        SavedFolders.copy(name, data);
        finishWork(data);
    }

    @Test
    void finishesTheSameWorkWhenThisBuildLeftIt(@TempDir Path data) {
        leaveWork(data, Space.BLOB_DRAFTS);
        finishWork(data);
    }

    /** @param arriving the space that has rows while a large message arrives */
    static void leaveWork(Path data, Space arriving) {
        try (var cluster = SavedCluster.replicated(data, WRITTEN)) {
            cluster.runUntil(cluster::isEven);
            cluster.settle();
            Client client = cluster.client(options -> options.named("payments").onKernel(0));
            Vault ann = client.await(
                    client.create("ann", Vault.class, Blueprint.of(Safe.class).onKernel(0)));
            Vault bob = client.await(
                    client.create("bob", Vault.class, Blueprint.of(Safe.class).onKernel(1)));
            Clerk carol = client.await(
                    client.create("carol", Clerk.class, Blueprint.of(Desk.class).onKernel(1)));
            Clerk dave = client.await(
                    client.create("dave", Clerk.class, Blueprint.of(Desk.class).onKernel(2)));
            Clerk fay = client.await(
                    client.create("fay", Clerk.class, Blueprint.of(Desk.class).onKernel(1)));
            client.await(fay.note("before the move"));
            client.await(client.frontDesk().move(Move.to("carol", 2, Move.Authority.FORCED)));
            bob.unlock();
            bob.store(DEED);
            cluster.settle();

            bob.introduce(dave, ann, "after the deed");
            cluster.runUntil(() -> cluster.spacesInUse().contains(arriving));
            cluster.partition(1, 2);
            carol.note("by a detour");
            client.frontDesk().move(Move.to("fay", 2, Move.Authority.FORCED));
            cluster.settle();
            assertThat(cluster.spacesInUse()).contains(Space.OUTBOXES, Space.LEAVING_VATS);
        }
    }

    private static void finishWork(Path data) {
        try (var cluster = SavedCluster.replicatedWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)))
                        .adopt();
                Client client =
                        cluster.client(options -> options.named("payments").onKernel(0))) {
            cluster.settle();
            assertThat(lines(client, "dave")).containsExactly(DEED, "after the deed");
            assertThat(lines(client, "carol")).containsExactly("by a detour");
            assertThat(lines(client, "fay")).containsExactly("before the move");
            cluster.settle();
            assertThat(cluster.spacesInUse()).doesNotContain(Space.LEAVING_VATS);
            assertThat(cluster.total(Census::failures)).isZero();
            assertThat(cluster.total(Census::anomalies)).isZero();
            assertThat(cluster.miscounts()).isEmpty();
        }
    }

    private static List<String> lines(Client client, String clerk) {
        return client.await(client.lookup(clerk, Clerk.class).lines());
    }
}
