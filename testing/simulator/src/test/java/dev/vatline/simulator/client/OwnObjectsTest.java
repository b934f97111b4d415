package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Limits;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Calls on a client's own objects, across its restarts and an operator's retries. */
class OwnObjectsTest extends ClientTestBase {
    interface Visitor extends Remote {
        Promise<Integer> visit(Desk desk);
    }

    interface Guide extends Remote {
        void ring(Desk.Listener listener);

        Promise<List<Promise<Integer>>> showTwice(Visitor visitor, String desk);
    }

    static final class Usher extends Durable<Void> implements Guide {
        @Override
        public void ring(Desk.Listener listener) {
            var _ = listener.hear(1);
        }

        @Override
        public Promise<List<Promise<Integer>>> showTwice(Visitor visitor, String name) {
            Desk desk = directory().lookup(name, Desk.class);
            return Promise.of(List.of(visitor.visit(desk), visitor.visit(desk)));
        }
    }

    interface Reader extends Remote {
        Promise<Integer> read(Promise<List<Desk>> desks);
    }

    interface Courier extends Remote {
        Promise<List<Desk>> desks();

        Promise<List<Promise<Integer>>> bringTwice(Reader reader);
    }

    interface Errands {
        Promise<List<Promise<Integer>>> bring(Reader reader, Promise<List<Desk>> one, Promise<List<Desk>> another);
    }

    static final class Runner extends Durable<Errands> implements Courier, Errands {
        private final Desk desk;

        Runner(Desk desk) {
            this.desk = desk;
        }

        @Override
        public Promise<List<Desk>> desks() {
            return Promise.of(List.of(desk));
        }

        @Override
        public Promise<List<Promise<Integer>>> bringTwice(Reader reader) {
            Courier self = export(Courier.class, this);
            Promise<List<Desk>> one = self.desks();
            Promise<List<Desk>> another = self.desks();
            return after(List.of(one, another)).bring(reader, one, another);
        }

        @Override
        public Promise<List<Promise<Integer>>> bring(
                Reader reader, Promise<List<Desk>> one, Promise<List<Desk>> another) {
            return Promise.of(List.of(reader.read(one), reader.read(another)));
        }
    }

    private final SimulatedClient process = world.clientProcess("teller", "east", options -> options.named("teller"));
    private final Client other = world.client("west");

    @Test
    void anObjectThatIsPassedBeforeItIsPublishedOutlivesEveryProcess() {
        List<Desk> desks = new ArrayList<>();
        for (int run = 0; run < 3; run++) {
            Client client = process.restart();
            Desk.Listener listener = Promise::of;
            desks.add(desk(other, "desk-" + run, WEST));
            client.await(client.lookup("desk-" + run, Desk.class).listen(listener));
            client.publish("ear", Desk.Listener.class, listener);
            client.awaitSaved();
        }
        process.client().close();
        List<Promise<Long>> waiting =
                desks.stream().map(desk -> desk.announce(7)).toList();
        world.run(Duration.ofSeconds(5));

        process.restart().publish("ear", Desk.Listener.class, Promise::of);

        assertThat(waiting.stream().map(result -> other.await(result, Duration.ofMinutes(1))))
                .containsExactly(7L, 7L, 7L);
    }

    @Test
    void restartsThatPassAnObjectBeforePublishingItLeaveOnlyWhatIsReferredTo() {
        Desk keeper = desk(other, "keeper", WEST);
        Desk desk = desk(other, "desk", WEST);
        List<Long> objects = new ArrayList<>();
        for (int run = 0; run < 12; run++) {
            Client client = process.restart();
            Desk.Listener listener = Promise::of;
            client.await(client.lookup(run == 3 ? "keeper" : "desk", Desk.class).listen(listener));
            client.publish("ear", Desk.Listener.class, listener);
            world.settle();
            objects.add(world.census().objects());
        }

        assertThat(objects.subList(6, 12)).containsOnly(objects.get(6));
        assertThat(List.of(other.await(keeper.announce(7)), other.await(desk.announce(7))))
                .containsOnly(7L);
    }

    @Test
    void theLongestLabelIsTakenOverThoughNoneCanBeDerivedFromIt() {
        String label = "x".repeat(Limits.KEY_BYTES);
        Desk desk = desk(other, "desk", WEST);
        Client first = process.client();
        first.await(first.lookup("desk", Desk.class).listen(first.publish(label, Desk.Listener.class, Promise::of)));
        Client second = process.restart();
        Desk.Listener listener = Promise::of;
        second.await(desk(second, "another", WEST).listen(listener));

        second.publish(label, Desk.Listener.class, listener);

        assertThat(other.await(desk.announce(7), Duration.ofMinutes(1))).isEqualTo(7);
    }

    @Test
    void aKeyKnowsItInEveryProcessThatPublishesItFirst() {
        repeatInThreeProcesses(false);
    }

    @Test
    @ExpectedToFail(value = "an object has no lasting name until it is published", withExceptions = Failure.class)
    void aKeyKnowsItInEveryProcessThatPublishesItLater() {
        repeatInThreeProcesses(true);
    }

    private void repeatInThreeProcesses(boolean isPublishedLast) {
        desk(other, "desk", WEST);
        for (int run = 0; run < 3; run++) {
            Client client = process.restart();
            Desk desk = client.await(client.lookup("desk", Desk.class));
            Desk.Listener listener = Promise::of;
            Desk.Listener exported = client.export(Desk.Listener.class, listener);
            if (!isPublishedLast) {
                client.publish("ear", Desk.Listener.class, listener);
            }
            Promise<Integer> noted = client.once("key", () -> {
                var _ = desk.listen(exported);
                return desk.note(1);
            });
            client.publish("ear", Desk.Listener.class, listener);

            assertThat(client.await(noted)).isOne();
            client.awaitSaved();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"itself", "a promise of its own", "a vat's promise"})
    void aRetryIsNotSaidNotToHaveRunIfItsObjectWasPublishedBetweenTheAttempts(String passed) {
        desk(other, "desk", WEST);
        Client client = process.client();
        Desk desk = client.lookup("desk", Desk.class);
        Desk.Listener listener = Promise::of;
        client.await(desk.listen(listener));
        Supplier<Promise<Boolean>> attempt = () -> {
            Deferred<Desk.Listener> own = client.newPromise();
            own.resolver().resolve(listener);
            Desk.Listener argument = switch (passed) {
                case "itself" -> listener;
                case "a promise of its own" -> own.promise().as(Desk.Listener.class);
                default -> desk.listener();
            };
            return client.once("key", () -> desk.listen(argument));
        };
        boolean first = client.await(attempt.get());

        client.publish("ear", Desk.Listener.class, listener);

        assertFails(() -> client.await(attempt.get()), UNKNOWN, "KeyReused");
        assertThat(client.await(client.resultOf("key", Boolean.class))).isEqualTo(first);
    }

    @Test
    void aKeyStillTellsPublishedObjectsApart() {
        desk(other, "desk", WEST);
        for (int run = 0; run < 2; run++) {
            Client client = process.restart();
            Desk desk = client.await(client.lookup("desk", Desk.class));
            Desk.Listener listener = Promise::of;
            Desk.Listener left = client.export(Desk.Listener.class, listener);
            client.publish("ear", Desk.Listener.class, listener);
            Desk.Listener right = client.publish("ear0", Desk.Listener.class, number -> Promise.of(-number));

            client.await(client.once("key", () -> desk.listen(left)));

            assertFails(() -> client.await(client.once("key", () -> desk.listen(right))), NOT_RUN, "KeyReused");
        }
    }

    @Test
    void aRetriedCallKeepsItsIdThroughFailoversAndRestarts() {
        List<UUID> ids = new ArrayList<>();
        Client client = process.client();
        Desk.Listener listener = client.publish("ear", Desk.Listener.class, _ -> {
            ids.add(client.callId());
            throw new IllegalStateException("the database is down");
        });
        guide(client).ring(listener);
        retryAll();
        retryAll();
        Client second = process.restart();
        second.publish("ear", Desk.Listener.class, _ -> {
            ids.add(second.callId());
            return second.promise(new CompletableFuture<>());
        });
        retryAll();
        world.leaderOf(second.kernel()).crash();

        Client third = process.restart();
        third.publish("ear", Desk.Listener.class, number -> {
            ids.add(third.callId());
            return Promise.of(number);
        });
        world.run(Duration.ofSeconds(10));

        assertThat(ids).hasSize(5).containsOnly(ids.getFirst());
    }

    @Test
    void releasingAnArgumentDoesNotBreakACallThatBringsItAgain() {
        Client client = process.client();
        Visitor visitor = client.publish("visitor", Visitor.class, desk -> {
            Promise<Integer> noted = desk.note(1);
            client.release(desk);
            return noted;
        });
        desk(other, "desk", WEST);

        List<Promise<Integer>> visits = client.await(guide(client).showTwice(visitor, "desk"));

        assertThat(visits.stream().map(client::await)).containsExactly(1, 2);
    }

    @Test
    void releasingAnArgumentDoesNotBreakACallThatBringsItInsideASettledPromise() {
        Client client = process.client();
        Reader reader = client.publish("reader", Reader.class, brought -> {
            Desk desk = brought.get().getFirst();
            Promise<Integer> noted = desk.note(1);
            client.release(desk);
            return noted;
        });
        Desk desk = other.await(desk(other, "desk", WEST));
        other.await(other.create(
                "courier", Courier.class, Blueprint.of(Runner.class, desk).onKernel(WEST)));

        Promise<List<Promise<Integer>>> reads =
                client.lookup("courier", Courier.class).bringTwice(reader);

        assertThat(client.await(reads).stream().map(client::await)).containsExactly(1, 2);
    }

    @Test
    void anObjectIsPublishedThoughEarlierProcessesLeftItMoreLabelsThanARequestHolds() {
        Client first = process.client();
        Desk desk = desk(other, "desk", WEST);
        first.await(first.lookup("desk", Desk.class).listen(first.publish("ear", Desk.Listener.class, Promise::of)));
        // These are the labels that as many processes would leave, had each passed its object before publishing it.
        for (long number = 0; number < Limits.TURN_ACTS; number++) {
            long own = number;
            first.publish("ear\0" + number, Desk.Listener.class, _ -> Promise.of(own));
        }
        first.close();

        Client next = process.restart();
        next.publish("ear", Desk.Listener.class, Promise::of);
        next.awaitSaved();

        assertThat(other.await(desk.announce(7))).isEqualTo(7);
    }

    private static Guide guide(Client client) {
        return client.create("guide", Guide.class, Blueprint.of(Usher.class).onKernel(WEST));
    }

    private void retryAll() {
        world.run(Duration.ofSeconds(5));
        var probe = new Probe(world.operator("east"), world::await, (_, _) -> {});
        assertThat(new Incidents(probe, Space.FAILURES, null, null).decideAll(Decide.Action.RETRY, ""))
                .isOne();
        world.run(Duration.ofSeconds(5));
    }
}
