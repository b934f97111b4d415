package dev.vatline.simulator.topic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Event;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.client.EventHandler;
import dev.vatline.simulator.World;
import dev.vatline.simulator.programs.SourceJars;
import dev.vatline.simulator.topic.TopicsTest.Source;
import dev.vatline.simulator.topic.TopicsTest.Speaker;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.topic.Batch;
import dev.vatline.values.topic.Subscriber;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No entry and no batch stops a subscriber for good. */
class StuckSubscribersTest {
    private static final String TOPIC = "news";
    private static final String READER = "reader";
    private static final Duration A_WHILE = Duration.ofSeconds(10);

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final Source source =
            client.create("source", Source.class, Blueprint.of(Speaker.class).onKernel(1));
    private final List<Long> taken = new ArrayList<>();
    private int refusals;

    StuckSubscribersTest() {
        world.createService(READER, ServicePolicy.DEFAULT.withDelays(Duration.ofMillis(100), Duration.ofSeconds(1)));
    }

    @Test
    void aReaderPassesOverAnItemOfAnotherTypeAndSeesItsProgram(@TempDir Path folder) {
        byte[] jar = SourceJars.compile("""
                package app; import dev.vatline.api.*;
                interface Source extends Remote { Promise<Void> sayItself(); }
                class Vat extends Durable<Void> implements Source {
                  public Promise<Void> sayItself() { emit("news", 5); return Promise.done(); }
                }""", folder);
        client.await(client.frontDesk().deploy("other", jar, Intent.DEPLOY, Optional.empty()));
        Blueprint blueprint = Blueprint.of("app.Vat").fromProgram("other").onKernel(1);
        client.await(client.create("stranger", Source.class, blueprint).sayItself());
        say(1, 3);
        List<Event<String>> events = new ArrayList<>();
        read(events::addAll);

        assertThat(events).extracting(Event::vat).containsExactly("stranger", "source");
        assertThat(events.getFirst().program()).contains("other");
        assertThat(events.getFirst().unreadable()).isPresent();
        assertThat(events.getLast().program()).contains("");
        assertThat(events.getLast().item()).isEqualTo("xxx");
    }

    /** Such a reader serves the interface itself, and does not say that it only reads. */
    @Test
    void aReaderOfTheLastReleaseIsToldNoPrograms() {
        List<Batch> batches = new ArrayList<>();
        var _ = client.serve(READER, Subscriber.class, batch -> {
            batches.add(batch);
            return Promise.done();
        });
        world.subscribe(TOPIC, READER);
        say(2, 1);

        assertThat(batches).singleElement().satisfies(batch -> {
            assertThat(batch.list()).hasSize(2);
            assertThat(batch.programs()).isEmpty();
        });
    }

    @Test
    void aBatchGoesWithItsSubscriptionAndHoldsUpNoLaterOne() {
        read(events -> takeUnless(events.stream().anyMatch(event -> event.item().length() == 13), events));
        say(1, 13);
        assertThat(refusals).isPositive();

        unsubscribe(READER);
        assertThat(client.await(client.frontDesk().describeService(READER)).waiting())
                .isZero();
        world.subscribe(TOPIC, Subscriber.DISCARD);
        unsubscribe(Subscriber.DISCARD);
        world.subscribe(TOPIC, READER);
        say(1, 1);

        assertThat(taken).containsExactly(2L);
    }

    @Test
    void aBatchThatNobodyHasTakenGoesWithItsSubscription() {
        world.subscribe(TOPIC, READER);
        say(1, 1);

        unsubscribe(READER);

        assertThat(client.await(client.frontDesk().describeService(READER)).waiting())
                .isZero();
    }

    @Test
    void aReaderThatFailsOnLargeBatchesGetsEveryEntryInSmallerOnes() {
        say(1000, 1);
        say(1000, 1);

        Set<UUID> ids = new HashSet<>();

        read(events -> {
            events.forEach(event -> ids.add(event.id()));
            takeUnless(events.size() > 300, events);
        });

        assertThat(taken).isEqualTo(LongStream.rangeClosed(1, 2000).boxed().toList());
        assertThat(refusals).isLessThan(20);
        assertThat(ids).hasSize(2000);
    }

    @Test
    void batchesGrowAgainAfterAReadersOutage() {
        List<Integer> sizes = new ArrayList<>();
        for (int turn = 0; turn < 5; turn++) {
            say(1000, 1);
        }

        read(events -> {
            takeUnless(refusals < 35, events);
            sizes.add(events.size());
        });
        world.run(A_WHILE);

        assertThat(taken).isEqualTo(LongStream.rangeClosed(1, 5000).boxed().toList());
        assertThat(sizes).startsWith(1).hasSizeLessThan(60);
    }

    @Test
    void aBatchThatThePolicyGivesUpRestsBeforeItsHalfComes() {
        world.createService("hasty", ServicePolicy.DEFAULT.withAttempts(1));
        say(8, 1);
        List<Integer> sizes = new ArrayList<>();
        var _ = client.subscribe("hasty", String.class, events -> {
            sizes.add(events.size());
            takeUnless(true, events);
        });

        world.subscribe(TOPIC, "hasty");
        world.run(Duration.ofSeconds(3));
        assertThat(sizes).containsExactly(8);

        world.run(Duration.ofSeconds(5));
        assertThat(sizes).containsExactly(8, 4);
    }

    private void takeUnless(boolean isRefused, List<Event<String>> events) {
        if (isRefused) {
            refusals++;
            throw new IllegalArgumentException("refused");
        }
        events.forEach(event -> taken.add(event.number()));
    }

    private void read(EventHandler<String> handler) {
        var _ = world.client("east").subscribe(READER, String.class, handler);
        world.subscribe(TOPIC, READER);
        world.run(A_WHILE);
    }

    private void say(int times, int chars) {
        client.await(source.say(TOPIC, times, chars));
        world.run(A_WHILE);
    }

    private void unsubscribe(String subscriber) {
        world.run(A_WHILE);
        client.await(client.frontDesk().changeSubscriber(TOPIC, subscriber, false));
        world.run(A_WHILE);
    }
}
