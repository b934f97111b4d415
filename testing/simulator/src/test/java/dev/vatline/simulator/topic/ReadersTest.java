package dev.vatline.simulator.topic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.simulator.topic.TopicsTest.Source;
import dev.vatline.simulator.topic.TopicsTest.Speaker;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.topic.Subscriber;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A reader of topics takes only batches, and leaves a service's other calls for its workers. */
class ReadersTest {
    interface Screening extends Remote {
        Promise<Integer> clear(int number);
    }

    private static final String NAME = "screening";

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final List<Long> read = new ArrayList<>();

    ReadersTest() {
        world.createService(NAME, ServicePolicy.DEFAULT.withAttempts(1));
    }

    @Test
    void aReaderThatNamesAPlainServiceLeavesItsCallsWaiting() {
        List<Promise<Integer>> calls = List.of(call("a", 0), call(Subscriber.laneOf("payments", 0), 1));
        read();
        world.run(Duration.ofSeconds(10));
        assertThat(calls).noneMatch(Promise::isSettled);

        client.serve(NAME, Screening.class, Promise::of);

        assertThat(calls).map(call -> client.await(call)).containsExactly(0, 1);
    }

    @Test
    void aReaderGetsTheBatchesBehindCallsThatNobodyServes() {
        world.subscribe("payments", NAME);
        List<Promise<Integer>> calls = IntStream.range(0, 100)
                .mapToObj(number -> call("lane " + number, number))
                .toList();
        read();
        Source source = client.create("source", Source.class, Blueprint.of(Speaker.class));
        for (int round = 0; round < 3; round++) {
            world.run(Duration.ofSeconds(1));
            client.await(source.say("payments", 1, 1));
        }
        world.run(Duration.ofSeconds(1));

        assertThat(read).containsExactly(1L, 2L, 3L);
        assertThat(calls).noneMatch(Promise::isSettled);
    }

    private Promise<Integer> call(String lane, int number) {
        return client.service(NAME, Screening.class, lane).clear(number);
    }

    private void read() {
        var _ = world.client("east")
                .subscribe(NAME, String.class, events -> events.forEach(event -> read.add(event.number())));
    }
}
