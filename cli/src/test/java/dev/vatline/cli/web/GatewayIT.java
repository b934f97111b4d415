package dev.vatline.cli.web;

import static dev.vatline.bench.load.BundledProgram.EXAMPLES;

import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.examples.settlement.Bank;
import dev.vatline.examples.settlement.Branch;
import dev.vatline.gateway.typescript.TypeScript;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The npm package capnweb, as it is published, against real nodes. */
class GatewayIT {
    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.start(ClusterPlan.of(3));
        try (Client client = Client.connect(cluster.operatorOptions())) {
            Players.createRing(client, 3);
            EXAMPLES.deploy(client);
            client.await(client.create("bank", Bank.class, EXAMPLES.blueprint(Branch.class)));
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"calls", "order", "manual", "tokens", "unseen", "later", "errors", "rings", "plain-decimal"})
    void fromNode(String subject) throws Exception {
        Scripts.run(cluster, "gateway/" + subject + ".test.js");
    }

    @Test
    @ExpectedToFail(value = "later calls on its reference wait behind it", withExceptions = AssertionError.class)
    void aCallWhoseArgumentWaitsForALaterCallIsAnswered() throws Exception {
        Scripts.run(cluster, "gateway/later-argument.test.js", Map.of("RING", "call"));
    }

    @Test
    @ExpectedToFail(value = "the gateway cannot see what a vat's step waits for", withExceptions = AssertionError.class)
    void aCallWhoseArgumentWaitsForACallbackThroughAStepIsAnswered() throws Exception {
        Scripts.run(cluster, "gateway/later-argument.test.js", Map.of("RING", "step"));
    }

    @Test
    @ExpectedToFail(value = "later calls to a JavaScript object wait behind it", withExceptions = AssertionError.class)
    void aCallWhoseArgumentWaitsForAnotherToJavaScriptIsAnswered() throws Exception {
        Scripts.run(cluster, "gateway/later-argument.test.js", Map.of("RING", "object"));
    }

    @Test
    void fromTypeScript() throws Exception {
        Scripts.run(
                cluster,
                "gateway/typescript.test.js",
                Map.of("DECLARATIONS", TypeScript.declare(List.of(Player.class))));
    }

    @Test
    void throughAFailover() throws Exception {
        LocalNode victim = cluster.nodes().get(1);
        String process = String.valueOf(victim.process().orElseThrow().pid());
        Scripts.run(cluster, "gateway/failover.test.js", Map.of("VICTIM", process));
        victim.restart();
        cluster.awaitHealthy(Duration.ofSeconds(60));
    }

    @Test
    void fromBrowser() throws Exception {
        Scripts.runWithBrowser(cluster, "gateway/browser.test.js");
    }
}
