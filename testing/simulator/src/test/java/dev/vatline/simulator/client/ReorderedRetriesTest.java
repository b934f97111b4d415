package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static dev.vatline.simulator.client.ClientTestBase.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each JVM walks a {@code Map.of} in its own order, so a retry that differs only in an order may be a true one. */
class ReorderedRetriesTest {
    interface Payroll extends Remote {
        Promise<Integer> pay(Object payees);

        Promise<Integer> payLater(Promise<List<String>> payees);

        Promise<Integer> transfer(String from, String to);

        Promise<Integer> paid();
    }

    static final class Clerk extends Durable<Void> implements Payroll {
        private int count;

        @Override
        public Promise<Integer> pay(Object payees) {
            return Promise.of(++count);
        }

        @Override
        public Promise<Integer> payLater(Promise<List<String>> payees) {
            return Promise.of(++count);
        }

        @Override
        public Promise<Integer> transfer(String from, String to) {
            return Promise.of(++count);
        }

        @Override
        public Promise<Integer> paid() {
            return Promise.of(count);
        }
    }

    /** What a block makes of the names that it walks. */
    enum Walk {
        CALLS,
        LIST,
        NESTED_LIST,
        PROMISED_LIST,
        LOOKUPS
    }

    private static final List<String> FIRST = List.of("ann", "bob", "carol");

    private World world;
    private SimulatedClient process;

    @ParameterizedTest
    @EnumSource
    void aRetryInAnotherOrderIsNeverToldThatItDidNotRun(Walk walk) {
        for (int version : List.of(Versions.V6, Versions.V7)) {
            start(version);
            int paid = attempt(walk, FIRST);

            assertFails(() -> attempt(walk, FIRST.reversed()), UNKNOWN, "KeyReused");
            assertThat(attempt(walk, FIRST)).isEqualTo(paid);
        }
    }

    @Test
    void norIsOneAfterTheRaise() {
        start(Versions.V6);
        attempt(Walk.CALLS, FIRST);
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Raise(Versions.V7))));
        world.run(Duration.ofSeconds(10));

        assertFails(() -> attempt(Walk.CALLS, FIRST.reversed()), UNKNOWN, "KeyReused");
    }

    @ParameterizedTest
    @EnumSource
    void aRequestWithAnotherItemDidNotRun(Walk walk) {
        start(Versions.V7);
        attempt(walk, FIRST);

        // A promise's value is not known to be in its only spelling.
        assertFails(
                () -> attempt(walk, List.of("ann", "bob", "dave")),
                walk == Walk.PROMISED_LIST ? UNKNOWN : NOT_RUN,
                "KeyReused");
    }

    @Test
    void theOrderOfArgumentsAlwaysCounts() {
        for (int version : List.of(Versions.V6, Versions.V7)) {
            start(version);
            once(client -> payroll(client, "ann").transfer("ann", "bob"));

            assertFails(() -> once(client -> payroll(client, "ann").transfer("bob", "ann")), NOT_RUN, "KeyReused");
        }
    }

    private void start(int version) {
        world = World.plan().regions("east").clusterVersion(version).start();
        process = world.clientProcess("payer", "east", options -> options.named("payer"));
        Client client = process.client();
        for (String name : List.of("ann", "bob", "carol", "dave")) {
            client.await(client.create(name, Payroll.class, Blueprint.of(Clerk.class)));
        }
    }

    private int attempt(Walk walk, List<String> names) {
        return once(client -> {
            Payroll payroll = payroll(client, "ann");
            return switch (walk) {
                case CALLS -> {
                    names.forEach(payroll::pay);
                    yield payroll.paid();
                }
                case LIST -> payroll.pay(names);
                case NESTED_LIST -> payroll.pay(List.of(Set.of(names)));
                case PROMISED_LIST -> payroll.payLater(client.promise(CompletableFuture.completedFuture(names)));
                case LOOKUPS -> {
                    Set<Payroll> payees = new HashSet<>();
                    names.forEach(name -> payees.add(payroll(client, name)));
                    yield payroll.pay(payees);
                }
            };
        });
    }

    private int once(Function<Client, Promise<Integer>> block) {
        Client client = process.restart();
        return client.await(client.once("wages", () -> block.apply(client)));
    }

    private static Payroll payroll(Client client, String name) {
        return client.lookup(name, Payroll.class);
    }
}
