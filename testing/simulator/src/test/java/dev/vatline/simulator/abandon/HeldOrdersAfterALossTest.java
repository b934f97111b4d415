package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A creation that waits in a pause outlasts the loss of every kernel but the one that it is listed in. */
class HeldOrdersAfterALossTest {
    interface Account extends Remote {
        Promise<String> opening();
    }

    static final class Ledger extends Durable<Void> implements Account {
        private final String opening;

        Ledger(long deposit) {
            if (deposit < 0) {
                throw new Refusal("overdrawn");
            }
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

    /** The name's shard, the kernel that it is ordered in, and the one that it is moved to. Kernels 6 to 8 are lost. */
    @ParameterizedTest
    @CsvSource({"7, 7, 1", "7, 4, 1", "4, 7, 1", "7, 8, 1", "1, 7, 1"})
    void itSurvivesWithItsCallerInTheKernelThatItWasMovedTo(int shard, int first, int last) {
        String expected = client.await(
                client.create("sample", Account.class, LEDGER.onKernel(1)).opening());
        String name = namesInShard(shard, 1).getFirst();
        pause(true);
        order(name, LEDGER.onKernel(first));
        site.move(name, last);

        site.abandonTheSouth();

        assertThat(listed()).map(entry -> entry.name() + " " + entry.kernel()).containsExactly(name + " " + last);
        pause(false);
        assertThat(client.await(client.lookup(name, Account.class).opening())).isEqualTo(expected);
        assertThat(listed()).map(Directory.Entry::kernel).containsExactly(last);
        client.await(client.end(name));
    }

    @ParameterizedTest
    @CsvSource({"1, 7, 7", "1, 4, 7", "7, 4, 7", "7, 7, 7"})
    void itIsLostWithItsKernelAndItsCreatorIsToldAndItsNameIsFree(int shard, int first, int last) {
        String name = namesInShard(shard, 1).getFirst();
        pause(true);
        Account account = client.create(name, Account.class, LEDGER.onKernel(first));
        site.move(name, last);

        site.abandonTheSouth();

        assertThat(site.failureOf(Promise.of(account))).isEqualTo("Abandoned");
        assertThat(listed()).isEmpty();
        pause(false);
        client.await(client.create(name, Account.class, LEDGER.onKernel(1)).opening());
    }

    @Test
    void oneThatWasMovedToALostKernelIsNotListedThere() {
        String name = namesInShard(1, 1).getFirst();
        pause(true);
        order(name, LEDGER.onKernel(4));
        site.move(name, 7);

        site.abandonTheSouth();

        assertThat(listed()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7})
    void aConstructorThatRefusesInAnotherKernelLeavesNoNameAndNoVat(int shard) {
        String name = namesInShard(shard, 1).getFirst();
        pause(true);
        order(name, Blueprint.of(Ledger.class, -1L).onKernel(4));
        site.move(name, 2);
        site.abandonTheSouth();
        long vats = site.world.census().vats();

        pause(false);
        site.world.run(Duration.ofSeconds(3));

        assertThat(listed()).isEmpty();
        assertThat(site.world.census().vats()).isEqualTo(vats - 1);
    }

    @Test
    @ExpectedToFail(
            value = "only the lost builder would have heard of the refusal",
            withExceptions = AssertionError.class)
    void aConstructorThatRefusesAfterItsBuilderIsLostFreesItsName() {
        String name = namesInShard(1, 1).getFirst();
        pause(true);
        order(name, Blueprint.of(Ledger.class, -1L).onKernel(7));
        site.move(name, 2);
        site.abandonTheSouth();

        pause(false);
        site.world.run(Duration.ofSeconds(3));

        assertThat(listed()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"7, 4", "4, 7", "1, 4"})
    void oneThatWasMovedCanBeEndedAfterALossAndBeforeTheResume(int shard, int first) {
        String name = namesInShard(shard, 1).getFirst();
        pause(true);
        order(name, LEDGER.onKernel(first));
        site.move(name, 2);
        site.abandonTheSouth();

        client.await(client.end(name));
        order(name, Blueprint.of(Ledger.class, 5L).onKernel(1));
        pause(false);

        assertThat(client.await(client.lookup(name, Account.class).opening())).startsWith("5 ");
        assertThat(listed()).hasSize(1);
    }

    /** The loss comes at each stage of the move. */
    @ParameterizedTest
    @CsvSource({"7, 1", "1, 7"})
    void eachThatIsMovingAtTheLossIsEitherListedAndMadeOrGoneAndReported(int first, int last) {
        List<String> names = namesInShard(4, 40);
        pause(true);
        List<Account> accounts = names.stream()
                .map(name -> client.create(name, Account.class, LEDGER.onKernel(first)))
                .toList();
        site.world.run(Duration.ofSeconds(2));
        for (String name : names) {
            var _ = site.startMove(name, last);
            site.world.run(Duration.ofMillis(20));
        }

        site.abandonTheSouth();
        pause(false);

        List<String> kept = listed().stream().map(Directory.Entry::name).toList();
        assertThat(kept).isNotEmpty().hasSizeLessThan(names.size()).isSubsetOf(names);
        for (int i = 0; i < names.size(); i++) {
            if (kept.contains(names.get(i))) {
                client.await(client.lookup(names.get(i), Account.class).opening());
            } else {
                assertThat(site.failureOf(Promise.of(accounts.get(i)))).isEqualTo("Abandoned");
            }
        }
        assertThat(site.world.census().vats()).isEqualTo(kept.size());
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
