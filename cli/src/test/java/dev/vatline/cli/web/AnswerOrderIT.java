package dev.vatline.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Under {@code spread} a value can be shown before a reference. A Cap'n Web batch shares its session with POSTs, which allow that. */
@Timeout(120)
class AnswerOrderIT {
    private static final String REFERENCE_THEN_VALUE = """
            ["push",["pipeline",0,["lookup"],["play-0"]]]
            ["push",["pipeline",1,["fresh"],[]]]
            ["push",["pipeline",1,["name"],[]]]
            ["pull",2]
            ["pull",3]
            """;

    @Test
    void aValueFollowsTheReferenceThatAnEarlierCallOfItsBatchReturns() throws Exception {
        ClusterPlan plan = ClusterPlan.of(3).regions(ClusterPlan.USUAL_REGIONS).spread(true);
        try (LocalCluster cluster = LocalCluster.start(plan);
                Client client = Client.connect(cluster.operatorOptions());
                HttpClient http = HttpClient.newBuilder()
                        .sslContext(WebPortIT.trusting(cluster))
                        .followRedirects(HttpClient.Redirect.NORMAL)
                        .build()) {
            Players.createRing(client, 1);
            for (LocalNode node : cluster.nodes()) {
                HttpRequest batch = HttpRequest.newBuilder(node.web().resolve("/rpc"))
                        .header(
                                "Authorization",
                                "Bearer " + cluster.operatorOptions().token())
                        .POST(HttpRequest.BodyPublishers.ofString(REFERENCE_THEN_VALUE))
                        .build();

                assertThat(http.send(batch, HttpResponse.BodyHandlers.ofString())
                                .body())
                        .containsSubsequence("[\"resolve\",2,", "[\"resolve\",3,");
            }
        }
    }
}
