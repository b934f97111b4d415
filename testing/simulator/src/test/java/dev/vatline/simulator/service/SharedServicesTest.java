package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deadline;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.service.ServiceProgram;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Vats share a service's attempts, and a call can have a deadline. */
class SharedServicesTest {
    interface Screening extends Remote {
        Promise<Integer> clear(int number, Remote payer);
    }

    interface Bank extends Remote {
        Promise<Void> submitBatch(int count);

        Promise<String> submit(int number, String lane);

        Promise<String> submitWithin(int number, String lane, long millis);

        Promise<Void> askWithin(Bank other);
    }

    interface BankSteps {
        Promise<String> describe(Promise<Integer> call);
    }

    static final class Branch extends Durable<BankSteps> implements Bank, BankSteps {
        @Override
        public Promise<String> describe(Promise<Integer> call) {
            return Promise.of(call.failure()
                    .map(failure -> failure.type() + " " + failure.certainty())
                    .orElse(CLEARED));
        }

        @Override
        public Promise<Void> submitBatch(int count) {
            IntStream.range(0, count).forEach(number -> submit(number, "payment-" + number));
            return Promise.done();
        }

        @Override
        public Promise<String> submit(int number, String lane) {
            Promise<Integer> call =
                    directory().service(NAME, Screening.class, lane).clear(number, this);
            return after(call).describe(call);
        }

        @Override
        public Promise<String> submitWithin(int number, String lane, long millis) {
            return Deadline.at(now().plusMillis(millis), () -> submit(number, lane));
        }

        @Override
        public Promise<Void> askWithin(Bank other) {
            return Deadline.at(now().plusSeconds(1), () -> other.submitBatch(0));
        }
    }

    private static final String NAME = "screening";
    private static final String CLEARED = "cleared";
    private static final String NOT_RUN = "ServiceGaveUp NOT_RUN";

    private final List<Integer> attempts = new ArrayList<>();
    private World world;
    private Client client;
    private boolean isNodeBehind;

    @Test
    void aVatsCallsDoNotWaitForAnothersBatch() {
        start(1, 1);
        Bank tokyo = bank("tokyo");
        Bank paris = bank("paris");
        client.await(tokyo.submitBatch(1000));
        world.run(Duration.ofSeconds(5));
        IntStream.range(0, 20).forEach(number -> paris.submit(-1 - number, "paris-" + number));
        world.run(Duration.ofSeconds(1));

        serve(Promise::of);
        world.runUntil(() -> attempts.size() == 1020);

        assertThat(attempts.subList(0, 60)).filteredOn(number -> number < 0).hasSize(20);
        assertThat(attempts.subList(0, 40)).filteredOn(number -> number >= 0).hasSizeGreaterThan(15);
    }

    @Test
    void aCallThatExpiresUnattemptedIsNotRunAndItsLaneGoesOn() {
        start(1, 1);
        Bank bank = bank("bank");
        Promise<String> first = bank.submitWithin(1, "a", 1000);
        Promise<String> patient = bank.submit(2, "a");
        Promise<String> behind = bank.submitWithin(3, "a", 1000);
        Promise<String> last = bank.submitWithin(4, "a", 3_600_000);
        world.run(Duration.ofSeconds(2));
        assertThat(first.get()).isEqualTo(NOT_RUN);
        assertThat(behind.get()).isEqualTo(NOT_RUN);

        serve(Promise::of);

        assertThat(client.await(patient)).isEqualTo(CLEARED);
        assertThat(client.await(last)).isEqualTo(CLEARED);
        assertThat(attempts).containsExactly(2, 4);
        world.run(Duration.ofSeconds(30));
        assertThat(world.census().continuations()).isZero();
        assertThat(world.census().failures()).isZero();
    }

    @Test
    void callsThatExpireBehindOthersLeaveTheBacklogAtOnce() {
        start(1, 1);
        client.await(client.frontDesk().configureService(NAME, ServicePolicy.DEFAULT.withBacklogBytes(5000)));
        Bank bank = bank("bank");
        for (int round = 0; round < 4; round++) {
            var _ = bank.submit(10 * round, "a");
            List<Promise<String>> timed = Stream.of(2000, 1000, 3000, 1500)
                    .map(millis -> bank.submitWithin(-1, "a", millis))
                    .toList();
            world.run(Duration.ofSeconds(4));
            assertThat(timed).map(Promise::get).containsOnly(NOT_RUN);
            assertThat(client.await(client.frontDesk().describeService(NAME)).waiting())
                    .isEqualTo(round + 1);
        }
        Promise<String> last = bank.submitWithin(40, "a", 3_600_000);

        serve(Promise::of);

        assertThat(client.await(last)).isEqualTo(CLEARED);
        assertThat(attempts).containsExactly(0, 10, 20, 30, 40);
        assertThat(client.await(client.frontDesk().describeService(NAME)).waiting())
                .isZero();
    }

    @Test
    void aCallThatCameBeforeTheRaiseAndExpiresBehindAnotherIsNeverAttempted() {
        start(plan(1, 1).clusterVersion(Versions.V6));
        Bank bank = bank("bank");
        var _ = bank.submit(1, "a");
        Promise<String> old = bank.submitWithin(2, "a", 20_000);
        world.run(Duration.ofSeconds(1));
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Raise(Versions.V7))))
                .expect(AdminReply.Done.class);
        world.run(Duration.ofSeconds(5));
        Promise<String> young = bank.submitWithin(3, "a", 30_000);
        Promise<String> last = bank.submit(4, "a");
        assertThat(List.of(old, young))
                .map(call -> client.await(call, Duration.ofMinutes(1)))
                .containsOnly(NOT_RUN);

        serve(Promise::of);

        assertThat(client.await(last)).isEqualTo(CLEARED);
        assertThat(attempts).containsExactly(1, 4);
        assertThat(client.await(client.frontDesk().describeService(NAME)).waiting())
                .isZero();
    }

    @Test
    void aCallThatExpiresAfterAnAttemptIsUnknownAndIsNotAttemptedAgain() {
        start(1, 1);
        serve(_ -> {
            throw new IllegalStateException("the list is down");
        });
        Promise<String> call = bank("bank").submitWithin(1, "a", 1000);
        world.run(Duration.ofSeconds(2));
        assertThat(call.get()).isEqualTo("ServiceGaveUp UNKNOWN");
        int before = attempts.size();

        world.run(Duration.ofMinutes(2));

        assertThat(attempts).isNotEmpty().hasSize(before);
    }

    @Test
    void anObjectThatIsNoServiceRefusesACallWithADeadline() {
        start(1, 1);
        Promise<Void> call = bank("bank").askWithin(bank("other"));

        world.runUntil(call::isSettled);

        assertThat(call.failure().orElseThrow().type()).isEqualTo("UnknownMethod");
    }

    @Test
    void aLaneGoesOnAfterItsServiceRanOnANodeThatHadNotHeardOfTheRaise() {
        start(plan(1, 1)
                .wrapKernels(
                        (id, rows, programs, settings) -> Kernel.open(id, rows, behindAtTimes(programs), settings)));
        Bank bank = bank("bank");
        Promise<String> first = bank.submit(1, "a");
        Promise<String> second = bank.submit(2, "a");
        world.run(Duration.ofSeconds(1));
        isNodeBehind = true;
        serve(Promise::of);
        world.runUntil(first::isSettled);

        isNodeBehind = false;
        world.run(Duration.ofSeconds(2));

        assertThat(attempts).containsExactly(1, 2);
        assertThat(second.get()).isEqualTo(CLEARED);
    }

    @Test
    void atVersionFiveADeadlineIsRefusedAndItsCallIsNotMade() {
        start(plan(1, 1).clusterVersion(Versions.V5));
        serve(Promise::of);
        Promise<String> call = bank("bank").submitWithin(1, "a", 1000);

        world.run(Duration.ofSeconds(2));

        assertThat(call.failure().orElseThrow().message()).contains("a call's deadline needs cluster version 6");
        assertThat(attempts).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void throughFaultsEveryCallEndsAndOneThatIsNotRunWasNeverAttempted(long seed) {
        start(seed, 3);
        SplittableRandom dice = new SplittableRandom(seed);
        List<Bank> banks = List.of(bank("tokyo"), bank("paris"), bank("lima"));
        serve(number -> {
            if (dice.nextBoolean()) {
                throw new IllegalStateException("the list is down");
            }
            return Promise.of(number);
        });
        var _ = world.injectFaults(Set.of(Fault.CRASH, Fault.RESET, Fault.PAUSE), Duration.ofSeconds(2));
        List<Promise<String>> calls = new ArrayList<>();
        for (int number = 0; number < 300; number++) {
            Bank bank = banks.get(dice.nextInt(banks.size()));
            String lane = "lane-" + dice.nextInt(6);
            calls.add(
                    dice.nextInt(4) == 0
                            ? bank.submit(number, lane)
                            : bank.submitWithin(number, lane, dice.nextInt(800)));
            world.run(Duration.ofMillis(dice.nextInt(40)));
        }
        world.heal();

        world.runUntil(() -> calls.stream().allMatch(Promise::isSettled));
        world.run(Duration.ofMinutes(2));

        List<Integer> notRun = IntStream.range(0, calls.size())
                .filter(number -> calls.get(number).get().equals(NOT_RUN))
                .boxed()
                .toList();
        assertThat(notRun).isNotEmpty().doesNotContainAnyElementsOf(attempts);
        assertThat(calls).anyMatch(call -> call.get().equals(CLEARED));
    }

    private void start(long seed, int replicas) {
        start(plan(seed, replicas));
    }

    private Plan plan(long seed, int replicas) {
        return World.plan().seed(seed).regions("east").nodesPerRegion(3).replicas(replicas);
    }

    /** While {@link #isNodeBehind}, the service's turns see the metadata from before the raise. */
    private Programs behindAtTimes(Programs programs) {
        Topology earlier = new Topology() {
            @Override
            public int shards() {
                return 1;
            }

            @Override
            public List<String> regions() {
                return List.of("east");
            }

            @Override
            public int clusterVersion() {
                return Versions.V5;
            }
        };
        var service = new ServiceProgram(earlier, 1 << 20, ServiceProgram.Posting.NONE);
        return delivery -> isNodeBehind && NAME.equals(delivery.vatName())
                ? service.run(delivery, _ -> null)
                : programs.run(delivery);
    }

    private void start(Plan plan) {
        world = plan.start();
        client = world.client("east");
        world.createService(NAME, ServicePolicy.DEFAULT);
    }

    private Bank bank(String name) {
        return client.await(client.create(name, Bank.class, Blueprint.of(Branch.class)));
    }

    private void serve(IntFunction<Promise<Integer>> answer) {
        var _ = world.clientProcess("worker", "east").client().serve(NAME, Screening.class, (number, _) -> {
            attempts.add(number);
            return answer.apply(number);
        });
    }
}
