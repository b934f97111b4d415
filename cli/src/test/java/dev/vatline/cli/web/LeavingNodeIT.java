package dev.vatline.cli.web;

import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Sockets whose node can no longer serve them. */
class LeavingNodeIT {
    @Test
    void aNodeThatStopsOrIsLeftAloneEndsItsSocketsSessions() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(3))) {
            try (Client client = Client.connect(cluster.operatorOptions())) {
                Players.createRing(client, 3);
            }
            String nodes = cluster.nodes().stream()
                    .map(node -> String.valueOf(node.process().orElseThrow().pid()))
                    .collect(Collectors.joining(","));
            Scripts.run(cluster, "gateway/leaving.test.js", Map.of("NODES", nodes));
        }
    }
}
