package dev.vatline.cli.web;

import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** JavaScript sessions that ask for more than the nodes' heaps hold. */
class GatewayMemoryIT {
    @Test
    void largeResultsOnEveryWebThreadAtOnceFitTheHeap() throws Exception {
        ClusterPlan plan =
                ClusterPlan.of(1).replicas(1).heapMebibytes(512).javaOptions(List.of("-XX:ActiveProcessorCount=8"));
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            try (Client client = Client.connect(cluster.operatorOptions())) {
                Players.createRing(client, 1);
            }
            Scripts.run(cluster, "gateway/large-results.test.js");
        }
    }

    @Test
    void aKeyedPostPastTheLimitOfASmallHeapIsRefusedForGood() throws Exception {
        try (LocalCluster cluster =
                LocalCluster.start(ClusterPlan.of(1).replicas(1).heapMebibytes(256))) {
            try (Client client = Client.connect(cluster.operatorOptions())) {
                Players.createRing(client, 1);
            }
            Scripts.run(cluster, "gateway/too-large.test.js");
        }
    }

    @Test
    void aKeyedPostLargerThanItsNodeWouldReadIsRefusedForGood() throws Exception {
        try (LocalCluster cluster =
                LocalCluster.start(ClusterPlan.of(1).replicas(1).heapMebibytes(128))) {
            try (Client client = Client.connect(cluster.operatorOptions())) {
                Players.createRing(client, 1);
            }
            Scripts.run(cluster, "gateway/unreadable.test.js");
        }
    }

    @Test
    void uploadsToAPausedVatLeaveTheirTokensOtherRequestsAlone() throws Exception {
        runOnOneSmallNode("gateway/paused-uploads.test.js");
    }

    @Test
    @ExpectedToFail(value = "their pulls come behind all the calls", withExceptions = AssertionError.class)
    void resultsThatAreAwaitedTogetherAreNotForgotten() throws Exception {
        runOnOneSmallNode("gateway/awaited.test.js");
    }

    private static void runOnOneSmallNode(String script) throws Exception {
        ClusterPlan plan =
                ClusterPlan.of(1).replicas(1).heapMebibytes(256).javaOptions(List.of("-XX:ActiveProcessorCount=2"));
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            try (Client client = Client.connect(cluster.operatorOptions())) {
                Players.createRing(client, 1);
            }
            Scripts.run(cluster, script);
        }
    }

    @Test
    void sessionsStayWithinTheirBudgets() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(3).heapMebibytes(256))) {
            try (Client client = Client.connect(cluster.operatorOptions())) {
                Players.createRing(client, 3);
            }
            Scripts.run(cluster, "gateway/memory.test.js");
            String others = cluster.nodes().stream()
                    .skip(1)
                    .map(node -> String.valueOf(node.process().orElseThrow().pid()))
                    .collect(Collectors.joining(","));
            Scripts.run(cluster, "gateway/waiting.test.js", Map.of("OTHER_NODES", others));
        }
    }
}
