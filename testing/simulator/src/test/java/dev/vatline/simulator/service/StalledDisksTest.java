package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service's ticks go on while its commits wait, and so must its workers' heartbeats. */
class StalledDisksTest {
    interface Bank extends Remote {
        Promise<Integer> pay();
    }

    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final CompletableFuture<Integer> reply = new CompletableFuture<>();
    private World world;
    private Client client;
    private Promise<Integer> paid;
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

    private void callTheBank() {
        world = World.plan().regions("east").nodesPerRegion(1).replicas(1).start();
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
        world.nodes().forEach(node -> node.delaySyncs(Duration.ofSeconds(seconds)));
        world.run(Duration.ofSeconds(1));
        world.nodes().forEach(node -> node.delaySyncs(Duration.ZERO));
    }

    private void assertThatTheFirstAttemptAnswers() {
        world.run(Duration.ofMinutes(1));
        reply.complete(7);
        assertThat(client.await(paid, PATIENCE)).isEqualTo(7);
        assertThat(attempts).isOne();
    }
}
