package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.simulator.programs.ShopJars;
import dev.vatline.simulator.programs.Till;
import dev.vatline.values.directory.FrontDesk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The second release left vats half made: waiting for their program, their constructor or their neighbour. */
class SavedCreationsTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");
    private static final Blueprint SHOP = Blueprint.of("Shop").fromProgram("shop");
    private static final int NAMES = 6;

    @Test
    void finishesTheWorkInTheSavedFolders(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-2-creations", data);
        finishWork(data);
    }

    @Test
    void finishesTheSameWorkWhenThisBuildLeftIt(@TempDir Path data) {
        leaveWork(data);
        finishWork(data);
    }

    static void leaveWork(Path data) {
        try (var cluster = SavedCluster.replicated(data, WRITTEN);
                Client client = cluster.client(options -> options)) {
            client.await(client.frontDesk().deploy("shop", ShopJars.FIRST, FrontDesk.Intent.DEPLOY, Optional.empty()));
            client.await(client.create("first", Till.class, SHOP.onKernel(0)));
        }
        try (var cluster = SavedCluster.replicatedWithoutClassPath(data, WRITTEN.plus(Duration.ofHours(1)))
                .adopt()) {
            cluster.stopLoadingPrograms();
            cluster.runUntil(cluster::isEven);
            cluster.settle();
            Client client = cluster.client(options -> options.named("maker").onKernel(2));
            cluster.partition(0, 1);
            for (int number = 0; number < NAMES; number++) {
                client.create("shop-" + number, Till.class, SHOP.onKernel(number % 3));
                client.create("annex-" + number, Till.class, SHOP.beside("shop-" + number));
            }
            cluster.settle();
        }
    }

    /** The second release gave a neighbour only a minute. */
    private static void finishWork(Path data) {
        try (var cluster = SavedCluster.replicated(
                        data, WRITTEN.plus(Duration.ofHours(1).plusSeconds(25)));
                Client client = cluster.client(options -> options)) {
            cluster.settle();
            assertThat(cluster.drivers().flatMap(driver -> driver.kernel().failures().stream()))
                    .isEmpty();
            for (int number = 0; number < NAMES; number++) {
                assertThat(client.await(
                                client.lookup("shop-" + number, Till.class).add(3)))
                        .isEqualTo(3);
                assertThat(client.await(
                                client.lookup("annex-" + number, Till.class).add(4)))
                        .isEqualTo(4);
            }
            assertThat(cluster.total(Census::parkedTurns)).isZero();
        }
    }
}
