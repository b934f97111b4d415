package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.host.CutReader;
import dev.vatline.kernel.link.FrameScan;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.Move;
import dev.vatline.wire.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The third and fifth releases each left parcels on their way through three regions: in batches that ran ahead, behind a parked turn, and in vats
 * that were moving. Each also took a backup meanwhile. The third ran its vats from the class path.
 */
class SavedSpreadTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");
    private static final Instant DUE = WRITTEN.plus(Duration.ofHours(1));
    private static final Instant READ = DUE.plus(Duration.ofHours(1));
    private static final List<Integer> KERNELS = List.of(0, 1, 0, 2, 3, 4, 5, 1);
    private static final int PARCELS = 100;

    @Test
    void finishesTheWorkInTheSavedFolders(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-3-spread", data);
        finish(SavedCluster.spreadWithoutClassPath(data, READ, null).adopt(), 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {Versions.V5, Versions.V6})
    void finishesTheWorkInTheFifthReleasesFolders(int version, @TempDir Path data) throws IOException {
        SavedFolders.copy("format-5-spread", data);
        var cluster = SavedCluster.spreadWithoutClassPath(data, READ, null);
        cluster.raiseTo(version);
        finish(cluster, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {Versions.V5, Versions.V6})
    void finishesTheWorkInTheFifthReleasesBackup(int version, @TempDir Path data) {
        Restore backup = Restore.open(SavedFolders.HOME.resolve("format-5-spread-backup"));
        var cluster = SavedCluster.spreadWithoutClassPath(data, READ, backup);
        cluster.raiseTo(version);
        finish(cluster, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void finishesItThoughALeaderIsCutOffAndAllNodesStopWhileItIsMigrated(int kernel, @TempDir Path data)
            throws IOException {
        SavedFolders.copy("format-3-spread", data);
        try (var cluster = SavedCluster.spread(data, READ.minusSeconds(60), null)) {
            cluster.runUntil(() -> cluster.migrating(kernel, 8).isPresent());
        }
        SavedCluster cluster = SavedCluster.spread(data, READ, null);
        cluster.runUntil(() -> cluster.migrating(kernel, 12).isPresent());
        Cut cut = cluster.cutOff(cluster.migrating(kernel, 12).orElseThrow());
        cluster.settle();
        cut.mend();
        finish(cluster, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void aCallerThatComesAsTheNodesStartIsAnsweredAfterTheMigration(int kernel, @TempDir Path data) throws IOException {
        SavedFolders.copy("format-3-spread", data);
        SavedCluster cluster = SavedCluster.spread(data, READ, null);
        try (Client early = cluster.client(options -> options.onKernel(kernel))) {
            var answers = IntStream.range(0, KERNELS.size())
                    .mapToObj(number ->
                            early.lookup("depot-" + number, Courier.class).labels())
                    .toList();
            cluster.runUntil(() -> cluster.migrating(kernel, 1).isPresent());

            for (var labels : answers) {
                assertThat(early.await(labels)).containsExactly(List.of("fragile"), List.of("fragile"));
            }
        }
        finish(cluster, 2);
    }

    @Test
    void exportsTheSavedBackup() {
        assertExported(SavedFolders.HOME.resolve("format-3-backup"));
    }

    @Test
    void exportsOldRowsThatThisReleaseCopiedFromAStoppedKernel(@TempDir Path copy) throws IOException {
        SavedFolders.copy("format-3-backup", copy);
        byte[] manifest = Files.readAllBytes(copy.resolve("manifest"));
        manifest["vatline backup\n".length() + 1] = Versions.V4;
        int digested = manifest.length - 32;
        ByteBuffer.wrap(manifest).put(digested, Tokens.sha256(Arrays.copyOf(manifest, digested)));
        Files.write(copy.resolve("manifest-stopped"), manifest);

        assertExported(copy);
    }

    private static void assertExported(Path folder) {
        List<String> vats = new ArrayList<>();
        List<String> steps = new ArrayList<>();
        Restore.openToList(folder).list(new CutReader.Listener() {
            @Override
            public void vat(long vat, String name, String program, int kernel) {
                vats.add(name);
            }

            @Override
            public void object(long vat, long object, Value state) {}

            @Override
            public void row(long vat, long object, byte[] key, Value value) {}

            @Override
            public void step(long vat, long object, Value message, OptionalLong deadlineMillis) {
                steps.add(Values.methodOf(message));
            }

            @Override
            public void call(CutReader.Stage stage, Call call) {}
        });
        assertThat(vats).hasSameSizeAs(KERNELS).allMatch(name -> name.startsWith("depot-"));
        assertThat(steps).containsOnlyOnce("open").filteredOn("note"::equals).hasSameSizeAs(KERNELS);
    }

    @Test
    void finishesTheWorkInTheSavedBackup(@TempDir Path data) {
        Restore backup = Restore.open(SavedFolders.HOME.resolve("format-3-backup"));
        finish(SavedCluster.spreadWithoutClassPath(data, READ, backup).adopt(), 1);
    }

    @Test
    void finishesTheSameWorkWhenThisBuildLeftIt(@TempDir Path data) throws IOException {
        leaveWork(data.resolve("nodes"), data.resolve("backup"), Duration.ZERO);
        finish(SavedCluster.spreadWithoutClassPath(data.resolve("nodes"), READ, null), 2);
        finish(
                SavedCluster.spreadWithoutClassPath(
                        data.resolve("restored"), READ, Restore.open(data.resolve("backup"))),
                1);
    }

    /** @param moving how long the vats move, at least, before the nodes stop */
    static void leaveWork(Path data, Path backup, Duration moving) throws IOException {
        try (var cluster = SavedCluster.spreadWithoutClassPath(data, WRITTEN, null)) {
            cluster.settle();
            cluster.raiseTo(Versions.V5);
            Client client = cluster.client(options -> options.named("parcels").onKernel(0));
            client.await(client.frontDesk().deploy("depots", depotJar(), FrontDesk.Intent.DEPLOY, Optional.empty()));
            List<Courier> line = new ArrayList<>();
            for (int kernel : KERNELS) {
                Courier next = client.await(client.create(
                        "depot-" + line.size(),
                        Courier.class,
                        Blueprint.of(Depot.class).fromProgram("depots").onKernel(kernel)));
                next.remindAt(DUE);
                if (!line.isEmpty()) {
                    client.await(line.getLast().handTo(next));
                }
                line.add(next);
            }
            line.getLast().openAt(DUE);
            line.getFirst().dispatch(PARCELS);
            cluster.run(Duration.ofMillis(200));
            cluster.backUp(backup, WRITTEN);
            cluster.settle();
            line.get(5).openAt(DUE);
            line.getFirst().dispatch(PARCELS);
            for (int number = 0; number < line.size(); number++) {
                client.frontDesk()
                        .move(Move.to("depot-" + number, (KERNELS.get(number) + 3) % 6, Move.Authority.FORCED));
                cluster.run(Duration.ofMillis(30));
            }
            cluster.run(moving);
            if (moving.isZero()) {
                cluster.runUntil(() -> cluster.drivers().anyMatch(SavedSpreadTest::hasUndecidedBatches)
                        && cluster.drivers().anyMatch(driver -> isSending(driver, MoveFrame.Copied.class))
                        && cluster.drivers().anyMatch(driver -> isSending(driver, MoveFrame.Cut.class)));
            }
            assertThat(cluster.total(Census::parkedTurns)).isPositive();
        }
    }

    private static byte[] depotJar() throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var jar = new ZipOutputStream(bytes)) {
            for (Class<?> type : List.of(Courier.class, Depot.class, DepotSteps.class)) {
                String name = type.getName().replace('.', '/') + ".class";
                jar.putNextEntry(new ZipEntry(name));
                try (InputStream in = type.getResourceAsStream("/" + name)) {
                    in.transferTo(jar);
                }
            }
        }
        return bytes.toByteArray();
    }

    private static void finish(SavedCluster cluster, int dispatches) {
        List<Integer> parcels = IntStream.range(0, dispatches * PARCELS)
                .mapToObj(number -> number % PARCELS)
                .toList();
        try (cluster;
                Client client =
                        cluster.client(options -> options.named("parcels").onKernel(0))) {
            cluster.skip(Duration.ZERO);
            cluster.retryParkedTurns();
            for (int number = 0; number < KERNELS.size(); number++) {
                Courier courier = client.lookup("depot-" + number, Courier.class);
                boolean wasParked = number == KERNELS.size() - 1 || (number == 5 && dispatches == 2);
                assertThat(client.await(courier.carried())).isEqualTo(parcels);
                assertThat(client.await(courier.notes()))
                        .containsExactlyInAnyOrderElementsOf(
                                wasParked ? List.of("opened", "reminded") : List.of("reminded"));
                assertThat(client.await(courier.labels())).containsExactly(List.of("fragile"), List.of("fragile"));
            }
            assertThat(client.await(client.lookup("depot-0", Courier.class).receipts()))
                    .containsExactlyInAnyOrderElementsOf(parcels);
            cluster.settle();
            assertThat(cluster.spacesInUse())
                    .doesNotContain(Space.LEAVING_VATS, Space.ARRIVING_VATS, Space.OUTBOXES, Space.PLACES);
            // A move that has been waiting for hours may be given up.
            assertThat(cluster.drivers().flatMap(driver -> driver.kernel().failures().stream()))
                    .allMatch(listed -> listed.failure().type().equals("MoveFailed"));
            assertThat(cluster.total(Census::anomalies)).isZero();
            assertThat(cluster.miscounts()).isEmpty();
        }
    }

    private static boolean hasUndecidedBatches(KernelDriver driver) {
        return !driver.rows()
                .keys(new byte[] {(byte) 0xFE, 1}, new byte[] {(byte) 0xFE, 2}, 1)
                .isEmpty();
    }

    private static boolean isSending(KernelDriver driver, Class<? extends MoveFrame> kind) {
        byte code = Space.OUTBOXES.code();
        return driver.rows().scan(new byte[] {code}, new byte[] {(byte) (code + 1)}, Integer.MAX_VALUE, false).stream()
                .flatMap(row -> new FrameScan(driver.id()).bundle(Key.of(row.key()), row.value()).stream())
                .anyMatch(envelope -> kind.isInstance(envelope.frame()));
    }
}
