package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Table;
import dev.vatline.simulator.network.SimulatedNetwork;
import dev.vatline.values.References;
import dev.vatline.values.service.ServicePolicy;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A service has moved from the south to the east, and its calls to its own queue still go through the south. */
class StrayLanesTest {
    interface Counter extends Remote {
        Promise<Integer> count(int number);
    }

    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final int SOUTH = 2;

    private final Site site = Site.small();
    private final Client client = site.client;
    private final String name = site.nameInShard(0);
    private final List<Integer> heard = new ArrayList<>();
    private final Counter lane;
    private final Counter second;
    private final Counter idleLane;
    private final SimulatedNetwork.Cut cut;

    StrayLanesTest() throws ReflectiveOperationException {
        client.await(client.frontDesk().createService(name, ServicePolicy.DEFAULT, Optional.of("south")));
        site.move(name, 0);
        lane = client.await(client.service(name, Counter.class, "a"));
        second = client.await(client.renewService(name, Counter.class, "a"));
        idleLane = client.await(client.service(name, Counter.class, "b"));
        site.world.settle();
        site.restart(0);
        leaveItsHandlesBehind();
        cut = site.world.isolate("south");
    }

    @Test
    void noCallOnAReferenceRunsAfterOneThatWasLostOnItsWayToTheQueue() {
        var lost = List.of(lane.count(1), lane.count(2));
        site.world.run(SECOND);
        site.abandonTheSouth();
        serve();

        assertThat(client.await(idleLane.count(7))).isEqualTo(7);
        assertThat(lost).map(site::failureOf).doesNotContain("");
        assertThat(site.failureOf(lane.count(3))).isEqualTo("Stranded");
        assertThat(site.failureOf(second.count(4))).isEqualTo("Stranded");
        assertThat(client.await(client.renewService(name, Counter.class, "a").count(8)))
                .isEqualTo(8);
        assertThat(heard).containsExactly(7, 8);
    }

    @Test
    void aLossBreaksTheCallersOtherReferenceAlsoIfItHasLetTheFirstGo() {
        var lost = lane.count(1);
        client.release(lane);
        site.world.run(SECOND);
        site.abandonTheSouth();
        serve();
        assertThat(site.failureOf(lost)).isNotEmpty();
        site.world.settle();

        assertThat(site.failureOf(second.count(2))).isEqualTo("Stranded");
    }

    @Test
    void ifTheKernelComesBackAllRunInOrderThoughTheServiceRestartsAndMoves() {
        List<Integer> numbers = IntStream.rangeClosed(1, 300).boxed().toList();
        List<Promise<Integer>> results = new ArrayList<>();
        numbers.subList(0, 200).forEach(number -> results.add(lane.count(number)));
        site.world.run(SECOND);
        site.world.leaderOf(0).restart();
        cut.mend();
        Promise<?> move = site.startMove(name, 1);
        for (int number : numbers.subList(200, 300)) {
            results.add(lane.count(number));
            site.world.run(Duration.ofMillis(100));
        }
        client.await(move);
        serve();

        results.forEach(client::await);
        assertThat(heard).isEqualTo(numbers);
    }

    private void serve() {
        client.serve(name, Counter.class, number -> {
            heard.add(number);
            return Promise.of(number);
        });
    }

    /** Makes the service's entries what a move by release 0.4.0 left. */
    private void leaveItsHandlesBehind() throws ReflectiveOperationException {
        Protocol protocol = (Protocol) read(site.world.kernel(0), "protocol");
        long vat = protocol.exports.find(References.handleOf(lane).name()).vat();
        Table<?> entries = (Table<?>) read(protocol.clists, "entries");
        for (Key key : entries.allKeys()) {
            if (key.major() == vat) {
                Object handle = read(entries.edit(vat, key.minor()), "handle");
                field(handle, "home").setInt(handle, SOUTH);
            }
        }
    }

    private static Object read(Object owner, String name) throws ReflectiveOperationException {
        return field(owner, name).get(owner);
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
