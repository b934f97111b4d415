package dev.vatline.audit.cluster;

import dev.vatline.platform.Processes;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node that joins after the founding. The audit sets it up and runs it as an operator would. */
public final class Newcomer {
    /** The UDP ports with the same numbers as its nodes' ports, which tell other audits that those are taken. */
    private static final Queue<DatagramSocket> CLAIMS = new ConcurrentLinkedQueue<>();

    public final Node node;

    private final Launcher launcher;
    private volatile @Nullable Process process;

    Newcomer(Cluster cluster, String name, String region) {
        launcher = cluster.launcher;
        Path folder = cluster.folder().resolve("newcomers").resolve(name);
        String web = freeAddress();
        node = new Node(name, region, freeAddress(), "https://" + web, folder);
        String founder = Disk.read(cluster.everyNode().getFirst().configuration());
        Disk.write(node.configuration(), """
                name = "%1$s"
                region = "%2$s"
                listen = "%3$s"
                data = "data"
                tls = { authority = "%4$s", certificate = "%1$s.pem", key = "%1$s.key" }
                web = { listen = "%5$s" }
                %6$s""".formatted(
                        name,
                        region,
                        node.address(),
                        cluster.authority(),
                        web,
                        founder.substring(founder.indexOf("[cluster]"))));
        launcher.run(
                "authority",
                "issue",
                cluster.folder().resolve("cluster"),
                name,
                "--into",
                folder,
                "--host",
                "127.0.0.1");
    }

    /** Does nothing if it is running. */
    public void start() {
        if (node.process().isEmpty()) {
            process = launcher.start(node);
        }
    }

    public boolean isListening() {
        try (Socket _ = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(node.web()).getPort())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    public void kill() {
        Process running = process;
        if (running != null) {
            Processes.awaitExit(running.destroyForcibly());
        }
    }

    public void destroy() {
        kill();
        Disk.delete(node.data());
    }

    public int awaitExit() {
        Process started = Objects.requireNonNull(process);
        return Waiting.join(Waiting.begin(() -> Processes.awaitExit(started)));
    }

    /** Below the ports of local clusters and of outgoing connections, which could take it while its node is down. */
    static String freeAddress() {
        return "127.0.0.1:"
                + IntStream.range(9_300, 10_000)
                        .filter(Newcomer::claim)
                        .findFirst()
                        .orElseThrow();
    }

    private static boolean claim(int port) {
        try {
            CLAIMS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
