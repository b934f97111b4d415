package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Event;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.migration.CannotMigrateException;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Format 3 retired a kernel by merging it into an heir. In its saved data, kernel 3 went into kernel 0, and that into kernel 1. */
class SavedMergesTest {
    interface Source extends Remote {
        Promise<Void> say(int times);
    }

    static final class Speaker extends Durable<Void> implements Source {
        @Override
        public Promise<Void> say(int times) {
            IntStream.range(0, times).forEach(_ -> emit("news", "x"));
            return Promise.done();
        }
    }

    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");
    private static final Instant OPENED = WRITTEN.plus(Duration.ofHours(1));
    private static final int KERNELS = 4;

    @Test
    void theHeirFinishesTheWorkOfKernelsThatWereMerged(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-3-merged", data);
        finishWork(data, 1);
    }

    /** Its fence would otherwise name frames on the link to the heir, and be read as if they had gone to the merged kernel. */
    @Test
    void aHandleHasTheHeirAsItsHomeOnceItIsUsed(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-3-merged", data);
        try (var cluster = SavedCluster.lone(KERNELS, data, OPENED);
                Client client = cluster.client(options -> options.onKernel(1))) {
            cluster.settle();
            assertThat(homesOfPromisesHeldIn(2, cluster)).contains(3).doesNotContain(1);
            client.lookup("bob", Clerk.class).dictate(client.lookup("ann", Clerk.class), "second");
            cluster.settle();
            assertThat(homesOfPromisesHeldIn(2, cluster)).contains(1);
        }
    }

    @Test
    void aKernelWhoseVatsWereStillLeavingIsClosedInstead(@TempDir Path data) throws IOException {
        SavedFolders.copy("format-3-emptying", data);
        finishWork(data, 3);
    }

    @Test
    void closedKernelsFinishTheSameWork(@TempDir Path data) {
        try (var cluster = SavedCluster.lone(KERNELS, data, WRITTEN)) {
            leaveWork(cluster);
            retire(cluster, 3);
            retire(cluster, 0);
        }
        finishWork(data, 3);
    }

    /** The vats take their old entries to a kernel that knows of the merges only from the map. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupOfMergedKernelsIsRestoredAndCanGrow(boolean retiresTheHeir) {
        World world = restore();
        for (String node : List.of("east-2", "east-3")) {
            world.startNode(node, "east");
            amend(world, new MetadataChange.Add(node, "east", Host.addressOf(node)));
        }
        world.runUntil(() -> world.kernelIds().contains(4));
        world.run(Duration.ofSeconds(10));
        try (Client client = world.client("east")) {
            for (String vat : List.of("ann", "bob", "dan", "hal")) {
                client.await(client.frontDesk().move(Move.to(vat, 4, Move.Authority.FORCED)));
            }
        }
        if (retiresTheHeir) {
            amend(world, new MetadataChange.Retire(List.of(1), ""));
            world.runUntil(() -> world.map().isRetired(1));
        }

        finishWork(
                change -> world.clientProcess("teller", "east", change).client(),
                () -> world.run(Duration.ofSeconds(5)),
                new Probe(world.operator("east"), world::await, (_, _) -> {}),
                1);

        world.settle();
        assertThat(world.kernelIds())
                .allMatch(kernel -> world.kernel(kernel).census().anomalies() == 0);
    }

    /** The heir has the merged kernels' hosts too, and only its own may read its log of a topic. */
    @Test
    void theHeirGivesASubscriberEachEntryOnce() {
        World world = restore();
        amend(world, new MetadataChange.Raise(Versions.OF_RELEASE.newest()));
        world.run(Duration.ofSeconds(10));
        Client client = world.client("east");
        Source source = client.create(
                "source", Source.class, Blueprint.of(Speaker.class).onKernel(1));
        IntStream.range(0, 5).forEach(_ -> client.await(source.say(1000)));
        List<Event<String>> events = new ArrayList<>();
        world.createService("reader", ServicePolicy.DEFAULT);
        var _ = client.subscribe("reader", String.class, events::addAll);

        world.subscribe("news", "reader");
        world.run(Duration.ofSeconds(30));
        client.await(source.say(1));
        world.run(Duration.ofSeconds(30));

        assertThat(events.size()).isEqualTo(5001);
        assertThat(events).map(Event::number).isSorted().doesNotHaveDuplicates();
    }

    /** Without its copy of the map, the node has only its kernels' rows to go by. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMergeThatIsUnderWayIsRefusedAndNoFileChanges(boolean hasTheMap, @TempDir Path data) throws IOException {
        SavedFolders.copy("format-3-merging", data);
        if (!hasTheMap) {
            Files.delete(data.resolve(ClusterMetadata.FILE));
        }
        Map<Path, ByteBuffer> before = SavedFolders.contents(data);

        assertThatThrownBy(() -> SavedCluster.lone(KERNELS, data, OPENED))
                .isInstanceOf(CannotMigrateException.class)
                .hasMessageContainingAll("kernel 3 is being merged into kernel 0", "third release");
        assertThat(SavedFolders.contents(data)).isEqualTo(before);
    }

    /** Leaves entries, a forwarding place and a waiting call whose homes are kernel 3, and a session there. */
    private static void leaveWork(SavedCluster cluster) {
        Client payments = cluster.client(options -> options.named("payments").onKernel(3));
        Client outside = cluster.client(options -> options.onKernel(2));
        Clerk ann = payments.await(payments.once("hired", () -> desk(payments, "ann", 3)));
        payments.await(payments.once("paid", () -> ann.note("paid")));
        Vault safe = payments.await(
                payments.create("safe", Vault.class, Blueprint.of(Safe.class).onKernel(3)));
        Printer jammed = payments.publish("printer", Printer.class, _ -> payments.promise(new CompletableFuture<>()));
        payments.once("printed", () -> safe.printOn(jammed, "receipt"));
        safe.store("will");

        desk(outside, "bob", 2).dictate(outside.lookup("ann", Clerk.class), "first");
        Clerk successor = desk(outside, "dan", 3).successor();
        successor.dictate(outside.await(desk(outside, "erin", 3)), "held");
        Clerk gil = desk(outside, "gil", 2);
        desk(outside, "hal", 0).dictate(gil, "forwarded");
        cluster.settle();
        gil.appoint(successor);
        for (int number = 0; number < 12; number++) {
            outside.await(desk(outside, "temp" + number, number % KERNELS));
            outside.await(outside.end("temp" + number));
        }
        outside.close();
        cluster.settle();
    }

    private static Clerk desk(Client client, String name, int kernel) {
        return client.create(name, Clerk.class, Blueprint.of(Desk.class).onKernel(kernel));
    }

    private static void retire(SavedCluster cluster, int kernel) {
        assertThat(cluster.ask(new AdminRequest.Amend(new MetadataChange.Retire(List.of(kernel), ""))))
                .isEqualTo(new AdminReply.Done());
        cluster.settle();
        cluster.settle();
    }

    private static void finishWork(Path data, int sessionsKernel) {
        try (var cluster =
                SavedCluster.loneWithoutClassPath(KERNELS, data, OPENED).adopt()) {
            cluster.settle();
            finishWork(cluster::client, cluster::settle, cluster.probe(), sessionsKernel);
            cluster.skip(Duration.ofDays(31));
            assertThat(((AdminReply.Reports) cluster.ask(new AdminRequest.Status()))
                            .map()
                            .isRetired(3))
                    .isTrue();
            assertThat(cluster.total(Census::vats)).isEqualTo(9);
            assertThat(cluster.total(Census::promiseEntries)).isZero();
            assertThat(cluster.total(Census::continuations)).isZero();
            assertThat(cluster.total(Census::failures)).isZero();
            assertThat(cluster.total(Census::anomalies)).isZero();
        }
    }

    private static void finishWork(
            Function<UnaryOperator<ClientOptions>, Client> clients, Runnable settle, Probe probe, int sessionsKernel) {
        try (Client client = clients.apply(options -> options.named("payments").onKernel(3))) {
            assertThat(client.kernel()).isEqualTo(sessionsKernel);
            checkKeys(client);
            resolvePromises(client, settle);

            Vault safe = client.lookup("safe", Vault.class);
            safe.unlock();
            settle.run();
            assertThat(new Incidents(probe, Space.FAILURES, null, null).decideAll(AdminRequest.Decide.Action.RETRY, ""))
                    .isOne();
            assertThat(client.await(safe.document())).isEqualTo("will");
            assertThat(AuditLog.read(probe, Instant.EPOCH).entries())
                    .filteredOn(entry -> entry.subject().startsWith("temp"))
                    .hasSize(12);
        }
    }

    private static void checkKeys(Client client) {
        Clerk ann = client.await(client.lookup("ann", Clerk.class));
        Vault safe = client.await(client.lookup("safe", Vault.class));
        Printer printer = client.publish("printer", Printer.class, _ -> Promise.of(42L));
        assertThat(client.await(client.once("hired", () -> desk(client, "ann", 3))))
                .isEqualTo(ann);
        assertThat(client.await(client.once("paid", () -> ann.note("paid")))).isZero();
        assertThat(client.await(client.once("printed", () -> safe.printOn(printer, "receipt"))))
                .isEqualTo(42);
        assertThat(client.await(ann.lines())).containsExactly("paid");
    }

    private static void resolvePromises(Client client, Runnable settle) {
        Function<String, Clerk> clerks = name -> client.lookup(name, Clerk.class);
        Clerk carol = desk(client, "carol", 3);
        Clerk frank = desk(client, "frank", 2);
        clerks.apply("bob").dictate(clerks.apply("ann"), "second");
        clerks.apply("hal").dictate(clerks.apply("gil"), "forwarded later");
        settle.run();
        clerks.apply("ann").appoint(carol);
        clerks.apply("dan").appoint(frank);
        settle.run();
        clerks.apply("erin").appoint(carol);
        settle.run();

        assertThat(client.await(carol.lines())).containsExactly("first", "second", "held");
        assertThat(client.await(frank.lines())).containsExactly("forwarded", "forwarded later", "held is number 2");
        assertThat(client.await(clerks.apply("bob").lines()))
                .containsExactlyInAnyOrder("first is number 0", "second is number 1");
    }

    private static List<Integer> homesOfPromisesHeldIn(int kernel, SavedCluster cluster) {
        return cluster.drivers()
                .filter(driver -> driver.id() == kernel)
                .flatMap(driver -> driver.kernel().examine(Query.of(Range.all(Space.ENTRIES))).facts().stream())
                .map(Fact.Holding.class::cast)
                .filter(Fact.Holding::isUnresolved)
                .map(Fact.Holding::home)
                .toList();
    }

    private static World restore() {
        return World.plan()
                .regions("east")
                .nodesPerRegion(2)
                .replicas(1)
                .startingAt(OPENED)
                .restoring(Restore.open(SavedFolders.HOME.resolve("format-3-merged-backup")))
                .start();
    }

    private static void amend(World world, MetadataChange amendment) {
        assertThat(world.await(world.operator("east").ask(new AdminRequest.Amend(amendment))))
                .isEqualTo(new AdminReply.Done());
    }
}
