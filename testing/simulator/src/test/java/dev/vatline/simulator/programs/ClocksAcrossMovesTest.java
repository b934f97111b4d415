package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A vat is asked to move between two kernels whose times differ. */
class ClocksAcrossMovesTest {
    interface Sleeper extends Remote {
        Promise<Instant> sleep(Duration time);

        Promise<Instant> time();
    }

    interface SleeperSteps {
        Promise<Instant> wake();
    }

    static final class Dormouse extends Durable<SleeperSteps> implements Sleeper, SleeperSteps {
        @Override
        public Promise<Instant> sleep(Duration time) {
            return after(time).wake();
        }

        @Override
        public Promise<Instant> wake() {
            return time();
        }

        @Override
        public Promise<Instant> time() {
            return Promise.of(now());
        }
    }

    private static final Blueprint SLEEPER = Blueprint.of(Dormouse.class);

    private World world;
    private Client client;
    private Sleeper old;

    @Test
    void aVatsTimersGoOnSinceItDoesNotMoveToAKernelThatIsBehind() {
        clocksJumpAndReturnAndANodeIsAdded();
        assertCannotMove("old", 3, Move.Authority.BALANCING);
        Instant before = client.await(old.time());

        boolean hasFired = firesWithin(old.sleep(Duration.ofSeconds(1)), Duration.ofMinutes(10));

        assertThat(hasFired)
                .as(
                        "a timer of 1 s has fired within ten minutes, in which now() gained %s",
                        Duration.between(before, client.await(old.time())))
                .isTrue();
    }

    @Test
    void aTimerOfTwelveHoursDoesNotFireSinceItsVatDoesNotMoveToAKernelThatIsAhead() {
        clocksJumpAndReturnAndANodeIsAdded();
        String name = makeVatInKernel3();
        Promise<Instant> woken = client.lookup(name, Sleeper.class).sleep(Duration.ofHours(12));
        world.settle();
        assertCannotMove(name, 0, Move.Authority.BALANCING);

        assertThat(firesWithin(woken, Duration.ofMinutes(1)))
                .as("it has fired within a minute")
                .isFalse();
    }

    /** Its nodes start while it is cut off, so they know no other time, and three clocks against three decide nothing. */
    @Test
    void aVatsTimersGoOnSinceItDoesNotLeaveARegionWhoseClocksAreHalfAnHourFast() {
        world = World.plan().regions("east", "west").start();
        var cut = world.isolate("west");
        world.nodesIn("west").forEach(SimulatedNode::crash);
        world.nodesIn("west").forEach(node -> node.setClockError(Duration.ofMinutes(30)));
        world.nodesIn("west").forEach(SimulatedNode::restart);
        world.run(Duration.ofSeconds(5));
        cut.mend();
        world.run(Duration.ofMinutes(2));
        client = world.client("east");
        Sleeper sleeper = client.await(client.create("a1", Sleeper.class, SLEEPER.inRegion("west")));
        assertCannotMove("a1", 0, Move.Authority.OPERATOR);

        assertThat(firesWithin(sleeper.sleep(Duration.ofSeconds(1)), Duration.ofMinutes(10)))
                .as("a timer of 1 s has fired within ten minutes")
                .isTrue();
    }

    @Test
    void aKeyOutlastsAMergeIntoAKernelThatIsAhead() {
        clocksJumpAndReturnAndANodeIsAdded();
        Client payer = world.clientProcess(
                        "payer", "east", options -> options.named("payer").onKernel(3))
                .client();
        Sleeper sleeper = payer.await(payer.lookup("old", Sleeper.class));
        Instant first = payer.await(payer.once("invoice", sleeper::time));

        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Retire(List.of(3), ""))));
        world.runUntil(() -> world.map().isRetired(3));
        world.skip(Duration.ofHours(1));

        assertThat(payer.await(payer.once("invoice", sleeper::time))).isEqualTo(first);
    }

    /** Kernels 0 to 2 are then two days ahead, and run at half speed. Kernel 3 is new, and has the true time. */
    private void clocksJumpAndReturnAndANodeIsAdded() {
        world = World.plan().regions("east").start();
        world.nodes().forEach(node -> node.setClockError(Duration.ofDays(2)));
        world.run(Duration.ofMinutes(1));
        try (Client first = world.client("east")) {
            first.await(first.create("old", Sleeper.class, SLEEPER));
            first.await(first.list("", "", 10));
        }
        world.nodes().forEach(node -> node.setClockError(Duration.ZERO));
        world.run(Duration.ofMinutes(1));
        world.startNode("east-3", "east");
        world.await(world.operator("east")
                .ask(new AdminRequest.Amend(new MetadataChange.Add("east-3", "east", Host.addressOf("east-3")))));
        world.run(Duration.ofSeconds(30));
        client = world.client("east");
        old = client.await(client.lookup("old", Sleeper.class));
    }

    /** Only a vat that its name's hash has placed can be moved automatically. */
    private String makeVatInKernel3() {
        for (int number = 0; ; number++) {
            String name = "new" + number;
            client.await(client.create(name, Sleeper.class, SLEEPER));
            if (client.await(client.list(name, "", 1)).getFirst().kernel() == 3) {
                return name;
            }
        }
    }

    private void assertCannotMove(String vat, int kernel, Move.Authority authority) {
        Promise<Directory.Entry> moved = client.frontDesk().move(Move.to(vat, kernel, authority));
        assertThatThrownBy(() -> client.await(moved))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.type()).isEqualTo("MoveFailed"))
                .hasMessageContaining("the time of kernel " + kernel);
    }

    private boolean firesWithin(Promise<Instant> woken, Duration limit) {
        return world.runUntil(client.future(woken)::isDone, limit);
    }
}
