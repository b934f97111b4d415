package dev.vatline.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.bank.Account;
import dev.vatline.simulator.bank.Ledger;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;

/** The world as a user's tests meet it. These are the examples of docs/develop/testing.md. */
class TestKitTest {
    private final World world = World.plan().start();
    private final Client client = world.client("east");
    private final Account ann =
            client.create("ann", Account.class, Blueprint.of(Ledger.class, 500L).inRegion("east"));
    private final Account bob =
            client.create("bob", Account.class, Blueprint.of(Ledger.class, 0L).inRegion("west"));

    @Test
    void aPaymentSurvivesTheLossOfAMachine() {
        SimulatedNode host = world.nodeOf("bob");
        Promise<Long> paid = ann.pay(bob, 200);
        host.destroy();

        assertThat(client.await(paid)).isEqualTo(200);
        assertThat(client.await(ann.balance())).isEqualTo(300);
        world.assertTablesEmpty();
    }

    @Test
    void aPaymentWaitsForARegionThatIsCutOff() {
        world.settle();
        Cut cut = world.isolate("west");
        Promise<Long> paid = ann.pay(bob, 200);
        world.skip(Duration.ofDays(2));
        assertThat(paid.isSettled()).isFalse();

        cut.mend();
        assertThat(client.await(paid)).isEqualTo(200);
    }

    @Test
    void aStandingOrderPaysOnceADay() {
        ann.payEvery(Duration.ofDays(1), bob, 1);
        world.skip(Duration.ofDays(365).plusHours(1));

        assertThat(client.await(bob.balance())).isEqualTo(365);
    }

    @Test
    void moneyIsConservedThroughRandomFaults() {
        world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(500));
        for (int i = 0; i < 100; i++) {
            ann.pay(bob, 1);
            world.run(Duration.ofMillis(100));
        }
        world.heal();

        world.assertTablesEmpty();
        assertThat(client.await(ann.balance())).isEqualTo(400);
        assertThat(client.await(bob.balance())).isEqualTo(100);
    }

    @Test
    void skippingStopsAtTheVeryMillisecond() {
        Instant start = world.now();
        world.skip(Duration.ofDays(30));

        assertThat(world.now()).isEqualTo(start.plus(Duration.ofDays(30)));
        assertThat(Duration.ofNanos(world.nowNanos())).isLessThan(Duration.ofSeconds(30));
    }

    @Test
    void aPromiseThatIsLeftOverFailsTheTest() {
        ann.pay(client.<Account>newPromise().promise().as(Account.class), 1);

        assertThatThrownBy(world::assertTablesEmpty)
                .isInstanceOf(SimulationFailure.class)
                .hasMessageContainingAll("are not empty", "seed 1");
    }

    @Test
    void aWaitThatCannotEndFailsWithTheTrace() {
        world.isolate("west");

        assertThatThrownBy(() -> client.await(bob.balance()))
                .isInstanceOf(SimulationFailure.class)
                .hasMessageContainingAll("ten simulated minutes", "west is cut off");
    }
}
