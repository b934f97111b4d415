package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A service's ticks go on while its commits wait, and must not count against its workers. */
class StalledDisksTest {
    interface Bank extends Remote {
        Promise<Integer> pay();
    }

    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final CompletableFuture<Integer> reply = new CompletableFuture<>();
    private World world;
    private Client client;
    private Promise<Integer> paid;
    private SimulatedNode home;
    private int attempts;

    @ParameterizedTest
    @ValueSource(ints = {3, 8, 20, 45, 90})
    void aWorkerKeepsItsCall(int seconds) {
        callTheBank();
        serve();
        world.runUntil(() -> attempts == 1);
        stallFor(seconds);
        assertThatTheFirstAttemptAnswers();
    }

    /** An answer can wait for two syncs. */
    @ParameterizedTest
    @ValueSource(ints = {3, 8, 14, 20})
    void aWorkerKeepsACallThatIsStillOnItsWayToIt(int seconds) {
        callTheBank();
        // Each step of the worker's start is slow, and the last of them hands the call out.
        world.nodes().forEach(node -> node.delaySyncs(Duration.ofSeconds(seconds)));
        serve();
        world.runUntil(() -> attempts == 1, PATIENCE);
        world.nodes().forEach(node -> node.delaySyncs(Duration.ZERO));
        assertThatTheFirstAttemptAnswers();
    }

    @Test
    void aWorkerThatDiesAfterALongStallLosesItsCallAtOnce() {
        callTheBank();
        SimulatedClient worker = world.clientProcess("worker", "east", options -> options);
        serve(worker.client());
        world.runUntil(() -> attempts == 1);
        stallFor(45);
        world.run(Duration.ofMinutes(1));
        assertThat(paid.isSettled()).isFalse();

        worker.crash();
        world.run(Duration.ofSeconds(3));

        assertThat(paid.failure().orElseThrow()).hasMessageContaining("its worker's silence");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 45})
    void aWorkerOfAnotherKernelKeepsItsCall(int seconds) {
        serveFromAnotherNode();
        stallFor(seconds);
        assertThatTheFirstAttemptAnswers();
    }

    @Test
    void aWorkerOfAnotherKernelKeepsItsCallWhileOnlyTheServicesDiskStalls() {
        serveFromAnotherNode();
        stallFor(8, List.of(home));
        assertThatTheFirstAttemptAnswers();
    }

    @Test
    @ExpectedToFail(value = "a heartbeat waits for its session's commit", withExceptions = Failure.class)
    void aWorkerKeepsItsCallWhileOnlyItsOwnKernelsDiskStalls() {
        int kernel = serveFromAnotherNode().kernel();
        stallFor(8, List.of(world.leaderOf(kernel)));
        assertThatTheFirstAttemptAnswers();
    }

    @Test
    void aDeadWorkerLosesItsCallThoughEverySyncIsSlow() {
        callTheBank();
        SimulatedClient worker = world.clientProcess("worker", "east", options -> options);
        serve(worker.client());
        world.runUntil(() -> attempts == 1);
        world.nodes().forEach(node -> node.delaySyncs(Duration.ofSeconds(1)));

        worker.crash();
        world.run(Duration.ofSeconds(20));

        assertThat(paid.failure().orElseThrow()).hasMessageContaining("its worker's silence");
    }

    @Test
    void heartbeatsDoNotPileUpAtAPausedService() {
        serveFromAnotherNode();

        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Pause("bank", true))))
                .expect(AdminReply.Done.class);
        world.run(Duration.ofSeconds(25));

        assertThat(world.census().heldFrames()).isLessThan(10);
    }

    private Client serveFromAnotherNode() {
        callTheBank(2);
        home = world.leaderOf(
                client.await(client.list("bank", "", 1)).getFirst().kernel());
        int kernel = world.kernelIds().stream()
                .filter(id -> !world.leaderOf(id).equals(home))
                .findFirst()
                .orElseThrow();
        Client worker = world.clientProcess("worker", "east", options -> options.onKernel(kernel))
                .client();
        serve(worker);
        world.runUntil(() -> attempts == 1);
        return worker;
    }

    private void callTheBank() {
        callTheBank(1);
    }

    private void callTheBank(int nodes) {
        world = World.plan().regions("east").nodesPerRegion(nodes).replicas(1).start();
        world.createService("bank", ServicePolicy.DEFAULT.withAttempts(1).withTimeout(PATIENCE));
        client = world.client("east");
        paid = client.lookup("bank", Bank.class).pay();
        world.run(Duration.ofSeconds(1));
    }

    private void serve() {
        serve(client);
    }

    private void serve(Client worker) {
        worker.serve("bank", Bank.class, () -> {
            attempts++;
            return worker.promise(reply);
        });
    }

    private void stallFor(int seconds) {
        stallFor(seconds, world.nodes());
    }

    private void stallFor(int seconds, List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.delaySyncs(Duration.ofSeconds(seconds)));
        world.run(Duration.ofSeconds(1));
        nodes.forEach(node -> node.delaySyncs(Duration.ZERO));
    }

    private void assertThatTheFirstAttemptAnswers() {
        world.run(Duration.ofMinutes(1));
        reply.complete(7);
        assertThat(client.await(paid, PATIENCE)).isEqualTo(7);
        assertThat(attempts).isOne();
    }
}
