package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup that is restored as the local cluster must not repeat what the real cluster does outside. */
class TrialRestoreIT {
    interface Bank extends Remote {
        void pay(long cents);
    }

    private record Post(String path, String key) {}

    private final BlockingQueue<Post> posts = new LinkedBlockingQueue<>();

    @TempDir
    Path folder;

    private Launcher vatline;
    private HttpServer server;

    @BeforeEach
    void start() throws Exception {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.start();
        vatline = Launcher.packaged(folder);
        vatline.succeed("cluster up --nodes 1");
    }

    @AfterEach
    void stop() throws Exception {
        vatline.run("cluster down --delete");
        server.stop(0);
    }

    @Test
    @Timeout(300)
    void aTrialRestoresCallsWaitUntilTheyAreReleased() throws Exception {
        Post underWay = backUpDuringTheFirstOfTwoCalls();
        vatline.succeed("restore saved");
        vatline.succeed("cluster up");
        vatline.succeed("services set bank --give-up-after 1ms");
        // Status names a call after this long. A silent worker and its call would be given up far sooner.
        Thread.sleep(5000);
        assertThat(posts).isEmpty();
        assertThat(waiting()).isEqualTo(2);
        assertThat(vatline.run("status").output()).contains("bank", "hold_posts");

        vatline.succeed("services set bank --give-up-after none --attempts 2 --post " + address("/stand-in"));
        vatline.succeed("cluster down");
        assertThat(posts).isEmpty();
        vatline.succeed("cluster up --release-posts");
        List<Post> released = List.of(posts.take(), posts.take());
        assertThat(released).doesNotHaveDuplicates().extracting(Post::path).containsOnly("/stand-in");
        assertThat(released.getFirst().key()).isEqualTo(underWay.key());
        while (waiting() > 0) {
            Thread.sleep(100);
        }
        assertThat(posts).isEmpty();
    }

    @Test
    @Timeout(300)
    void aConfigurationMustSayWhetherItsNodePosts() throws Exception {
        backUpDuringTheFirstOfTwoCalls();
        String settings = vatline.succeed("restore saved --check").output();
        Path file = folder.resolve("cluster/nodes/eu-1/node.toml");
        Files.move(file.resolveSibling("data"), folder.resolve("old-data"));
        String silent = Files.readString(file)
                .replaceFirst("\\[cluster]", "$0\n" + settings.substring(settings.indexOf("restored = ")));
        Files.writeString(file, silent);
        assertThat(vatline.run("restore saved " + file).output()).contains("hold_posts = true for a trial");

        Files.writeString(file, "hold_posts = false\n" + silent);
        assertThat(vatline.succeed("restore saved " + file).output()).contains("Restored");
    }

    private Post backUpDuringTheFirstOfTwoCalls() throws Exception {
        vatline.succeed("services create bank --attempts 1 --attempt-timeout 10m --post " + address("/real"));
        try (LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
                Client client = Client.connect(cluster.operatorOptions())) {
            Bank bank = client.lookup("bank", Bank.class);
            bank.pay(1);
            bank.pay(2);
            while (waiting() < 2) {
                Thread.sleep(100);
            }
        }
        Post underWay = posts.take();
        vatline.succeed("backup saved");
        vatline.succeed("cluster down");
        return underWay;
    }

    private int waiting() throws Exception {
        return vatline.succeed("services --json")
                .json()
                .at("/services/0/waiting")
                .asInt();
    }

    private String address(String path) {
        return "http://127.0.0.1:" + server.getAddress().getPort() + path;
    }

    /** Only the stand-in ever replies. */
    private void answer(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        posts.add(new Post(path, exchange.getRequestHeaders().getFirst("Idempotency-Key")));
        if (path.equals("/stand-in")) {
            exchange.sendResponseHeaders(204, -1);
            exchange.close();
        }
    }
}
