package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.client.LanePosition;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.store.Space;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A caller's calls in one lane keep their order, however it comes by its references. */
class LanesTest {
    interface Bank extends Remote {
        Promise<Void> pay(int number);

        /** A call with a reference reaches the queue by a slower way. */
        void note(int number, Remote witness);

        void store(byte[] load);
    }

    interface Till extends Remote {
        Promise<Void> keep(boolean onlyItsObject);

        Promise<Void> drop();

        Promise<Void> payAfreshAndThenOnTheKept(int first);

        Promise<Void> pay(int number, boolean renews);

        void noteMany(int count);

        void carry(int bytes);
    }

    interface TillSteps {
        Promise<Void> unwrap();
    }

    static final class Payer extends Durable<TillSteps> implements Till, TillSteps {
        private @Nullable Bank kept;

        @Override
        public Promise<Void> keep(boolean onlyItsObject) {
            kept = lane();
            return onlyItsObject ? after(kept).unwrap() : Promise.done();
        }

        @Override
        public Promise<Void> unwrap() {
            kept = Promise.of(kept).get();
            return Promise.done();
        }

        @Override
        public Promise<Void> drop() {
            kept = null;
            return Promise.done();
        }

        @Override
        public Promise<Void> payAfreshAndThenOnTheKept(int first) {
            var _ = lane().pay(first);
            return kept.pay(first + 1);
        }

        @Override
        public Promise<Void> pay(int number, boolean renews) {
            return (renews ? directory().renewService(NAME, Bank.class, "a") : lane()).pay(number);
        }

        @Override
        public void noteMany(int count) {
            IntStream.range(0, count).forEach(number -> lane().note(number, this));
        }

        @Override
        public void carry(int bytes) {
            lane().store(new byte[bytes]);
        }

        private Bank lane() {
            return directory().service(NAME, Bank.class, "a");
        }
    }

    private static final String NAME = "bank";
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final int MANY = 200;

    private final List<Integer> paid = new ArrayList<>();
    private final List<LanePosition> positions = new ArrayList<>();
    private World world = World.plan().regions("east").start();
    private Client client = world.client("east");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVatThatHoldsALaneIsGivenItAgainAlsoAfterAMoveAndACrash(boolean holdsOnlyItsObject) {
        Till till = start(ServicePolicy.DEFAULT);
        client.await(till.keep(holdsOnlyItsObject));
        world.settle();
        client.await(till.payAfreshAndThenOnTheKept(0));
        client.await(client.frontDesk().move(Move.to("till", 2, Move.Authority.FORCED)));
        world.settle();
        world.leaderOf(2).crash();
        client.await(till.payAfreshAndThenOnTheKept(2));
        world.heal();
        client.await(till.drop());
        world.settle();

        assertThat(paid).containsExactly(0, 1, 2, 3);
        assertNothingIsLeft();
    }

    @Test
    void aVatThatHasLetALaneGoFollowsItsCallsThatAreOnTheirWay() {
        Till till = start(ServicePolicy.DEFAULT);
        till.noteMany(MANY);
        client.await(till.pay(MANY, false));

        assertThat(paid).hasSize(MANY + 1).isSorted();
        assertNothingIsLeft();
    }

    @Test
    void aClientThatHasReleasedALaneFollowsItsCallsThatAreOnTheirWay() {
        Till witness = start(ServicePolicy.DEFAULT);
        Bank first = lane();
        IntStream.range(0, MANY).forEach(number -> first.note(number, witness));
        client.release(first);
        client.awaitSaved();
        client.await(lane().pay(MANY));

        assertThat(paid).hasSize(MANY + 1).isSorted();
        assertNothingIsLeft();
    }

    @Test
    void aKeyedBlockThatAsksForItsLaneKeepsTheOrderAndItsFingerprint() {
        start(ServicePolicy.DEFAULT);
        var process = world.clientProcess("named", "east", options -> options.named("n"));
        client = process.client();
        Bank kept = client.await(lane());
        Promise<Void> first = client.once("key", () -> lane().pay(0));
        client.await(kept.pay(1));
        client.await(first);
        client = process.restart();
        client.await(client.once("key", () -> lane().pay(0)));

        assertThat(paid).containsExactly(0, 1);
    }

    @Test
    void oneHoldersReleaseLeavesAnothersReferenceWhole() {
        start(ServicePolicy.DEFAULT);
        Bank kept = lane();
        client.release(client.await(lane()));
        client.release(lane());
        world.settle();
        client.await(kept.pay(0));

        assertThat(paid).containsExactly(0);
    }

    @Test
    void aVatThatIsAskedForAsAServiceIsCalledAsUsual() {
        start(ServicePolicy.DEFAULT);
        Till till = client.service("till", Till.class, "a");
        client.await(till.pay(0, false));
        world.settle();
        client.await(client.service("till", Till.class, "a").pay(1, false));
        client.await(client.await(client.lookup("till", Till.class)).pay(2, false));
        client.release(till);
        world.settle();
        client.await(client.await(client.lookup("till", Till.class)).pay(3, false));

        assertThat(paid).containsExactly(0, 1, 2, 3);
        assertThat(world.census().failures()).isZero();
    }

    @Test
    void aVatsBrokenLaneStaysBrokenUntilItIsRenewed() {
        Till till = start(ServicePolicy.DEFAULT.withBacklogBytes(1));
        client.await(till.keep(false));
        assertThat(failureOf(till.payAfreshAndThenOnTheKept(0))).isEqualTo("ServiceFull");
        world.settle();

        assertThat(failureOf(till.pay(2, false))).isEqualTo("ServiceFull");
        client.await(till.pay(3, true));
        assertThat(paid).containsExactly(0, 3);
        assertThat(world.census().failures()).isZero();
    }

    @Test
    void aCallThatFillsItsConnectionBreaksNoLaneSinceNoneOfTheProgramsWasRefused() {
        Caps low = new Caps(8 << 10, 16 << 10, Long.MAX_VALUE, 50_000, 100_000);
        world = World.plan()
                .regions("east")
                .settings(Settings.DEFAULT.with(low))
                .start();
        client = world.client("east");
        Till till = start(ServicePolicy.DEFAULT);
        client.await(till.keep(false));
        world.settle();
        till.carry(64 << 10);
        world.settle();

        assertThat(failureOf(till.pay(0, false))).isEqualTo("none");
    }

    @Test
    void aRequestThatFoundNoServiceIsAskedAgain() {
        Till till = client.create("till", Till.class, Blueprint.of(Payer.class));
        client.await(till.keep(false));
        assertThat(failureOf(till.pay(0, false))).isEqualTo("NoSuchVat");
        assertThat(failureOf(lane().pay(0))).isEqualTo("NoSuchVat");
        serve(ServicePolicy.DEFAULT);
        client.await(till.pay(1, false));
        client.await(lane().pay(2));

        assertThat(paid).containsExactly(1, 2);
        assertThat(world.census().failures()).isZero();
    }

    @Test
    void nothingIsLabelledWhileTheLastReleaseMayTakeOver() {
        world = World.plan().regions("east").clusterVersion(5).start();
        client = world.client("east");
        Till till = start(ServicePolicy.DEFAULT);
        client.await(till.keep(false));
        client.await(till.pay(0, false));

        assertThat(labelsIn(world)).isZero();
    }

    @Test
    void positionsRisePastAServiceThatIsCreatedAgain() {
        start(ServicePolicy.DEFAULT);
        IntStream.range(0, 3).mapToObj(lane()::pay).toList().forEach(client::await);
        client.await(client.end(NAME));
        serve(ServicePolicy.DEFAULT);
        client.await(client.renewService(NAME, Bank.class, "a").pay(3));

        assertThat(positions).extracting(LanePosition::lane).containsOnly("a");
        assertThat(positions)
                .extracting(LanePosition::number)
                .hasSize(4)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    /** No node can tell such an attempt from one that never ends. */
    @Test
    void aReceiverCanRefuseAnAttemptThatTakesEffectAfterItWasGivenUp() {
        world.createService(NAME, ServicePolicy.DEFAULT.withTimeout(SECOND).withAttempts(1));
        Client process = world.client("east");
        Map<String, Long> highest = new HashMap<>();
        List<Integer> refused = new ArrayList<>();
        process.serve(NAME, Bank.class, paying(number -> {
            LanePosition position = process.lanePosition();
            var done = new CompletableFuture<Void>();
            world.after(SECOND.multipliedBy(number == 0 ? 120 : 0), () -> {
                boolean isLate = highest.merge(position.lane(), position.number(), Math::max) > position.number();
                (isLate ? refused : paid).add(number);
                done.complete(null);
            });
            return process.promise(done);
        }));
        Promise<Void> slow = lane().pay(0);
        var _ = lane().pay(1);
        world.run(SECOND.multipliedBy(122));

        assertThat(slow.failure().map(Failure::certainty)).contains(Failure.Certainty.UNKNOWN);
        assertThat(paid).containsExactly(1);
        assertThat(refused).containsExactly(0);
    }

    private Till start(ServicePolicy policy) {
        serve(policy);
        return client.await(
                client.create("till", Till.class, Blueprint.of(Payer.class).onKernel(0)));
    }

    private void serve(ServicePolicy policy) {
        world.createService(NAME, policy);
        Client process = world.client("east");
        process.serve(NAME, Bank.class, paying(number -> {
            paid.add(number);
            positions.add(process.lanePosition());
            return Promise.done();
        }));
    }

    private static Bank paying(IntFunction<Promise<Void>> method) {
        return new Bank() {
            @Override
            public Promise<Void> pay(int number) {
                return method.apply(number);
            }

            @Override
            public void note(int number, Remote witness) {
                var _ = pay(number);
            }

            @Override
            public void store(byte[] load) {}
        };
    }

    private Bank lane() {
        return client.service(NAME, Bank.class, "a");
    }

    private String failureOf(Promise<?> result) {
        world.runUntil(result::isSettled);
        return result.failure().map(Failure::type).orElse("none");
    }

    private void assertNothingIsLeft() {
        world.settle();
        assertThat(labelsIn(world)).isZero();
        client.await(client.end(NAME));
        client.close();
        world.assertTablesEmpty();
        assertThat(world.census().failures()).isZero();
    }

    static long labelsIn(World world) {
        return world.kernelIds().stream()
                .flatMap(kernel -> world.allRows(kernel).stream())
                .filter(row -> row.key()[0] == Space.LABELS.code())
                .count();
    }
}
