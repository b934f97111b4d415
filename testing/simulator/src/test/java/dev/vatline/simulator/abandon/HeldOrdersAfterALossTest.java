package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.Shards;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A creation that waits in a pause outlasts the loss of its name's shard, and keeps its placement after the loss of its kernel. */
class HeldOrdersAfterALossTest {
    interface Account extends Remote {
        Promise<String> opening();
    }

    static final class Ledger extends Durable<Void> implements Account {
        private final String opening;

        Ledger(long deposit) {
            opening = deposit + " " + caller();
        }

        @Override
        public Promise<String> opening() {
            return Promise.of(opening);
        }
    }

    private static final Blueprint LEDGER = Blueprint.of(Ledger.class, 100L);

    private final Site site = Site.large();
    private final Client client = site.client;

    @BeforeEach
    void carryCallers() {
        site.amend(new MetadataChange.Callers(Grant.ALL, false, List.of()));
        site.world.run(Duration.ofSeconds(5));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachIsMadeWithItsCallerAfterItsShardIsLost(boolean resumesFirst) {
        String expected = client.await(
                client.create("sample", Account.class, LEDGER.onKernel(1)).opening());
        List<String> names = namesInShard(7, 120);
        pause(true);
        names.forEach(name -> order(name, LEDGER.onKernel(1)));
        site.world.run(Duration.ofSeconds(3));

        site.loseTheSouth();
        pause(!resumesFirst);
        site.repair();
        assertThat(listed()).hasSize(120);
        pause(false);

        for (String name : names) {
            assertThat(client.await(client.lookup(name, Account.class).opening()))
                    .isEqualTo(expected);
        }
        assertThat(listed()).map(Directory.Entry::kernel).hasSize(120).containsOnly(1);
    }

    @Test
    void noHeirRevivesOneThatWasCancelledOrMadeAndEnded() {
        List<String> names = namesInShard(7, 2);
        pause(true);
        names.forEach(name -> order(name, LEDGER.onKernel(1)));
        client.await(client.end(names.getFirst()));
        pause(false);
        client.await(client.lookup(names.getLast(), Account.class).opening());
        client.await(client.end(names.getLast()));

        site.abandonTheSouth();

        assertThat(listed()).isEmpty();
    }

    @Test
    void itKeepsItsPlacementOrFailsAfterItsKernelIsLost() {
        List<String> names = namesInShard(1, 21);
        pause(true);
        Account tied = client.create(names.getFirst(), Account.class, LEDGER.onKernel(7));
        names.stream().skip(1).forEach(name -> order(name, LEDGER.inRegion("south")));
        site.world.run(Duration.ofSeconds(3));
        assertThat(listed().stream().skip(1)).map(Directory.Entry::kernel).contains(7);

        site.abandon(7);

        assertThat(site.failureOf(tied.opening())).isEqualTo("NoSuchPlace");
        pause(false);
        site.world.run(Duration.ofSeconds(5));
        assertThat(listed()).map(Directory.Entry::region).hasSize(20).containsOnly("south");
    }

    private void order(String name, Blueprint blueprint) {
        var _ = client.create(name, Account.class, blueprint);
    }

    private void pause(boolean isPaused) {
        site.amend(new MetadataChange.Pause("acct/*", isPaused));
        site.world.run(Duration.ofSeconds(2));
    }

    private List<Directory.Entry> listed() {
        return client.await(client.list("acct/", "", 1000));
    }

    private List<String> namesInShard(int shard, int count) {
        return IntStream.iterate(1000, number -> number + 1)
                .mapToObj(number -> "acct/" + number)
                .filter(name -> Shards.numberOf(name, site.world) == shard)
                .limit(count)
                .toList();
    }
}
