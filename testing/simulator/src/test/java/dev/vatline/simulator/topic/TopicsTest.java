package dev.vatline.simulator.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Event;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.programs.SourceJars;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.topic.Batch;
import dev.vatline.values.topic.Subscriber;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopicsTest {
    interface Source extends Remote {
        Promise<Void> say(String topic, int times, int chars);

        Promise<Void> sayItself();
    }

    static final class Speaker extends Durable<Void> implements Source {
        @Override
        public Promise<Void> say(String topic, int times, int chars) {
            for (int count = 0; count < times; count++) {
                emit(topic, "x".repeat(chars));
            }
            return Promise.done();
        }

        @Override
        public Promise<Void> sayItself() {
            emit("news", this);
            return Promise.done();
        }
    }

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final Source source =
            client.create("source", Source.class, Blueprint.of(Speaker.class).onKernel(1));

    @TempDir
    Path folder;

    @Test
    void entriesWaitForAFirstSubscriberAndStatusSaysSo() {
        client.await(source.say("news", 3, 1));
        world.skip(Duration.ofMinutes(2));
        assertThat(notices()).anyMatch(line -> line.contains("topic news that wait for a first subscriber: 3"));

        List<Event<String>> events = read("reader");
        subscribe("reader");

        assertThat(numbers(events)).containsExactly(1L, 2L, 3L);
        assertThat(notices()).noneMatch(line -> line.contains("topic"));
    }

    @Test
    void entriesFillTheirVatsQuotaUntilTheLastSubscriberHasPassedThem() {
        world.await(world.operator("east")
                .ask(new AdminRequest.Amend(new MetadataChange.Limit(new Quota("source", 64 << 10)))));
        List<Event<String>> quick = read("quick");
        world.createService("absent", ServicePolicy.DEFAULT);
        subscribe("quick");
        subscribe("absent");
        client.await(source.say("news", 6, 10_000));
        world.skip(Duration.ofMinutes(2));

        assertThat(quick).hasSize(6);
        assertThatThrownBy(() -> client.await(source.say("news", 1, 10_000))).hasMessageContaining("OverQuota");
        assertThat(health().waitingWork()).anyMatch(line -> line.contains("topic news that absent has not read: 6"));

        client.await(client.frontDesk().changeSubscriber("news", "absent", false));
        client.await(source.say("news", 1, 10_000));
        assertThat(numbers(quick)).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L);
    }

    @Test
    void aBacklogOfManyBatchesFollowsItsVatThereAndBack() {
        for (int turn = 0; turn < 5; turn++) {
            client.await(source.say("news", 1000, 1));
        }
        for (int kernel : List.of(2, 0, 1)) {
            client.await(client.frontDesk().move(Move.to("source", kernel, Move.Authority.FORCED)));
            client.await(source.say("news", 1, 1));
        }

        List<Event<String>> events = read("reader");
        subscribe("reader");

        assertThat(numbers(events))
                .isEqualTo(LongStream.rangeClosed(1, 5003).boxed().toList());
        assertThat(world.kernelIds()).allMatch(kernel -> world.allRows(kernel).size() < 200);
    }

    @Test
    void anEndedVatFreesItsNameAndStaysOnlyUntilItsEntriesAreDiscarded() {
        client.await(source.say("news", 2, 1));
        client.await(client.end("source"));
        client.await(client.create(
                "source", Source.class, Blueprint.of(Speaker.class).onKernel(2)));
        assertThat(hasSource(1)).isTrue();

        subscribe(Subscriber.DISCARD);

        assertThat(hasSource(1)).isFalse();
        world.assertTablesEmpty();
    }

    @Test
    void aRetirementWaitsForTheEntriesOfAnEndedVat() {
        client.await(source.say("news", 2, 1));
        client.await(client.end("source"));
        world.run(Duration.ofSeconds(15));
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Retire(List.of(1), ""))));
        world.run(Duration.ofSeconds(30));

        List<Event<String>> events = read("reader");
        subscribe("reader");

        assertThat(numbers(events)).containsExactly(1L, 2L);
        world.runUntil(() -> world.map().openKernels().stream().noneMatch(seat -> seat.kernel() == 1));
        assertThat(hasSource(1)).isFalse();
    }

    @Test
    void aRestoredClusterRepeatsUnreadEntriesWithTheirIdsAndGivesNewOnesOthers() {
        client.await(source.say("news", 2, 1));
        World restored = World.plan()
                .seed(2)
                .regions("east")
                .restoring(Backups.take(world, folder))
                .start();
        List<List<Event<String>>> both = new ArrayList<>();
        for (World each : List.of(world, restored)) {
            Client own = each.client("east");
            own.await(own.lookup("source", Source.class).say("news", 1, 1));
            both.add(read(each, "reader", String.class));
            each.subscribe("news", "reader");
            each.settle();
        }

        assertThat(both.getLast().subList(0, 2)).isEqualTo(both.getFirst().subList(0, 2));
        assertThat(both.getLast().get(2).id())
                .isNotEqualTo(both.getFirst().get(2).id());
    }

    @Test
    void anEntryFromBeforeAnUpgradeKeepsItsFormAndItsPlace() {
        String program = """
                package app; import dev.vatline.api.*;
                interface Source extends Remote { Promise<Void> sayItself(); }
                record Line(COMPONENT) {}
                class Vat extends Durable<Void> implements Source {
                  public Promise<Void> sayItself() { emit("news", new Line(5)); return Promise.done(); }
                }""";
        for (Intent intent : List.of(Intent.DEPLOY, Intent.UPGRADE)) {
            byte[] jar = SourceJars.compile(
                    program.replace("COMPONENT", intent == Intent.DEPLOY ? "long euros" : "long cents"), folder);
            client.await(client.frontDesk().deploy("app", jar, intent, Optional.empty()));
            client.await(client.getOrCreate(
                            "app", Source.class, Blueprint.of("app.Vat").fromProgram("app"))
                    .sayItself());
        }

        List<Event<Object>> events = read(world, "reader", Object.class);
        subscribe("reader");

        assertThat(events).extracting(Event::item).containsExactly(Map.of("euros", 5L), Map.of("cents", 5L));
    }

    @Test
    void aBatchThatASubscriberCannotReadComesAgain() {
        client.await(source.say("news", 1, 1));
        world.createService("reader", ServicePolicy.DEFAULT);
        Client wrong = world.client("east");
        var _ = wrong.subscribe("reader", Long.class, events -> events.forEach(Event::item));
        subscribe("reader");
        wrong.close();

        List<Event<String>> events = new ArrayList<>();
        var _ = client.subscribe("reader", String.class, events::addAll);

        world.runUntil(() -> !events.isEmpty());
        assertThat(numbers(events)).containsExactly(1L);
    }

    @Test
    void aCallerOfTheServiceCannotSendItEntries() {
        List<Event<String>> events = read("reader");

        assertThatThrownBy(() -> client.await(
                        client.service("reader", Subscriber.class, "").receive(Batch.of("news", List.of()))))
                .hasMessageContaining("only the cluster itself");
        assertThat(events).isEmpty();
    }

    @Test
    void whatCannotBeEmittedFailsItsTurn() {
        assertThatThrownBy(() -> client.await(source.sayItself())).hasMessageContaining("no reference");
        assertThatThrownBy(() -> client.await(source.say("*history", 1, 1))).hasMessageContaining("a topic's name");
        assertThatThrownBy(() -> client.await(source.say("news", 1, 300_000))).hasMessageContaining("TooLarge");
        for (int topic = 0; topic < 100; topic++) {
            var _ = source.say("topic-" + topic, 1, 1);
        }
        assertThatThrownBy(() -> client.await(source.say("news", 1, 1))).hasMessageContaining("a vat's topics is 101");
    }

    @Test
    void topicsWaitForTheRaise() {
        World old = World.plan().regions("east").clusterVersion(Versions.V5).start();
        Client own = old.client("east");

        assertThatThrownBy(() -> old.subscribe("news", "reader")).hasMessageContaining("cluster version 6");
        assertThatThrownBy(() -> own.await(own.create("source", Source.class, Blueprint.of(Speaker.class))
                        .say("news", 1, 1)))
                .hasMessageContaining("cluster version 6");
    }

    private void subscribe(String service) {
        world.subscribe("news", service);
        world.settle();
    }

    private List<Event<String>> read(String service) {
        return read(world, service, String.class);
    }

    private static <T> List<Event<T>> read(World world, String service, Class<T> type) {
        List<Event<T>> events = new ArrayList<>();
        world.createService(service, ServicePolicy.DEFAULT);
        var _ = world.client("east").subscribe(service, type, events::addAll);
        return events;
    }

    private List<Long> numbers(List<Event<String>> events) {
        world.settle();
        return events.stream().map(Event::number).toList();
    }

    private List<String> notices() {
        return health().notices();
    }

    private Health health() {
        return new Health(world.await(world.operator("east").ask(new AdminRequest.Status()))
                .expect(AdminReply.Reports.class));
    }

    private boolean hasSource(int kernel) {
        world.settle();
        return world.kernel(kernel).examine(Query.of(Range.all(Space.VATS))).facts().stream()
                .anyMatch(fact -> fact instanceof Fact.Hosted vat && vat.name().equals("source"));
    }
}
