package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.charter.Quota;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.values.service.ServicePolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What becomes of a caller's lane when it breaks, and of callers that never call {@code renewService}. */
class BrokenLanesTest {
    interface Bank extends Remote {
        Promise<Void> pay(int number, byte[] load);
    }

    /** What a program does with its reference after a failure. */
    enum Habit {
        NEVER_KEEPS,
        DROPS,
        OVERWRITES
    }

    interface Till extends Remote {
        Promise<Void> keep();

        Promise<Void> drop();

        Promise<Void> pay(int first, int count, int bytes);

        Promise<Void> mendAndPay(int number);

        /** Tries again at once, until the call succeeds or the tries are spent. */
        Promise<Void> insist(Habit habit, int number, int tries);

        Promise<Void> hoard(int bytes);
    }

    interface TillSteps {
        Promise<Void> tried(Promise<Void> result, Habit habit, int number, int tries);
    }

    static final class Payer extends Durable<TillSteps> implements Till, TillSteps {
        private @Nullable Bank kept;
        private byte[] hoard = {};

        @Override
        public Promise<Void> keep() {
            kept = lane();
            return Promise.done();
        }

        @Override
        public Promise<Void> drop() {
            kept = null;
            return Promise.done();
        }

        @Override
        public Promise<Void> pay(int first, int count, int bytes) {
            return IntStream.range(first, first + count)
                    .mapToObj(number -> lane().pay(number, new byte[bytes]))
                    .toList()
                    .getLast();
        }

        @Override
        public Promise<Void> mendAndPay(int number) {
            renew(kept);
            return pay(number, 1, 0);
        }

        @Override
        public Promise<Void> insist(Habit habit, int number, int tries) {
            Bank bank = kept == null ? lane() : kept;
            kept = habit == Habit.NEVER_KEEPS ? null : bank;
            Promise<Void> result = bank.pay(number, new byte[0]);
            return after(result).tried(result, habit, number, tries - 1);
        }

        @Override
        public Promise<Void> tried(Promise<Void> result, Habit habit, int number, int tries) {
            if (result.succeeded() || tries == 0) {
                return result;
            }
            kept = habit == Habit.OVERWRITES ? lane() : null;
            return insist(habit, number, tries);
        }

        @Override
        public Promise<Void> hoard(int bytes) {
            hoard = new byte[hoard.length + bytes];
            return Promise.done();
        }

        private Bank lane() {
            return directory().service(NAME, Bank.class, "a");
        }
    }

    private static final String NAME = "bank";
    private static final int TRIES = 100;

    private final List<Integer> paid = new ArrayList<>();
    private final List<Long> positions = new ArrayList<>();
    private World world;
    private Client client;
    private Till till;

    @ParameterizedTest
    @EnumSource
    void aVatThatAsksAgainAfterEachFailureReachesAServiceThatWasCreatedAgain(Habit habit) {
        start(plan(), ServicePolicy.DEFAULT);
        client.await(till.keep());
        world.settle();
        client.await(client.end(NAME));
        world.createService(NAME, ServicePolicy.DEFAULT);
        serve();

        assertThatAllInsistWithSuccess(habit, 5);
    }

    @ParameterizedTest
    @EnumSource
    void aVatThatAsksAgainAfterEachFailureGoesOnOnceTheBacklogHasRoom(Habit habit) {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        serve();
        client.await(till.keep());
        assertThat(failureOf(till.pay(0, 2, 0))).isEqualTo("ServiceFull");
        world.settle();

        assertThatAllInsistWithSuccess(habit, 1);
    }

    @ParameterizedTest
    @EnumSource
    void aVatThatAsksAgainAfterEachFailureGoesOnAfterACut(Habit habit) {
        cutTheLane();

        assertThatAllInsistWithSuccess(habit, 5);
    }

    @Test
    void aCutLaneStaysBrokenWhileItIsHeldUntilItIsMended() {
        cutTheLane();
        List<Integer> before = List.copyOf(paid);
        for (int round = 0; round < 3; round++) {
            assertThat(failureOf(till.pay(100, 1, 0))).isEqualTo("ConnectionCut");
            world.settle();
        }
        assertThat(paid).isEqualTo(before).isSorted();
        client.await(till.mendAndPay(101));
        client.await(till.pay(102, 1, 0));
    }

    @Test
    void aRefusedLaneStaysBrokenWhileItIsHeldHoweverOftenItIsAskedFor() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        serve();
        client.await(till.keep());
        assertThat(failureOf(till.pay(0, 2, 0))).isEqualTo("ServiceFull");
        for (int round = 0; round < 5; round++) {
            world.settle();
            assertThat(failureOf(till.pay(2, 1, 0))).isEqualTo("ServiceFull");
        }
        assertThat(paid).containsExactly(0);
    }

    @Test
    void aClientThatAlwaysHasAResultOfServiceReachesAServiceThatWasCreatedAgain() {
        start(plan(), ServicePolicy.DEFAULT);
        Bank bank = client.await(client.service(NAME, Bank.class, "a"));
        client.await(client.end(NAME));
        world.createService(NAME, ServicePolicy.DEFAULT);
        serve();
        for (int tries = 0;
                tries < TRIES && !failureOf(bank.pay(0, new byte[0])).isEmpty();
                tries++) {
            Bank next = client.service(NAME, Bank.class, "a");
            client.release(bank);
            bank = next;
        }

        assertThat(paid).containsExactly(0);
    }

    @Test
    void aLaneKeepsItsOrderAndItsPositionsRiseAfterARestore(@TempDir Path folder) {
        start(plan(), ServicePolicy.DEFAULT);
        client.await(till.keep());
        var _ = till.pay(0, 50, 0);
        client.awaitSaved();
        Restore backup = Backups.take(world, folder);
        serve();
        client.await(till.pay(50, 50, 0));
        long highest = positions.getLast();
        paid.clear();

        world = plan().seed(2).startingAt(world.now()).restoring(backup).start();
        client = world.client("east");
        till = client.lookup("till", Till.class);
        serve();
        client.await(till.pay(50, 1, 0));

        assertThat(paid).isEqualTo(IntStream.rangeClosed(0, 50).boxed().toList());
        assertThat(positions.getLast()).isGreaterThan(highest);
        assertNothingIsLeft();
    }

    @Test
    void aFullVatCanCallALaneAndLetItGo() {
        start(plan(), ServicePolicy.DEFAULT);
        serve();
        client.await(till.hoard(256 << 10));
        limit("till", 128 << 10);
        assertThat(failureOf(till.hoard(1 << 10))).isEqualTo("OverQuota");
        client.await(till.pay(0, 3, 0));

        assertThat(paid).containsExactly(0, 1, 2);
        assertNothingIsLeft();
    }

    private void cutTheLane() {
        Caps low = new Caps(8 << 10, 16 << 10, Long.MAX_VALUE, 50_000, 100_000);
        start(plan().settings(Settings.DEFAULT.with(low)), ServicePolicy.DEFAULT);
        serve();
        client.await(till.keep());
        world.settle();
        assertThat(failureOf(till.pay(0, 20, 8 << 10))).isEqualTo("ConnectionCut");
        world.settle();
    }

    private void assertThatAllInsistWithSuccess(Habit habit, int callers) {
        paid.clear();
        List<Promise<Void>> results = IntStream.range(0, callers)
                .mapToObj(number -> till.insist(habit, number, TRIES))
                .toList();

        assertThat(results).map(this::failureOf).containsOnly("");
        assertThat(paid).hasSize(callers).doesNotHaveDuplicates();
        assertNothingIsLeft();
    }

    private void assertNothingIsLeft() {
        client.await(till.drop());
        world.settle();
        assertThat(LanesTest.labelsIn(world)).isZero();
    }

    private void limit(String vat, int bytes) {
        world.await(world.operator("east").ask(new AdminRequest.Amend(new Amendment.Limit(new Quota(vat, bytes)))))
                .expect(AdminReply.Done.class);
        world.run(Duration.ofSeconds(1));
    }

    private static Plan plan() {
        return World.plan().regions("east");
    }

    private void start(Plan plan, ServicePolicy policy) {
        world = plan.start();
        client = world.client("east");
        world.createService(NAME, policy);
        till = client.await(
                client.create("till", Till.class, Blueprint.of(Payer.class).onKernel(0)));
    }

    private void serve() {
        Client process = world.client("east");
        process.serve(NAME, Bank.class, (number, _) -> {
            paid.add(number);
            positions.add(process.lanePosition().number());
            return Promise.done();
        });
    }

    private String failureOf(Promise<?> result) {
        world.runUntil(result::isSettled);
        return result.failure().map(Failure::type).orElse("");
    }
}
