package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KernelDriverTest {
    interface Door extends Remote {
        void enter();

        Promise<Integer> unlock();

        Promise<Integer> carry(byte[] load);
    }

    static final class LockedDoor extends Durable<Void> implements Door {
        private boolean isUnlocked;
        private int entered;

        @Override
        public void enter() {
            if (!isUnlocked) {
                throw new Refusal("locked");
            }
            entered++;
        }

        @Override
        public Promise<Integer> carry(byte[] load) {
            return Promise.of(++entered);
        }

        @Override
        public Promise<Integer> unlock() {
            isUnlocked = true;
            return Promise.of(entered);
        }
    }

    private final World world = World.plan().regions("east", "west").start();
    private final Client client = world.clientProcess("client", "east", options -> options.onKernel(0))
            .client();

    @Test
    void nothingLeavesALeaderThatCannotCommit() {
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", 3));
        world.settle();
        SimulatedNode leader = world.node("west-0");
        for (String follower : List.of("west-1", "west-2")) {
            world.network().freeze(leader.host(), world.node(follower).host());
        }
        CompletableFuture<Long> count = client.future(tally.count(1));
        world.run(Duration.ofMillis(300));
        assertThat(count).isNotDone();

        leader.destroy();
        world.heal();
        assertThat(world.await(count)).isEqualTo(1);
    }

    @Test
    void aBurstSharesItsCommits() {
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", 3));
        Operator operator = new Operator(world, "east");
        long before = operator.health().lead(3).report().commits();
        List<Promise<Long>> counts =
                LongStream.rangeClosed(1, 2000).mapToObj(tally::count).toList();

        assertThat(client.await(counts.getLast())).isEqualTo(2000);
        assertThat(operator.health().lead(3).report().commits() - before).isLessThan(40);
    }

    @Test
    void clientsThatOutrunTheLogWaitInTheirSockets() {
        World slow = World.plan()
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .syncTimes(Duration.ofMillis(600), Duration.ofMillis(600))
                .start();
        Client maker = slow.client("east");
        maker.await(maker.create("door", Door.class, Blueprint.of(LockedDoor.class)));
        List<Client> senders =
                Stream.generate(() -> slow.client("east")).limit(12).toList();
        List<Door> doors = senders.stream()
                .map(sender -> sender.await(sender.lookup("door", Door.class)))
                .toList();
        int[] hellos = {0};
        slow.network()
                .tap((from, _, packet) -> hellos[0] += from.name().startsWith("client") && packet[0] == 0 ? 1 : 0);
        for (int i = 0; i < 7; i++) {
            doors.forEach(door -> door.carry(new byte[1 << 20]));
        }

        KernelDriver driver = slow.node("east-0").drivers().getFirst();
        assertThat(slow.runUntil(() -> !driver.hasRoomForBulk(), Duration.ofSeconds(1)))
                .isTrue();
        assertThat(slow.runUntil(() -> !driver.hasRoom(), Duration.ofSeconds(20)))
                .as("whether they took the room that links and small requests need")
                .isFalse();
        senders.forEach(Client::awaitSaved);
        assertThat(senders.getFirst().await(doors.getFirst().unlock())).isEqualTo(84);
        assertThat(hellos[0]).as("reconnections").isZero();
    }

    /** A real node reads no client's large packet until there is room for it. */
    @Test
    void aLargeRequestThatIsIgnoredDoesNotKeepItsRoom() {
        client.await(
                client.create("door", Door.class, Blueprint.of(LockedDoor.class).onKernel(0)));
        SimulatedClient first = world.clientProcess(
                "first", "east", options -> options.named("feed").onKernel(0));
        Door door = first.client().await(first.client().lookup("door", Door.class));
        Host leader = world.leaderOf(0).host();
        Cut delay = world.network().freeze(first.host(), leader);
        door.carry(new byte[1 << 20]);
        world.clientProcess("second", "east", options -> options.named("feed").onKernel(0))
                .client()
                .kernel();
        world.run(Duration.ofSeconds(1));
        delay.mend();
        world.run(Duration.ofSeconds(30));

        assertThat(world.leaderOf(0).drivers()).allMatch(KernelDriver::hasRoomForBulk);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aKernelThatThrowsStartsAgainFromItsLastCommit(int replicas) {
        boolean[] isArmed = {false};
        World shaky = World.plan()
                .regions("east")
                .replicas(replicas)
                .wrapKernels((id, rows, programs, settings) -> Kernel.open(
                        id,
                        rows,
                        delivery -> {
                            if (isArmed[0]) {
                                isArmed[0] = false;
                                throw new UncheckedIOException(new IOException("a read failed"));
                            }
                            return programs.run(delivery);
                        },
                        settings))
                .start();
        Traffic traffic = new Traffic(shaky);
        isArmed[0] = true;
        shaky.run(Duration.ofSeconds(1));
        traffic.finish();

        assertThat(isArmed[0]).isFalse();
        new Operator(shaky, "east").awaitHealthy();
        shaky.assertTablesEmpty();
    }

    @Test
    void anOperatorRetriesAndDismissesFailuresDurably() {
        Door door =
                client.create("door", Door.class, Blueprint.of(LockedDoor.class).onKernel(4));
        door.enter();
        door.enter();
        assertThat(client.await(door.unlock())).isZero();
        Operator operator = new Operator(world, "east");
        List<Unobserved> failures = world.kernel(4).failures();
        assertThat(failures).extracting(failure -> failure.failure().message()).containsExactly("locked", "locked");

        AdminRequest retry =
                Decide.of(4, Decide.Action.RETRY, failures.getFirst().id());
        assertThat(operator.ask(retry)).isEqualTo(new AdminReply.Decided(1));
        assertThat(operator.ask(
                        Decide.of(4, Decide.Action.DISMISS, failures.getLast().id())))
                .isEqualTo(new AdminReply.Decided(1));
        world.leaderOf(4).destroy();

        assertThat(client.await(door.unlock())).isEqualTo(1);
        assertThat(world.kernel(4).failures()).isEmpty();
        assertThat(operator.ask(retry)).isEqualTo(new AdminReply.Decided(1));
        assertThat(operator.ask(
                        Decide.of(4, Decide.Action.RETRY, failures.getFirst().id())))
                .isEqualTo(new AdminReply.Decided(0));
        assertThat(client.await(door.unlock())).isEqualTo(1);
        assertThat(operator.ask(Decide.of(99, Decide.Action.RETRY, 1))).isInstanceOf(AdminReply.Refused.class);
    }
}
