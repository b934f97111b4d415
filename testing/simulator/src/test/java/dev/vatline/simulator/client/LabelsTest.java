package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a named session, only the calls on a published object wait for the next process, and they hold up nothing else. */
class LabelsTest extends ClientTestBase {
    interface Deaf extends Remote {
        Promise<Long> shrug();
    }

    private final SimulatedClient process = world.clientProcess("teller", "east", options -> options.named("teller"));
    private final Client other = world.client("west");

    @Test
    void anObjectWithNoLabelBreaksWhenItsClientCloses() {
        Client first = process.client();
        first.await(desk(first, "plain", WEST).listen(first.export(Desk.Listener.class, Promise::of)));
        publishAtDesk("labelled");
        first.close();

        Promise<Long> waiting = other.lookup("labelled", Desk.class).announce(1);
        Promise<Long> broken = other.lookup("plain", Desk.class).announce(2);

        assertFails(() -> other.await(broken, Duration.ofMinutes(1)), Failure.Certainty.UNKNOWN, "NoSuchObject");
        assertThat(waiting.isSettled()).isFalse();
        process.restart().publish("labelled", Desk.Listener.class, Promise::of);
        assertThat(other.await(waiting)).isOne();
    }

    @Test
    void aCallThatAnEarlierProcessHadIsNeverSaidNotToHaveRun() {
        Client first = process.client();
        List<Long> heard = new ArrayList<>();
        first.await(desk(first, "desk", WEST).listen(first.publish("ear", Desk.Listener.class, number -> {
            heard.add(number);
            return first.promise(new CompletableFuture<>());
        })));
        Desk.Listener ear = other.await(other.lookup("desk", Desk.class).listener());
        Promise<Long> given = ear.hear(1);
        world.runUntil(() -> !heard.isEmpty());
        process.crash();
        Client next = process.restart();
        next.kernel();
        world.leaderOf(next.kernel()).crash();
        Promise<Long> fresh = ear.hear(2);

        next.publish("ear", Deaf.class, () -> Promise.of(0L));

        assertFails(() -> other.await(given), Failure.Certainty.UNKNOWN, "UnknownMethod");
        assertFails(() -> other.await(fresh), Failure.Certainty.NOT_RUN, "UnknownMethod");
    }

    @Test
    void callsForALabelWaitUntilItIsPublishedAndThenComeOnceAndInOrder() {
        List<String> labels = List.of("first", "second", "third");
        labels.forEach(this::publishAtDesk);
        process.crash();
        List<Desk> desks =
                labels.stream().map(label -> other.lookup(label, Desk.class)).toList();
        upTo(4200).forEach(number -> desks.subList(0, 2).forEach(desk -> desk.announce(number)));
        world.run(Duration.ofSeconds(5));

        Client next = process.restart();
        next.publish("third", Desk.Listener.class, Promise::of);
        assertThat(other.await(desks.get(2).announce(7), Duration.ofMinutes(1))).isEqualTo(7);

        List<Long> heardFirst = listen(next, "first");
        world.runUntil(() -> !heardFirst.isEmpty());
        List<Long> heardSecond = listen(next, "second");
        world.leaderOf(next.kernel()).crash();
        desks.stream().map(desk -> desk.announce(4200)).toList().forEach(other::await);

        assertThat(heardFirst).isEqualTo(upTo(4201));
        assertThat(heardSecond).isEqualTo(upTo(4201));
    }

    @Test
    void anInheritedLabelIsTakenUpInABlockThatIsARepeat() {
        Desk desk = desk(other, "desk", WEST);
        for (long round = 0; round < 2; round++) {
            Client client = process.restart();
            client.await(client.once(
                    "register",
                    () -> client.lookup("desk", Desk.class)
                            .listen(client.publish("ear", Desk.Listener.class, Promise::of))));

            assertThat(other.await(desk.announce(round), Duration.ofMinutes(1))).isEqualTo(round);
        }
    }

    /** A process may get again what an earlier one got. Within one, each label's numbers only rise. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void processesThatComeAndGoAndPublishAtAnyTimeLoseAndReorderNothing(long seed) {
        var random = new Random(seed);
        List<String> labels = List.of("a", "b", "c", "d");
        labels.forEach(this::publishAtDesk);
        process.restart();
        List<Desk> desks = labels.stream()
                .map(label -> other.await(other.lookup(label, Desk.class)))
                .toList();
        List<List<Long>> histories = new ArrayList<>();
        List<Promise<Long>> results = new ArrayList<>();
        List<String> unpublished = new ArrayList<>(labels);
        for (int step = 0; step < 80; step++) {
            int choice = random.nextInt(12);
            if (choice < 3 && !unpublished.isEmpty()) {
                histories.add(listen(process.client(), unpublished.remove(random.nextInt(unpublished.size()))));
            } else if (choice == 3) {
                if (random.nextBoolean()) {
                    process.client().close();
                    world.run(Duration.ofMillis(random.nextInt(200)));
                }
                process.restart();
                unpublished = new ArrayList<>(labels);
            } else {
                for (int calls = random.nextInt(40); calls > 0; calls--) {
                    results.add(desks.get(random.nextInt(desks.size())).announce(results.size()));
                }
            }
            world.run(Duration.ofMillis(random.nextInt(1 << random.nextInt(8))));
        }
        unpublished.forEach(label -> histories.add(listen(process.client(), label)));

        assertThat(results.stream().map(result -> other.await(result, Duration.ofMinutes(1))))
                .isEqualTo(upTo(results.size()));
        assertThat(histories).allSatisfy(heard -> assertThat(heard).isSorted().doesNotHaveDuplicates());
    }

    private void publishAtDesk(String label) {
        Client client = process.client();
        client.await(desk(client, label, WEST)
                .listen(client.publish(label, Desk.Listener.class, _ -> Promise.of((long) label.length()))));
    }

    private static List<Long> listen(Client client, String label) {
        List<Long> heard = new ArrayList<>();
        client.publish(label, Desk.Listener.class, number -> {
            heard.add(number);
            return Promise.of(number);
        });
        return heard;
    }
}
