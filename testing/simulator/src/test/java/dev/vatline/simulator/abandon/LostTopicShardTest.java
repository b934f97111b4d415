package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.topic.Subscriber;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LostTopicShardTest {
    interface Source extends Remote {
        Promise<Void> say(String topic);
    }

    static final class Speaker extends Durable<Void> implements Source {
        @Override
        public Promise<Void> say(String topic) {
            emit(topic, vatName());
            return Promise.done();
        }
    }

    private final Site site = Site.small();
    private final Client client = site.client;

    @Test
    void theHeirLearnsATopicsSubscribersFromTheKernelsThatHadThem() {
        String topic = site.nameInShard(2);
        String reader = site.nameInShard(0);
        List<String> heard = new ArrayList<>();
        client.await(client.frontDesk().createService(reader, ServicePolicy.DEFAULT, Optional.of("east")));
        var _ = client.subscribe(reader, String.class, events -> events.forEach(event -> heard.add(event.item())));
        site.world.subscribe(topic, reader);
        say("before", 0, topic);

        site.abandonTheSouth();
        site.tools.start().run(true);
        say("after", 1, topic);

        site.world.runUntil(() -> heard.size() == 2);
        assertThat(heard).containsExactly("before", "after");
    }

    @Test
    void aSubscriptionOutlivesItsShardThoughNoSurvivorHasHadAnEntry() {
        String topic = site.nameInShard(2);
        String reader = site.nameInShard(0);
        List<String> heard = new ArrayList<>();
        client.await(client.frontDesk().createService(reader, ServicePolicy.DEFAULT, Optional.of("east")));
        var _ = client.subscribe(reader, String.class, events -> events.forEach(event -> heard.add(event.item())));
        site.world.subscribe(topic, reader);

        site.abandonTheSouth();
        site.tools.start().run(true);
        site.world.subscribe(topic, Subscriber.DISCARD);
        say("after", 1, topic);

        assertThat(heard).containsExactly("after");
    }

    private void say(String vat, int kernel, String topic) {
        client.await(
                client.create(vat, Source.class, Blueprint.of(Speaker.class).onKernel(kernel))
                        .say(topic));
        site.world.settle();
    }
}
