package dev.vatline.simulator.names;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.World;
import dev.vatline.simulator.names.Clerk.Use;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Clerks open accounts and pass their names on, while they are moved. Odd seeds have every fault, and even seeds only bad weather. */
class NamesStormTest {
    private static final int CLERKS = 6;
    private static final int ROUNDS = 80;

    /** {@code -Dseeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRequestByNameFindsItsVatUnlessItSaysThatAKernelWasSilentAndEveryMissEnds(long seed) {
        boolean isStormy = seed % 2 == 1;
        World world = (seed % 4 < 2
                        ? World.plan().regions("east")
                        : World.plan().nodesPerRegion(2).replicas(1))
                .seed(seed)
                .start();
        SplittableRandom random = world.random().split();
        Client client = world.client("east");
        int kernels = world.kernelIds().size();
        List<Clerk> clerks = IntStream.range(0, CLERKS)
                .mapToObj(i ->
                        client.await(client.create("clerk-" + i, Clerk.class, Clerk.Saved.NEW.onKernel(i % kernels))))
                .toList();
        List<Promise<Void>> uses = new ArrayList<>();
        List<Promise<Void>> misses = new ArrayList<>();
        List<Promise<List<Promise<Void>>>> earlyUses = new ArrayList<>();
        List<Promise<List<Promise<Void>>>> reopenings = new ArrayList<>();

        world.injectFaults(isStormy ? EnumSet.allOf(Fault.class) : EnumSet.of(Fault.WEATHER), Duration.ofMillis(500));
        for (int round = 0; round < ROUNDS; round++) {
            List<Clerk> way = random.ints(1 + random.nextInt(3), 0, CLERKS)
                    .mapToObj(clerks::get)
                    .toList();
            Use use = List.of(Use.values()).get(random.nextInt(Use.values().length));
            int lists = random.nextInt(20) == 0 ? 300 : 0;
            // An end can pass another caller's creation.
            Use later = use == Use.END ? Use.PAY : use;
            uses.add(clerks.get(random.nextInt(CLERKS)).open(lists, "account-" + round, way, later));
            misses.add(way.getFirst().pass("missing-" + random.nextInt(5), List.of(), Use.PAY));
            earlyUses.add(way.getLast().useThenOpen("late-" + round, use));
            reopenings.add(clerks.get(round % CLERKS).endThenReopen(lists, "reopened-" + round, way));
            if (random.nextInt(10) == 0) {
                client.frontDesk()
                        .move(Move.to(
                                "clerk-" + random.nextInt(CLERKS), random.nextInt(kernels), Move.Authority.FORCED));
            }
            world.run(Duration.ofMillis(50));
        }
        world.heal();

        for (int round = 0; round < ROUNDS; round++) {
            Promise<Void> use = uses.get(round);
            world.runUntil(use::isSettled);
            assertThat(use.failure().filter(failure -> !(isStormy && isInDoubt(failure))))
                    .as("account-" + round)
                    .isEmpty();
            List<Promise<Void>> early = client.await(earlyUses.get(round));
            client.await(early.getLast());
            for (Promise<Void> miss : List.of(misses.get(round), early.getFirst())) {
                world.runUntil(miss::isSettled);
                assertThat(miss.failure()).map(Failure::type).contains("NoSuchVat");
            }
            List<Promise<Void>> reopening = client.await(reopenings.get(round));
            client.await(reopening.getLast());
            world.runUntil(reopening.getFirst()::isSettled);
            assertThat(reopening.getFirst().failure().map(Failure::type).orElse("ended"))
                    .as("reopened-" + round)
                    .isIn("NoSuchVat", "EndOvertaken");
        }
    }

    private static boolean isInDoubt(Failure failure) {
        return failure.type().equals("NoSuchVat") && failure.message().contains("does not answer");
    }
}
