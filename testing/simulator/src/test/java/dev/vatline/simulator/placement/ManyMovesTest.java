package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A kernel with more small vats than can move at once is retired. */
class ManyMovesTest {
    private static final int VATS = 2500;

    private record Sent(Promise<Long> answer, long expected) {}

    private World world;
    private Client client;
    private List<Tally> tallies;

    @Test
    void movingVatsShareCommitsAndSoLeaveByTheThousandInASecond() {
        retireAFullKernel(1);
        assertThat(world.runUntil(() -> world.kernel(2).isEmptied(), Duration.ofSeconds(1)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200, 300})
    void aBackupThatIsTakenMeanwhileHasEachVatOnce(int afterMillis, @TempDir Path folder) {
        retireAFullKernel(afterMillis);
        tallies.forEach(tally -> tally.count(1));
        world.runUntil(() -> world.kernel(2).moves().size() > 100);
        client.await(tallies.getLast().count(2));
        world.run(Duration.ofMillis(afterMillis / 10));

        World restored =
                plan(afterMillis).restoring(Backups.take(world, folder)).start();

        Client next = restored.client("east");
        List<Promise<Long>> counts = IntStream.range(0, VATS - 1)
                .mapToObj(n -> next.lookup("tally" + n, Tally.class).count(2))
                .toList();
        assertThat(counts.stream().map(next::await)).containsOnly(2L);
        next.close();
        restored.settle();
        restored.assertTablesEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void movingVatsCallsRunOnceAndInOrderThroughCrashes(long seed) {
        retireAFullKernel(seed);
        world.injectFaults(Set.of(Fault.CRASH, Fault.POWER_LOSS, Fault.RESET, Fault.PARTITION), Duration.ofMillis(150));
        long[] counts = new long[VATS];
        List<Sent> sent = new ArrayList<>();
        for (int round = 0; round < 400; round++) {
            for (int call = 0; call < 20; call++) {
                int vat = world.random().nextInt(1 + world.random().nextInt(VATS));
                sent.add(new Sent(tallies.get(vat).count(++counts[vat]), counts[vat]));
            }
            world.run(Duration.ofMillis(10));
        }
        world.heal();

        sent.forEach(call -> assertThat(client.await(call.answer)).isEqualTo(call.expected));
        world.settle();
        world.runUntil(() -> world.kernel(2).isEmptied());
        for (String last = ""; last != null; ) {
            List<Directory.Entry> page = client.await(client.list("", last, 1000));
            assertThat(page).extracting(Directory.Entry::kernel).doesNotContain(2);
            last = page.size() < 1000 ? null : page.getLast().name();
        }
        sent.clear();
        IntStream.range(0, VATS)
                .forEach(vat -> sent.add(new Sent(tallies.get(vat).count(++counts[vat]), counts[vat])));
        sent.forEach(call -> assertThat(client.await(call.answer)).isEqualTo(call.expected));
        client.close();
        world.settle();
        world.assertTablesEmpty();
    }

    private static Plan plan(long seed) {
        return World.plan().seed(seed).regions("east").nodesPerRegion(3).replicas(3);
    }

    private void retireAFullKernel(long seed) {
        world = plan(seed).start();
        client = world.clientProcess("teller", "east", options -> options.onKernel(0))
                .client();
        List<Tally> made = IntStream.range(0, VATS)
                .mapToObj(n -> Traffic.create(client, "tally" + n, 2))
                .toList();
        tallies = made.stream().map(client::await).toList();
        new Operator(world, "east").amend(new MetadataChange.Retire(List.of(2), ""));
    }
}
