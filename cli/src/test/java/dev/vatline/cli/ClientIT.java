package dev.vatline.cli;

import static dev.vatline.bench.load.BundledProgram.BENCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.bench.calls.Counter;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.kernel.Census;
import dev.vatline.platform.tls.Authority;
import dev.vatline.values.References;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the simulator cannot show of the client: its threads, the garbage collector and real processes. */
@Timeout(120)
class ClientIT {
    private static final byte[] PAYLOAD = new byte[Counter.PAYLOAD_BYTES];

    private static LocalCluster cluster;
    private static int vats;

    private final Client client = Client.connect(cluster.clientOptions("eu").onKernel(0));
    private final Counter counter = client.create(
            "counter-" + vats++,
            Counter.class,
            BENCH.blueprint(Counter.Saved.class).onKernel(1));

    interface Relay extends Remote {
        Promise<Long> relay();
    }

    @BeforeAll
    static void start() {
        cluster = LocalCluster.start(ClusterPlan.of(3));
        try (Client deployer = Client.connect(cluster.operatorOptions())) {
            BENCH.deploy(deployer);
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void close() {
        client.close();
    }

    @Test
    void manyThreadsKeepTheirOrderAcrossAKilledAndAPausedLeader() throws Exception {
        int threads = 4;
        int rounds = 3;
        int callsPerRound = 500;
        List<Long> all = new ArrayList<>();
        LocalNode leader = cluster.nodes().getFirst();
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            for (int round = 0; round < rounds; round++) {
                List<Future<List<Promise<Long>>>> sent = IntStream.range(0, threads)
                        .mapToObj(_ -> pool.submit(() -> IntStream.range(0, callsPerRound)
                                .mapToObj(_ -> counter.increment(PAYLOAD))
                                .toList()))
                        .toList();
                if (round == 1) {
                    leader.pause();
                } else if (round == 2) {
                    leader.kill();
                }
                for (var results : sent) {
                    List<Long> counts =
                            results.get().stream().map(client::await).toList();
                    assertThat(counts).isSorted();
                    all.addAll(counts);
                }
                if (round == 1) {
                    leader.resume();
                }
                leader.start();
                cluster.awaitServing(Duration.ofMinutes(1));
            }
        }
        assertThat(all.stream().sorted())
                .isEqualTo(LongStream.rangeClosed(1, (long) threads * rounds * callsPerRound)
                        .boxed()
                        .toList());
    }

    @Test
    void aCallbackThatBlocksStallsNeitherCallsNorExportedObjects() {
        Semaphore gate = new Semaphore(0);
        CompletableFuture<Void> entered = new CompletableFuture<>();
        var later = client.<Long>newPromise();
        var blocked = client.future(later.promise()).thenRun(() -> {
            entered.complete(null);
            gate.acquireUninterruptibly();
        });
        later.resolver().resolve(0L);
        entered.join();

        Relay relay = client.export(Relay.class, () -> Promise.of(client.await(counter.increment(PAYLOAD))));
        assertThat(client.await(relay.relay())).isEqualTo(1);
        gate.release();
        blocked.join();
    }

    @Test
    void aCallbackCanWaitForAnotherFuture() {
        var second = client.future(counter.increment(PAYLOAD))
                .thenApply(_ -> client.future(counter.increment(PAYLOAD)).join());

        assertThat(second.join()).isEqualTo(2);
    }

    @Test
    void unreachableReferencesAreReleased() throws InterruptedException {
        client.await(counter);
        long before = objects();
        List<Counter> held = new ArrayList<>();
        IntStream.range(0, 500).forEach(_ -> held.add(counter.sibling()));
        held.forEach(client::await);
        Counter kept = held.getFirst();
        assertThat(objects()).isGreaterThanOrEqualTo(before + 490);

        held.clear();
        while (objects() > before + 1) {
            System.gc();
            Thread.sleep(100);
        }
        assertThat(client.await(kept.increment(PAYLOAD))).isEqualTo(1);
    }

    @Test
    void resultsThatNobodyWaitsForAnyMoreAreReleased() throws InterruptedException {
        var never = client.<Counter>newPromise();
        Counter pending = never.promise().as(Counter.class);
        List<WeakReference<Object>> handles = List.of(
                handleAfter(
                        pending.count(),
                        result -> assertThatThrownBy(() -> client.await(result, Duration.ofMillis(1)))
                                .hasMessageContaining("Timeout")),
                handleAfter(pending.count(), result -> {
                    Thread.currentThread().interrupt();
                    assertThatThrownBy(() -> client.await(result)).isInstanceOf(RuntimeException.class);
                    assertThat(Thread.interrupted()).isTrue();
                }),
                handleAfter(pending.count(), result -> client.future(result).cancel(false)));
        Promise<Long> twice = pending.count();
        CompletableFuture<Long> wanted = client.future(twice);
        client.future(twice).cancel(false);

        while (!handles.stream().allMatch(handle -> handle.refersTo(null))) {
            System.gc();
            Thread.sleep(100);
        }
        never.resolver().resolve(counter);
        assertThat(wanted.join()).isZero();
    }

    private static WeakReference<Object> handleAfter(Promise<Long> result, Consumer<Promise<Long>> wait) {
        wait.accept(result);
        return new WeakReference<>(References.handleOf(result));
    }

    @Test
    void anIdleClientHasARefusalListedIfItsResultWasIgnored() throws InterruptedException {
        client.await(client.once("key", () -> counter.increment(PAYLOAD)));
        long before = failures();

        client.once("key", counter::sibling);

        while (failures() <= before) {
            Thread.sleep(100);
        }
        assertThat(client.await(counter.increment(PAYLOAD))).isEqualTo(2);
    }

    @Test
    void closeOnAnInterruptedThreadSavesItsSendsAndKeepsTheInterrupt() {
        String name = "counter-" + (vats - 1);
        client.await(counter);
        Client leaver = Client.connect(cluster.clientOptions("eu"));
        var _ = leaver.lookup(name, Counter.class).increment(PAYLOAD);
        Thread.currentThread().interrupt();

        leaver.close();

        assertThat(Thread.interrupted()).isTrue();
        assertThat(leaver.ended()).isDone();
    }

    @Test
    void aLaterCallbackDoesNotPassOneThatWaitsInOnce() {
        Counter known = client.await(counter);
        var payee = new CompletableFuture<Counter>();
        Counter promised = client.promise(payee).as(Counter.class);
        var first = client.newPromise(Long.class);
        var second = client.newPromise(Long.class);
        var keyed =
                client.future(first.promise()).thenApply(_ -> client.once("key", () -> promised.increment(PAYLOAD)));
        var plain = client.future(second.promise()).thenApply(_ -> known.increment(PAYLOAD));
        first.resolver().resolve(1L);
        second.resolver().resolve(2L);
        client.await(second.promise());
        client.await(known.sibling());
        assertThat(plain).isNotDone();

        payee.complete(known);

        assertThat(List.of(client.await(keyed.join()), client.await(plain.join())))
                .containsExactly(1L, 2L);
    }

    @Test
    void aWrongTokenIsRefusedWithTheReason() {
        assertThatThrownBy(() -> Client.connect(cluster.clientOptions("eu").withToken("wrong")))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("token");
    }

    @Test
    void aWrongAuthorityIsReportedWithoutWaiting(@TempDir Path folder) throws Exception {
        ClientOptions right = cluster.clientOptions("eu");
        Authority.create(folder, Instant.now());
        ClientOptions wrong = ClientOptions.of(right.addresses(), folder.resolve("authority.pem"), right.token())
                .withPatience(Duration.ofDays(1));

        assertThatThrownBy(() -> Client.connect(wrong)).hasMessageContaining("not from this cluster's authority");
    }

    @Test
    void callbacksThatWaitForRoomOrForASaveStayInOrder() {
        try (Client narrow = Client.connect(cluster.clientOptions("eu").withUnsavedBytes(1))) {
            Counter paced = narrow.create("paced", Counter.class, BENCH.blueprint(Counter.Saved.class));
            List<Integer> steps = new CopyOnWriteArrayList<>();
            List<CompletableFuture<Void>> callbacks = new ArrayList<>();
            List<Resolver<Long>> resolvers = new ArrayList<>();
            for (int index = 0; index < 20; index++) {
                int number = index;
                var trigger = narrow.<Long>newPromise();
                resolvers.add(trigger.resolver());
                callbacks.add(narrow.future(trigger.promise()).thenRun(() -> {
                    steps.add(2 * number);
                    var _ = paced.increment(PAYLOAD);
                    var _ = paced.increment(PAYLOAD);
                    narrow.awaitSaved();
                    narrow.await(narrow.room(paced));
                    steps.add(2 * number + 1);
                }));
            }
            resolvers.forEach(resolver -> resolver.resolve(0L));
            // A thread that joins a future may help to run its callbacks.
            var done = new Semaphore(0);
            var _ = CompletableFuture.allOf(callbacks.toArray(CompletableFuture[]::new))
                    .whenComplete((_, _) -> done.release());
            done.acquireUninterruptibly();

            assertThat(steps).isEqualTo(IntStream.range(0, 40).boxed().toList());
        }
    }

    private static long failures() {
        return cluster.censuses().stream().mapToLong(Census::failures).sum();
    }

    private static long objects() {
        return cluster.censuses().stream().mapToLong(Census::objects).sum();
    }
}
