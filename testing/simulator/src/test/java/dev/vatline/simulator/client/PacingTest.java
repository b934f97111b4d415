package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static dev.vatline.simulator.client.ClientTestBase.desk;
import static dev.vatline.simulator.client.ClientTestBase.upTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Deferred;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client floods a promise that another client holds back. */
class PacingTest {
    private final World world = World.plan()
            .seed(3)
            .settings(Settings.DEFAULT.with(new Caps(64 << 10, 512 << 10, 64 << 20, 16 << 10, 10_000)))
            .start();
    private final Client keeper = world.client("west");
    private final Desk front = desk(keeper, "front", ClientTestBase.WEST);
    private final Desk sink = desk(keeper, "sink", ClientTestBase.SOUTH);
    private final Deferred<Desk> gate = keeper.newPromise();
    private final Client client = world.clientProcess("flood", "east", options -> options.withUnsavedBytes(16 << 10))
            .client();

    private Desk heldBack() {
        keeper.await(front.setNext(gate.promise().as(Desk.class)));
        return client.await(client.lookup("front", Desk.class)).next();
    }

    @Test
    void aFloodIsSlowedAndHasRoomAgainOnceItDrains() {
        Desk held = heldBack();
        long startNanos = world.nowNanos();
        upTo(2000).forEach(held::tell);
        Promise<Void> room = client.room(held);
        world.run(Duration.ofSeconds(1));
        assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isGreaterThan(Duration.ofSeconds(5));
        assertThat(room.isSettled()).isFalse();

        gate.resolver().resolve(sink);

        client.await(room);
        assertThat(client.await(held.notes())).isEqualTo(upTo(2000));
    }

    @Test
    void keyedPostsCountAgainstTheirSessionUntilTheirLastCallHasRun() {
        heldBack();
        Scope scope = References.handleOf(client.frontDesk()).scope();
        List<Packed> chain = List.of(
                Packed.of(Values.message("next", List.of(), scope), scope),
                Packed.of(Values.message("weigh", List.of(new byte[10_000]), scope), scope));
        Desk any = client.await(client.lookup("front", Desk.class));
        upTo(20).forEach(key -> client.await(client.frontDesk().callOnce("key-" + key, "same", "front", chain)));
        Promise<Void> room = client.room(any);
        world.run(Duration.ofSeconds(5));
        assertThat(room.isSettled()).isFalse();

        gate.resolver().resolve(sink);

        client.await(room);
    }

    @Test
    void aCutSaysExactlyWhichCallsWillNotRun() {
        Desk held = heldBack();
        List<Promise<Integer>> results = new ArrayList<>();
        upTo(6000).forEach(number -> results.add(held.note(number)));
        assertToldOfCut(client, results);
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "lasting")
    void aClientThatMissesItsCutIsToldWhenItReturns(String session) {
        heldBack();
        SimulatedClient deaf = world.clientProcess("deaf", "east", options -> options.named(session));
        Desk held =
                deaf.client().await(deaf.client().lookup("front", Desk.class)).next();
        deaf.client().awaitSaved();
        Cut silence = world.network()
                .block(world.nodes().stream().map(SimulatedNode::host).toList(), List.of(deaf.host()));
        List<Promise<Integer>> results = upTo(6000).stream().map(held::note).toList();
        world.run(Duration.ofSeconds(30));
        world.leaderOf(deaf.client().kernel()).crash();
        silence.mend();

        assertToldOfCut(deaf.client(), results);
    }

    private void assertToldOfCut(Client client, List<Promise<Integer>> results) {
        assertThat(world.await(client.ended()).type()).isEqualTo("ConnectionCut");
        List<Failure.Certainty> fates = results.stream()
                .map(result -> result.failure().orElseThrow().certainty())
                .toList();
        int saved = fates.indexOf(NOT_RUN);

        gate.resolver().resolve(sink);
        world.run(Duration.ofSeconds(5));

        assertThat(fates.subList(0, saved)).isNotEmpty().containsOnly(UNKNOWN);
        assertThat(fates.subList(saved, fates.size())).containsOnly(NOT_RUN);
        assertThat(keeper.await(sink.notes())).isEqualTo(upTo(saved));
    }
}
