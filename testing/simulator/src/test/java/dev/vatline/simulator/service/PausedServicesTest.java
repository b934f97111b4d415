package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.values.service.ServiceInfo;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A pause stops a service's attempts, and nothing else. */
class PausedServicesTest {
    interface Bank extends Remote {
        Promise<Integer> pay(int number);
    }

    private static final String NAME = "bank";
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final List<Integer> attempted = new ArrayList<>();

    @Test
    void callsPastTheBacklogsLimitWaitAndRunInOrderAfterTheResume() {
        world.createService(NAME, ServicePolicy.DEFAULT.withBacklogBytes(2000));
        serve();
        pause(true);
        Bank bank = client.service(NAME, Bank.class, "ann");
        List<Promise<Integer>> calls =
                IntStream.range(0, 100).mapToObj(bank::pay).toList();
        world.run(Duration.ofMinutes(2));
        assertThat(attempted).isEmpty();
        assertThat(client.await(client.frontDesk().describeService(NAME)))
                .extracting(ServiceInfo::waiting, ServiceInfo::trouble)
                .containsExactly(100L, "it is paused");

        pause(false);

        assertThat(attempted).isNotEmpty();
        assertThat(calls).map(call -> client.await(call)).isEqualTo(attempted).isSorted();
    }

    @Test
    void anAttemptThatIsUnderWayAnswersItsCallerDuringThePause() {
        world.createService(NAME, ServicePolicy.DEFAULT);
        CompletableFuture<Integer> reply = new CompletableFuture<>();
        client.serve(NAME, Bank.class, number -> {
            attempted.add(number);
            return client.promise(reply);
        });
        Bank bank = client.service(NAME, Bank.class, "ann");
        Promise<Integer> first = bank.pay(1);
        var _ = bank.pay(2);
        world.run(SECOND);
        pause(true);

        reply.complete(7);

        assertThat(client.await(first)).isEqualTo(7);
        world.run(SECOND);
        assertThat(attempted).containsExactly(1);
    }

    /** With no worker, the service has come to tick slowly. */
    @Test
    void aWorkerThatJoinsDuringThePauseIsWokenSoonAfterTheResume() {
        world.createService(NAME, ServicePolicy.DEFAULT);
        var _ = client.service(NAME, Bank.class, "ann").pay(1);
        world.run(Duration.ofMinutes(5));
        pause(true);
        serve();
        world.run(SECOND);
        assertThat(attempted).isEmpty();

        pause(false);

        assertThat(attempted).containsExactly(1);
    }

    private void serve() {
        world.client("east").serve(NAME, Bank.class, number -> {
            attempted.add(number);
            return Promise.of(number);
        });
    }

    private void pause(boolean isPaused) {
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Pause(NAME, isPaused))));
        world.run(SECOND);
    }
}
