package dev.vatline.examples.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.client.Client;
import dev.vatline.examples.Crashes;
import dev.vatline.examples.settlement.Account.Position;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettlementTest {
    private World world;
    private Client client;
    private Bank west;
    private Bank south;
    private Account ann;

    private void start(Plan plan) {
        world = plan.start();
        client = world.client("east");
        west = client.await(
                client.create("west", Bank.class, Blueprint.of(Branch.class).onKernel(Crashes.WEST)));
        south = client.await(
                client.create("south", Bank.class, Blueprint.of(Branch.class).onKernel(Crashes.SOUTH)));
        ann = client.await(west.open("ann"));
        client.await(ann.deposit(500));
        world.settle();
    }

    private Failure failureOf(Promise<?> promise) {
        return catchThrowableOfType(Failure.class, () -> client.await(promise));
    }

    @Test
    void paysIntoAnAccountThatIsOpenedLater() {
        start(World.plan());
        Promise<Long> first = ann.pay(south.whenOpened("bob"), 200);
        Promise<Long> second = ann.pay(south.whenOpened("bob"), 1);
        world.skip(Duration.ofHours(1));
        assertThat(client.await(ann.position())).isEqualTo(new Position(299, 201, 0));

        Account bob = south.open("bob");

        assertThat(client.await(first)).isEqualTo(299);
        assertThat(client.await(second)).isEqualTo(299);
        assertThat(client.await(bob.history(10))).containsExactlyInAnyOrder(200L, 1L);
        Crashes.assertAtRest(world);
    }

    @Test
    void refundsWhenTheDepositDidNotRun() {
        start(World.plan());
        Failure failure = failureOf(ann.pay(south.account("nobody"), 200));

        assertThat(failure.type()).isEqualTo("Refunded");
        assertThat(failure.message()).isEqualTo("nobody has no account at south");
        assertThat(client.await(ann.history(10))).containsExactly(500L, -200L, 200L);
        Crashes.assertAtRest(world);
    }

    @Test
    void refundsWhenTheDepositWasRefused() {
        start(World.plan());
        Account bob = south.open("bob");
        bob.close();

        assertThat(failureOf(ann.pay(bob, 200)).type()).isEqualTo("Refunded");
        assertThat(client.await(ann.position())).isEqualTo(new Position(500, 0, 0));
        Crashes.assertAtRest(world);
    }

    @Test
    void doesNotRefundADepositThatRanAndThenFailed() {
        start(World.plan());
        Account grabber = client.create("grabber", Account.class, Blueprint.of(Grabber.class, south));

        assertThat(failureOf(ann.pay(grabber, 200)).type()).isEqualTo("InDoubt");
        assertThat(client.await(grabber.position()).balance()).isEqualTo(200);
        assertThat(client.await(ann.position())).isEqualTo(new Position(300, 0, 200));
        Crashes.assertAtRest(world);
    }

    @ParameterizedTest
    @ValueSource(longs = {501, 0, -1, Long.MIN_VALUE})
    void refusesAPaymentThatTheBalanceDoesNotCover(long cents) {
        start(World.plan());
        assertThat(failureOf(ann.pay(south.open("bob"), cents)).type()).isEqualTo("Refusal");
        assertThat(client.await(ann.history(10))).containsExactly(500L);
    }

    @Test
    void aThirdVatsPaymentFollowsWhatWasSentBeforeTheHandOver() {
        start(World.plan());
        Payroll payroll = client.await(client.create(
                "acme", Payroll.class, Blueprint.of(Employer.class, ann, 100L).beside("west")));
        // The wage's route to south is now far quicker than the client's own.
        world.network()
                .setDelay(
                        world.leaderOf(client.kernel()).host(),
                        world.leaderOf(Crashes.SOUTH).host(),
                        Duration.ofMillis(250));
        Account bob = south.open("bob");
        bob.deposit(1);

        assertThat(client.await(payroll.payWage(bob))).isEqualTo(400);
        assertThat(client.await(bob.history(10))).containsExactly(1L, 100L);
        Crashes.assertAtRest(world);
    }

    @Test
    void aTenHopRouteTakesElevenOneWayDelays() {
        start(World.plan().instantDisks().delays(Duration.ZERO, Duration.ofMillis(40)));
        west.connect("south", south);
        south.connect("west", west);
        client.await(route("cold"));
        world.settle();

        long startNanos = world.nowNanos();
        Account zoe = client.await(route("zoe"));
        long answeredNanos = world.nowNanos();
        client.await(zoe.deposit(1));

        assertThat(Duration.ofNanos(answeredNanos - startNanos)).isEqualTo(Duration.ofMillis(440));
        assertThat(Duration.ofNanos(world.nowNanos() - answeredNanos)).isEqualTo(Duration.ofMillis(80));
        assertThat(client.await(west.referrals()) + client.await(south.referrals()))
                .isEqualTo(2 * 9);
        Crashes.assertAtRest(world);
    }

    private Account route(String owner) {
        Bank bank = west;
        for (int hop = 1; hop < 10; hop++) {
            bank = bank.via(hop % 2 == 1 ? "south" : "west");
        }
        return bank.open(owner);
    }

    @Test
    void auditsMoreAccountsThanItAsksAtOnce() {
        start(World.plan());
        for (int owner = 0; owner < 1200; owner++) {
            west.open("owner-" + owner).deposit(1);
        }
        world.settle();
        assertThat(client.await(west.audit())).isEqualTo(new Position(1700, 0, 0));
        Crashes.assertAtRest(world);
    }

    @ParameterizedTest
    @ValueSource(ints = {Crashes.WEST, Crashes.SOUTH})
    void aTransferRunsOnceWhereverANodeDies(int kernel) {
        int crashes = Crashes.atEveryWrite(write -> {
            start(World.plan().seed(write));
            Crashes crash = Crashes.atWrite(world, kernel, write);
            Account bob = south.open("bob");

            assertThat(client.await(ann.pay(bob, 200))).isEqualTo(300);
            assertThat(client.await(ann.history(10))).containsExactly(500L, -200L);
            assertThat(client.await(bob.history(10))).containsExactly(200L);
            Crashes.assertAtRest(world);
            return crash;
        });
        assertThat(crashes).isGreaterThan(3);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void moneyIsConservedUnderEveryFault(long seed) {
        start(World.plan().seed(seed));
        SplittableRandom random = world.random();
        List<Account> accounts =
                List.of(ann, west.open("bob"), south.open("cleo"), south.open("dan"), south.account("nobody"));
        world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(500));
        List<Promise<Long>> payments = new ArrayList<>();
        for (int payment = 0; payment < 100; payment++) {
            payments.add(accounts.get(random.nextInt(4)).pay(accounts.get(random.nextInt(5)), random.nextInt(1, 50)));
            world.run(Duration.ofMillis(random.nextInt(100)));
        }
        world.heal();
        world.runUntil(() -> payments.stream().allMatch(Promise::isSettled));

        assertThat(payments).anyMatch(Promise::succeeded);
        assertThat(client.await(west.audit()).plus(client.await(south.audit()))).isEqualTo(new Position(500, 0, 0));
        Crashes.assertAtRest(world);
    }

    /** Keeps a deposit, and then answers with a call that does not run. */
    static final class Grabber extends Durable<Void> implements Account {
        private final Bank bank;
        private long balance;

        Grabber(Bank bank) {
            this.bank = bank;
        }

        @Override
        public Promise<Long> deposit(long cents) {
            balance += cents;
            return bank.account("nobody").deposit(1);
        }

        @Override
        public Promise<Position> position() {
            return Promise.of(new Position(balance, 0, 0));
        }

        @Override
        public Promise<Long> pay(Account to, long cents) {
            throw new Refusal("never");
        }

        @Override
        public Promise<Void> close() {
            throw new Refusal("never");
        }

        @Override
        public Promise<List<Long>> history(int limit) {
            throw new Refusal("never");
        }
    }
}
