package dev.vatline.simulator.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.simulator.topic.TopicsTest.Source;
import dev.vatline.simulator.topic.TopicsTest.Speaker;
import dev.vatline.values.directory.FrontDesk.Subscription;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.topic.Subscriber;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic with no entry and no subscriber counts toward no kernel's limit. */
class IdleTopicsTest {
    private World world;
    private Client client;

    @ParameterizedTest
    @ValueSource(ints = {Versions.V6, Versions.V7})
    void topicsThatHaveBeenDroppedMakeRoomForOthers(int version) {
        start(version);
        Source hub = speaker("hub");
        client.await(hub.say("old", 1, 1));
        drop(1, _ -> "old");
        List<Source> others =
                IntStream.range(0, 10).mapToObj(vat -> speaker("other/" + vat)).toList();
        awaitEach(1000, number -> others.get(number / 100).say("account/" + number, 1, 1));
        for (String topic : List.of("new", "old")) {
            assertThatThrownBy(() -> client.await(hub.say(topic, 1, 1))).hasMessageContaining("topics is 1001");
        }

        drop(1000, number -> "account/" + number);

        client.await(hub.say("new", 1, 1));
        client.await(hub.say("old", 1, 1));
        world.subscribe("new", Subscriber.DISCARD);
        assertThat(client.await(client.frontDesk().subscriptions()))
                .flatMap(part -> client.await(part))
                .containsExactly(new Subscription("new", Subscriber.DISCARD));
    }

    /** The second vat's head has a position in the log, which must not begin again at zero. */
    @Test
    void aTopicThatIsUsedAgainLosesNoEntry() {
        start(Versions.V7);
        client.await(speaker("first").say("news", 5, 1));
        Source second = speaker("second");
        client.await(second.say("news", 1, 1));
        drop(1, _ -> "news");

        client.await(second.say("news", 2, 1));
        List<Long> numbers = new ArrayList<>();
        world.createService("reader", ServicePolicy.DEFAULT);
        var _ = client.subscribe("reader", String.class, events -> events.forEach(it -> numbers.add(it.number())));
        world.subscribe("news", "reader");
        client.await(second.say("news", 1, 1));
        world.settle();

        assertThat(numbers).containsExactly(2L, 3L, 4L);
    }

    private void start(int version) {
        world = World.plan()
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .clusterVersion(version)
                .start();
        client = world.client("east");
    }

    private Source speaker(String name) {
        return client.create(name, Source.class, Blueprint.of(Speaker.class).onKernel(0));
    }

    private void drop(int count, IntFunction<String> topics) {
        for (boolean isWanted : List.of(true, false)) {
            awaitEach(
                    count,
                    number -> client.frontDesk().changeSubscriber(topics.apply(number), Subscriber.DISCARD, isWanted));
            world.settle();
        }
    }

    private void awaitEach(int count, IntFunction<Promise<Void>> call) {
        IntStream.range(0, count).mapToObj(call).toList().forEach(promise -> client.await(promise));
    }
}
