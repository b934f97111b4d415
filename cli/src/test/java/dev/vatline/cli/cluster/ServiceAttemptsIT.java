package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.netty.NettyNetwork;
import dev.vatline.platform.tls.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Attempts on real threads and sockets, while nodes stop or are full. */
@Timeout(300)
class ServiceAttemptsIT extends OnThreeNodes {
    interface Bank extends Remote {
        Promise<Void> pay();
    }

    interface Scanner extends Remote {
        Promise<byte[]> scan(byte[] page, int size);
    }

    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final BlockingQueue<HttpExchange> posts = new LinkedBlockingQueue<>();
    private HttpServer server;
    private LocalCluster cluster;

    @BeforeEach
    void createTheBank() throws Exception {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", posts::add);
        server.start();
        launcher.succeed("services create bank --attempts 1 --attempt-timeout 10m --post http://127.0.0.1:"
                + server.getAddress().getPort());
        launcher.succeed("vats move bank --kernel 0");
        cluster = LocalCluster.open(folder.resolve("cluster"));
    }

    @AfterEach
    void closeTheBank() {
        cluster.close();
        server.stop(0);
    }

    @Test
    void aNodeThatIsStoppedWaitsForItsPosts() throws Exception {
        // Time enough to hand the kernel over.
        checkAReplyAfterAStop(Duration.ofMillis(500));
    }

    @Test
    void aNodeThatIsStoppedWaitsForASlowPost() throws Exception {
        checkAReplyAfterAStop(Duration.ofSeconds(20));
    }

    @Test
    @ExpectedToFail(
            value = "the nodes that have no posts take the majority away",
            withExceptions = AssertionError.class)
    void aSlowPostIsAwaitedThoughAllNodesAreStoppedAtOnce() throws Exception {
        try (Client client = connect()) {
            var paid = client.future(client.lookup("bank", Bank.class).pay());
            HttpExchange post = posts.take();
            var processes = cluster.nodes().stream()
                    .map(node -> node.process().orElseThrow())
                    .toList();
            processes.forEach(ProcessHandle::destroy);
            Thread.sleep(Duration.ofSeconds(6));
            accept(post);
            processes.forEach(process -> process.onExit().join());
            cluster.nodes().forEach(LocalNode::start);

            assertThat(paid).succeedsWithin(PATIENCE);
        }
    }

    private void checkAReplyAfterAStop(Duration delay) throws Exception {
        try (Client client = connect()) {
            var paid = client.future(client.lookup("bank", Bank.class).pay());
            HttpExchange post = posts.take();
            LocalNode leader = cluster.leaderOf(0);
            var process = leader.process().orElseThrow();
            process.destroy();
            while (!Files.readString(leader.logFile()).contains("Stopping")) {
                Thread.sleep(10);
            }
            process.onExit()
                    .completeOnTimeout(process, delay.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            if (process.isAlive()) {
                accept(post);
            }
            assertThat(paid).succeedsWithin(PATIENCE);
        }
    }

    @Test
    void clusterStopWaitsForASlowPostToo() throws Exception {
        try (Client client = connect()) {
            var paid = client.future(client.lookup("bank", Bank.class).pay());
            HttpExchange post = posts.take();
            LocalNode leader = cluster.leaderOf(0);
            var process = leader.process().orElseThrow();

            var stopped = inBackground("cluster stop " + leader.name());
            process.onExit().completeOnTimeout(process, 20, TimeUnit.SECONDS).join();
            assertThat(process.isAlive()).isTrue();
            accept(post);

            assertThat(paid).succeedsWithin(PATIENCE);
            assertThat(stopped).succeedsWithin(PATIENCE);
        }
    }

    @Test
    void aNodeThatGivesTheLeadBackStillReportsItsPosts() throws Exception {
        cluster.awaitHealthy(PATIENCE);
        LocalNode home = cluster.leaderOf(0);
        home.stop();
        try (Client client = connect()) {
            var paid = client.future(client.lookup("bank", Bank.class).pay());
            HttpExchange post = posts.take();
            home.start();
            cluster.awaitRejoined(home, PATIENCE);
            while (!cluster.leaderOf(0).name().equals(home.name())) {
                Thread.sleep(100);
            }
            accept(post);
            assertThat(paid).succeedsWithin(PATIENCE);
        }
    }

    @Test
    void aNodeThatIsDrainedStillReportsItsPosts() throws Exception {
        cluster.grow(cluster.regions());
        cluster.awaitHealthy(PATIENCE);
        try (Client client = connect()) {
            var paid = client.future(client.lookup("bank", Bank.class).pay());
            HttpExchange post = posts.take();
            LocalNode leader = cluster.leaderOf(0);
            var process = leader.process().orElseThrow();
            var drained = inBackground("nodes drain " + leader.name());
            process.onExit().completeOnTimeout(process, 40, TimeUnit.SECONDS).join();
            if (process.isAlive()) {
                accept(post);
            }
            assertThat(paid).succeedsWithin(PATIENCE);
            assertThat(drained).succeedsWithin(PATIENCE);
        }
    }

    @Test
    void aPostOutlastsTheRetirementOfItsKernel() throws Exception {
        try (Client client = Client.connect(cluster.operatorOptions().onKernel(1))) {
            var paid = client.future(client.lookup("bank", Bank.class).pay());
            HttpExchange post = posts.take();
            var retired = inBackground("retire --kernel 0");
            Thread.sleep(Duration.ofSeconds(20));
            accept(post);
            assertThat(paid).succeedsWithin(PATIENCE);
            assertThat(retired).succeedsWithin(PATIENCE);
        }
    }

    private Future<?> inBackground(String command) {
        var task = new FutureTask<>(() -> launcher.succeed(command));
        Thread.startVirtualThread(task);
        return task;
    }

    @Test
    void aNodeWithItsLimitOfClientsStillPosts() throws Exception {
        for (LocalNode node : cluster.nodes()) {
            Files.writeString(node.configFile(), "\n[tuning]\nmax_clients = 1\n", StandardOpenOption.APPEND);
        }
        cluster.killAll();
        cluster.startAll(_ -> {});
        cluster.close();
        try (Client client = connect()) {
            var _ = client.lookup("bank", Bank.class).pay();
            assertThat(posts.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isNotNull();
        }
    }

    @Test
    void aMethodThatOutlastsItsTimeoutKeepsItsPlace() throws Exception {
        launcher.succeed("services create slow --attempts 1 --attempt-timeout 100ms");
        var mayReturn = new CompletableFuture<Void>();
        var runs = new AtomicInteger();
        try (Client client = connect()) {
            client.serve(
                    "slow",
                    Bank.class,
                    () -> {
                        runs.incrementAndGet();
                        mayReturn.join();
                        return Promise.done();
                    },
                    1);
            Bank bank = client.lookup("slow", Bank.class);
            var first = client.future(bank.pay());
            var second = client.future(bank.pay());
            assertThat(first).failsWithin(PATIENCE).withThrowableThat().withMessageContaining("Timeout");
            Thread.sleep(500);
            assertThat(runs).hasValue(1);

            mayReturn.complete(null);
            assertThat(second.exceptionally(_ -> null)).succeedsWithin(PATIENCE);
        }
    }

    @Test
    void aWorkerIsNotTakenForDeadDuringASlowUpload() throws Exception {
        checkAScanOverASlowLink(0, 1_000_000);
    }

    @Test
    void aWorkerIsNotTakenForDeadDuringASlowDownload() throws Exception {
        checkAScanOverASlowLink(1_000_000, 0);
    }

    private void checkAScanOverASlowLink(int argumentBytes, int answerBytes) throws Exception {
        launcher.succeed("services create scans --attempts 1");
        var options = cluster.operatorOptions();
        var network = new NettyNetwork(Tls.forClient(options.authority()));
        try (var uplink = new SlowLink(network);
                var loop = NettyLoop.start("worker");
                Client client = connect()) {
            loop.execute(() -> Client.open(options, loop, uplink, new SplittableRandom(1), _ -> {})
                    .serve("scans", Scanner.class, (_, size) -> Promise.of(new byte[size])));
            Scanner scanner = client.lookup("scans", Scanner.class);
            client.await(scanner.scan(new byte[0], 1), PATIENCE);
            assertThat(client.future(scanner.scan(new byte[argumentBytes], answerBytes)))
                    .succeedsWithin(PATIENCE);
        }
    }

    private Client connect() {
        return Client.connect(cluster.operatorOptions().onKernel(0));
    }

    private static void accept(HttpExchange post) throws IOException {
        try (post) {
            post.sendResponseHeaders(204, -1);
        }
    }
}
