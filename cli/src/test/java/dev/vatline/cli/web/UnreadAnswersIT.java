package dev.vatline.cli.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.cli.TestPrograms;
import dev.vatline.cli.web.wordy.Speaker;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers that never read their answers cannot fill a node's heap, though those answers grow sixfold as JSON. */
@Timeout(300)
class UnreadAnswersIT {
    private static final int CALLERS = 40;

    @ParameterizedTest
    @ValueSource(strings = {"GET /console/api/history?key=story", "POST /subscribers/ledger"})
    void aSmallHeapOutlivesThem(String request) throws Exception {
        try (LocalCluster cluster =
                        LocalCluster.start(ClusterPlan.of(1).replicas(1).heapMebibytes(128));
                Client client = Client.connect(cluster.operatorOptions())) {
            Speaker speaker =
                    client.create("speaker", Speaker.class, TestPrograms.trusted(client, Speaker.Saved.class));
            for (int number = 0; number < 20; number++) {
                client.await(client.frontDesk().changeSubscriber("topic-" + number, "ledger", true));
                client.await(speaker.announce("topic-" + number, "\u0001".repeat(250_000)));
                client.await(speaker.record("story", "\u0001".repeat(16_000)));
            }
            while (client.await(client.frontDesk().history("story", Optional.empty()))
                            .turns()
                            .size()
                    < 10) {
                Thread.sleep(Duration.ofMillis(100));
            }

            askWithoutReading(cluster, request);

            assertThat(cluster.nodes().getFirst().logFile()).content().doesNotContain("OutOfMemoryError");
            assertThat(client.await(speaker.record("another", "well"))).isEqualTo("well");
        }
    }

    private static void askWithoutReading(LocalCluster cluster, String request) throws Exception {
        LocalNode node = cluster.nodes().getFirst();
        SocketFactory factory = WebPortIT.trusting(cluster).getSocketFactory();
        byte[] bytes = "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: 0\r\n\r\n"
                .formatted(request, cluster.operatorOptions().token())
                .getBytes(UTF_8);
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < CALLERS) {
                Socket socket = factory.createSocket();
                sockets.add(socket);
                socket.setReceiveBufferSize(4096);
                socket.connect(new InetSocketAddress(
                        node.webAddress().host(), node.webAddress().port()));
                socket.getOutputStream().write(bytes);
                Thread.sleep(Duration.ofMillis(250));
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }
}
