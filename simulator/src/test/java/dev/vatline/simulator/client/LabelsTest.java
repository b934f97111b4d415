package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In a named session, only the calls on a published object wait for the next process, and they hold up nothing else. */
class LabelsTest extends ClientTestBase {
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
