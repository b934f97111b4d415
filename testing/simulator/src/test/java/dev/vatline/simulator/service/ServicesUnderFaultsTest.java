package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServiceInfo;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Vats call a service while nodes fail, workers die and the service moves. The outside's own record decides what was right. */
class ServicesUnderFaultsTest {
    private static final int LANES = 6;
    private static final int ROUNDS = 60;
    private static final List<String> REGIONS = List.of("east", "west");

    interface Outside extends Remote {
        Promise<UUID> apply(int lane, int number);
    }

    interface Sender extends Remote {
        Promise<String> send(int number);
    }

    interface SenderSteps {
        Promise<String> tell(Promise<UUID> answer);
    }

    static final class SendingVat extends Durable<SenderSteps> implements Sender, SenderSteps {
        private final int lane;
        private final Outside outside;

        SendingVat(int lane) {
            this.lane = lane;
            outside = directory().service("outside", Outside.class, "lane " + lane);
        }

        @Override
        public Promise<String> send(int number) {
            Promise<UUID> answer = outside.apply(lane, number);
            return after(answer).tell(answer);
        }

        @Override
        public Promise<String> tell(Promise<UUID> answer) {
            return Promise.of(answer.failure()
                    .map(it -> it.certainty() + " " + it.type())
                    .orElseGet(() -> answer.get().toString()));
        }
    }

    private record Call(int lane, int number) {}

    /** Each call's keys, in the order of the calls' first attempts. */
    private final Map<Call, Set<UUID>> record = new LinkedHashMap<>();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachAnswerAndEachCertaintyAgreesWithTheOutside(long seed) {
        World world = World.plan().seed(seed).regions("east", "west").start();
        SplittableRandom dice = world.random();
        boolean givesUp = seed % 2 == 0;
        world.createService(
                "outside",
                ServicePolicy.DEFAULT
                        .withConcurrency(4)
                        .givingUpAfter(givesUp ? Duration.ofSeconds(4) : null)
                        .withAttempts(givesUp ? 3 : null));
        Client client = world.client("east");
        List<Sender> senders = IntStream.range(0, LANES)
                .mapToObj(lane -> client.create("sender-" + lane, Sender.class, Blueprint.of(SendingVat.class, lane)))
                .toList();
        List<SimulatedClient> workers = IntStream.range(0, 3)
                .mapToObj(number -> world.clientProcess("worker-" + number, REGIONS.get(number % 2)))
                .toList();
        workers.forEach(worker -> serve(worker, dice));

        world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofSeconds(2));
        Map<Call, Promise<String>> results = new LinkedHashMap<>();
        for (int round = 0; round < ROUNDS; round++) {
            for (int lane = 0; lane < LANES; lane++) {
                results.put(new Call(lane, round), senders.get(lane).send(round));
            }
            if (dice.nextInt(6) == 0) {
                SimulatedClient worker = workers.get(dice.nextInt(workers.size()));
                worker.restart();
                serve(worker, dice);
            } else if (dice.nextInt(12) == 0) {
                var _ = client.future(
                        client.frontDesk().move(Move.to("outside", dice.nextInt(6), Move.Authority.FORCED)));
            }
            world.run(Duration.ofMillis(dice.nextInt(800)));
        }
        world.heal();

        results.values().forEach(client::await);
        world.settle();
        results.forEach((call, result) -> {
            Set<UUID> keys = record.getOrDefault(call, Set.of());
            assertThat(keys).hasSizeLessThan(2);
            if (givesUp && result.get().equals("NOT_RUN ServiceGaveUp")) {
                assertThat(keys).isEmpty();
            } else if (givesUp && result.get().equals("UNKNOWN ServiceGaveUp")) {
                record.remove(call);
            } else {
                assertThat(keys).map(UUID::toString).containsExactly(result.get());
            }
        });
        assertThat(record).isNotEmpty();
        record.keySet().stream()
                .collect(Collectors.groupingBy(Call::lane))
                .values()
                .forEach(lane -> assertThat(lane).map(Call::number).isSorted());
        assertThat(client.await(client.frontDesk().describeService("outside")))
                .extracting(ServiceInfo::waiting, ServiceInfo::running)
                .containsExactly(0L, 0);
        assertThat(world.census().parkedTurns()).isZero();
    }

    private void serve(SimulatedClient process, SplittableRandom dice) {
        Client client = process.client();
        client.serve(
                "outside",
                Outside.class,
                (lane, number) -> {
                    UUID key = client.callId();
                    record.computeIfAbsent(new Call(lane, number), _ -> new HashSet<>())
                            .add(key);
                    if (dice.nextInt(10) == 0) {
                        throw new IllegalStateException("the reply was lost");
                    }
                    var answer = new CompletableFuture<UUID>();
                    process.loop().schedule(dice.nextInt(50_000_000), () -> answer.complete(key));
                    return dice.nextBoolean() ? Promise.of(key) : client.promise(answer);
                },
                2);
    }
}
