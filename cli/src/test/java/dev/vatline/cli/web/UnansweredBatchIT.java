package dev.vatline.cli.web;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.kernel.Census;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A failure has been shown only once the answer to its whole batch has. */
@Timeout(180)
class UnansweredBatchIT {
    /** The keys that share the waiting call's shard last until it ends, so there are enough to be in others too. */
    @Test
    void failuresBesideACallThatNeverEndsAreListedWhenTheirKeysExpire() throws Exception {
        ClusterPlan plan =
                ClusterPlan.of(1).regions(1).replicas(1).kernelsPerNode(3).tune("idempotency_lifetime = '1s'");
        String calls = IntStream.range(0, 20)
                .mapToObj(
                        "{'key': 'pay-%d', 'vat': 'play-0', 'method': 'refuse', 'arguments': ['no funds']}"::formatted)
                .collect(
                        Collectors.joining(",", "{'calls': [{'key': 'slow', 'vat': 'play-0', 'method': 'held'},", "]}"))
                .replace('\'', '"');

        try (LocalCluster cluster = LocalCluster.start(plan);
                Client client = Client.connect(cluster.operatorOptions())) {
            Players.createRing(client, 1);
            HttpClient http = HttpClient.newBuilder()
                    .sslContext(WebPortIT.trusting(cluster))
                    .build();
            HttpRequest batch = HttpRequest.newBuilder(
                            cluster.nodes().getFirst().web().resolve("/calls"))
                    .header(
                            "Authorization",
                            "Bearer " + cluster.operatorOptions().token())
                    .POST(ofString(calls))
                    .build();
            try {
                var answer = http.sendAsync(batch, HttpResponse.BodyHandlers.ofString());
                while (!answer.isDone()
                        && cluster.censuses().stream()
                                        .mapToLong(Census::failures)
                                        .sum()
                                == 0) {
                    Thread.sleep(Duration.ofMillis(100));
                }

                assertThat(answer).isNotDone();
            } finally {
                http.shutdownNow();
            }
        }
    }
}
