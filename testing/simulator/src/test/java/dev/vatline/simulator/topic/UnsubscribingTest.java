package dev.vatline.simulator.topic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.Shards;
import dev.vatline.simulator.World;
import dev.vatline.simulator.topic.TopicsTest.Source;
import dev.vatline.simulator.topic.TopicsTest.Speaker;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnsubscribingTest {
    /** Nodes find a way round a link that stays silent for much longer. */
    private static final Duration MOMENT = Duration.ofMillis(50);

    private final World world = World.plan()
            .nodesPerRegion(1)
            .replicas(1)
            .delays(Duration.ofMillis(1), Duration.ofMillis(1))
            .start();
    private final Client client = world.client("east");
    private final String topic = nameInShard("topic", 2);

    @Test
    void aSubscriberGetsNoGapFromAVatThatMovesAheadOfTheListThatDropsIt() {
        List<Long> leaving = subscribe(nameInShard("leaving", 0));
        List<Long> staying = subscribe(nameInShard("staying", 0));
        String vat = nameInShard("source", 0);
        Source source =
                client.create(vat, Source.class, Blueprint.of(Speaker.class).onKernel(0));
        say(source, 1);

        var delay = world.network()
                .freeze(world.leaderOf(2).host(), world.leaderOf(1).host());
        var unsubscribed = client.frontDesk().changeSubscriber(topic, nameInShard("leaving", 0), false);
        world.run(MOMENT);
        say(source, 2);
        client.await(client.frontDesk().move(Move.to(vat, 1, Move.Authority.FORCED)));
        say(source, 1);
        assertThat(unsubscribed.isSettled()).isFalse();
        delay.mend();
        client.await(unsubscribed);
        world.settle();

        assertThat(leaving).containsExactly(1L);
        assertThat(staying).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    @ExpectedToFail(value = "a change waits for every kernel", withExceptions = AssertionError.class)
    void subscribersCanChangeWhileAKernelIsDown() {
        String leaving = nameInShard("leaving", 0);
        var _ = subscribe(leaving);
        world.leaderOf(1).crash();

        var changes = List.of(
                client.frontDesk().changeSubscriber(topic, nameInShard("coming", 0), true),
                client.frontDesk().changeSubscriber(topic, leaving, false));
        world.run(Duration.ofMinutes(1));

        assertThat(changes).allMatch(Promise::isSettled);
    }

    private void say(Source source, int times) {
        client.await(source.say(topic, times, 1));
        world.run(MOMENT);
    }

    private List<Long> subscribe(String service) {
        List<Long> numbers = new ArrayList<>();
        client.await(client.frontDesk().createService(service, ServicePolicy.DEFAULT, Optional.of("east")));
        var _ = client.subscribe(service, String.class, events -> events.forEach(event -> numbers.add(event.number())));
        world.subscribe(topic, service);
        return numbers;
    }

    private String nameInShard(String prefix, int shard) {
        return IntStream.range(0, 1000)
                .mapToObj(number -> prefix + "-" + number)
                .filter(name -> Shards.numberOf(name, world) == shard)
                .findFirst()
                .orElseThrow();
    }
}
