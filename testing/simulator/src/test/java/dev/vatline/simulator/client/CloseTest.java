package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Deferred;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.base.Limits;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.values.NameHandle;
import dev.vatline.values.References;
import dev.vatline.wire.Value;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that has closed leaves nothing behind, whatever happens to its kernel's leader meanwhile. */
class CloseTest {
    private static final int MOMENTS = 40;

    private final World world = World.plan().regions("east").start();

    @Test
    void closeWaitsOutASlowChangeOfLeader() {
        Client client = world.clientProcess("leaver", "east", options -> options.onKernel(0))
                .client();
        var _ = ClientTestBase.desk(client, "desk", 1).pending();
        client.awaitSaved();
        List.of(world.node("east-0"), world.node("east-1")).forEach(SimulatedNode::pause);
        world.after(Duration.ofSeconds(8), world::heal);

        client.close();

        world.heal();
        world.settle();
        assertThat(world.census().sessions()).isZero();
    }

    @Test
    void aClientThatClosesAtAnyMomentOfItsStartLeavesNoSession() {
        for (int moment = 0; moment < MOMENTS; moment++) {
            Client client = world.client("east");
            world.run(Duration.ofNanos(100_000L * moment));
            client.close();
        }

        world.settle();
        assertThat(world.census().sessions()).isZero();
    }

    @Test
    void aClientThatGivesUpOneKernelForAnotherLeavesNoSessionThere() {
        SimulatedClient process = world.clientProcess("fickle", "east");
        Client client = process.client();
        world.runUntil(() -> world.census().sessions() == 1);
        world.nodes().forEach(node -> world.network().freeze(node.host(), process.host()));
        world.run(Duration.ofSeconds(40));
        world.heal();

        client.kernel();
        world.run(Duration.ofSeconds(10));

        assertThat(world.census().sessions()).isOne();
        assertThat(client.ended()).isNotDone();
    }

    @Test
    void aClientThatClosesBeforeTheKernelThatItGaveUpIsBackLeavesNoSessionThere() {
        SimulatedClient process = world.clientProcess("fickle", "east");
        Client client = process.client();
        world.runUntil(() -> world.census().sessions() == 1);
        SimulatedNode first = world.leaderOf(world.kernelIds().stream()
                .filter(kernel -> world.kernel(kernel).census().sessions() == 1)
                .findFirst()
                .orElseThrow());
        var cut = world.network().partition(List.of(process.host()), List.of(first.host()));
        client.kernel();
        client.close();
        cut.mend();
        world.run(Duration.ofMinutes(1));

        assertThat(world.census().sessions()).isZero();
    }

    /** A named client first opens another session, to ask where its own is. */
    @Test
    void aNamedClientThatClosesAtAnyMomentOfItsStartLeavesOnlyItsOwnSession() {
        for (int moment = 0; moment < MOMENTS; moment++) {
            Client client = world.clientProcess("named-" + moment, "east", options -> options.named("named"))
                    .client();
            world.run(Duration.ofNanos(400_000L * moment));
            client.close();
        }

        world.assertTablesEmpty();
        assertThat(world.census().sessions()).isOne();
    }

    @Test
    void closeGivesUpQuietlyAfterItsPatienceIfAllWasSaved() {
        Client client = world.clientProcess("leaver", "east", options -> options.withPatience(Duration.ofSeconds(5)))
                .client();
        client.kernel();
        world.losePower();
        long startNanos = world.nowNanos();

        client.close();

        assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isEqualTo(Duration.ofSeconds(5));
        world.heal();
        world.skip(Duration.ofMinutes(21));
        assertThat(world.census().sessions()).isZero();
    }

    /** A one-way call has no result, so a close that returns is the only sign that it was saved. */
    @Test
    void theFirstCloseSaysThatSendsWereLostAlsoIfTheSessionHadEnded() {
        SimulatedClient process = world.clientProcess("old", "east", options -> options.named("teller"));
        Client old = process.client();
        Desk desk = ClientTestBase.desk(old, "desk", 1);
        var cut = world.network()
                .partition(
                        List.of(process.host()),
                        world.nodes().stream().map(SimulatedNode::host).toList());
        desk.tell(1);
        world.clientProcess("standby", "east", options -> options.named("teller"))
                .client()
                .kernel();
        cut.mend();
        world.await(old.ended());

        ClientTestBase.assertFails(old::close, Failure.Certainty.UNKNOWN, "NotSaved");
        old.close();
    }

    @Test
    void closeSaysThatAOneWayCallWasRefusedUnlessTheProgramHasHeard() {
        Client unaware = withRefusedCall("first");
        Client aware = withRefusedCall("second");
        assertThatThrownBy(aware::awaitSaved).isInstanceOf(Failure.class);

        ClientTestBase.assertFails(unaware::close, Failure.Certainty.UNKNOWN, "NotSaved");
        aware.close();
    }

    @Test
    void savedSaysThatAnotherThreadsOneWayCallWasRefused() throws InterruptedException {
        Client client = world.client("east");
        Desk desk = ClientTestBase.desk(client, "desk", 1);
        Thread.ofPlatform().start(() -> tellTooMuch(desk)).join();

        ClientTestBase.assertFails(client::awaitSaved, Failure.Certainty.UNKNOWN, "NotSaved");
        client.awaitSaved();
        client.close();
    }

    @Test
    void eachOfSeveralOpenSavedsAnswersForTheRequestsBeforeIt() {
        Client client = world.client("east");
        Desk desk = ClientTestBase.desk(client, "desk", 1);
        world.nodes().forEach(SimulatedNode::pause);
        world.after(Duration.ofSeconds(20), world::heal);
        desk.tell(1);
        var first = client.saved();
        tellTooMuch(desk);
        var second = client.saved();
        tellTooMuch(desk);
        var third = client.saved();
        var fourth = client.saved();
        world.runUntil(fourth::isDone);

        assertThat(List.of(first, second, third, fourth))
                .map(CompletableFuture::isCompletedExceptionally)
                .containsExactly(false, true, true, false);
        client.close();
    }

    @Test
    void anEarlierSavedThatIsStillOpenLeavesTheNewsOfAnotherThreadsRefusedCall() throws InterruptedException {
        Client client = world.client("east");
        Desk desk = ClientTestBase.desk(client, "desk", 1);
        desk.tell(1);
        var earlier = client.saved();
        // No node reads a packet of this size, so the client refuses it without waiting for its turn.
        Thread.ofPlatform().start(() -> tell(desk, Limits.PACKET_BYTES)).join();
        var later = client.saved();
        world.runUntil(later::isDone);

        assertThat(earlier).isCompleted();
        assertThat(later).isCompletedExceptionally();
    }

    @ParameterizedTest
    @CsvSource({"release, 1", "release at once, 1", "close, 1", "look, 0"})
    void aRefusedCallIsListedIfItsResultIsIgnored(String then, int listed) {
        Client client = world.client("east");
        NameHandle desk = References.handleOf(ClientTestBase.desk(client, "desk", 1));
        Promise<Long> result = References.promise(
                desk.scope().call(desk, new Value(new byte[Limits.VALUE_BYTES + 1], Value.EMPTY.references())),
                Long.class);
        switch (then) {
            case "release" -> {
                world.settle();
                client.release(result);
            }
            case "release at once" -> client.release(result);
            case "look" -> {
                assertThatThrownBy(() -> client.await(result)).isInstanceOf(Failure.class);
                client.close();
            }
            default -> client.close();
        }
        world.settle();

        assertThat(world.census().failures()).isEqualTo(listed);
    }

    @ParameterizedTest
    @CsvSource({"resolve, true", "ignore, true", "look, false"})
    void closeSaysWhatWasSentAfterTheSessionEndedUnlessTheProgramHasHeard(String late, boolean isSaid) {
        Client old = world.clientProcess("old", "east", options -> options.named("teller"))
                .client();
        Desk desk = ClientTestBase.desk(old, "desk", 1);
        Deferred<Long> approval = old.newPromise();
        old.awaitSaved();
        world.clientProcess("new", "east", options -> options.named("teller"))
                .client()
                .kernel();
        world.runUntil(() -> old.ended().isDone());
        switch (late) {
            case "resolve" -> approval.resolver().resolve(1L);
            case "ignore" -> desk.another().note(1);
            default ->
                assertThatThrownBy(() -> old.await(desk.another().note(1))).isInstanceOf(Failure.class);
        }

        if (isSaid) {
            ClientTestBase.assertFails(old::close, Failure.Certainty.UNKNOWN, "NotSaved");
        } else {
            old.close();
        }
    }

    private Client withRefusedCall(String vat) {
        Client client = world.client("east");
        tellTooMuch(ClientTestBase.desk(client, vat, 1));
        return client;
    }

    private static void tellTooMuch(Desk target) {
        tell(target, Limits.VALUE_BYTES + 1);
    }

    private static void tell(Desk target, int bytes) {
        NameHandle desk = References.handleOf(target);
        desk.scope().tell(desk, new Value(new byte[bytes], Value.EMPTY.references()));
    }
}
