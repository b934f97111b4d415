package dev.vatline.simulator.topic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Cursor;
import dev.vatline.api.Durable;
import dev.vatline.api.Event;
import dev.vatline.api.Promise;
import dev.vatline.api.Recorded;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.simulator.World;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.topic.Story;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** With the smallest heap, a value can have 1 MiB, and a turn 3 MiB. */
class SmallHeapTopicsTest {
    interface Source extends Remote {
        Promise<Void> sayTwice(int chars);

        @Recorded
        Promise<String> echo(String text);
    }

    static final class Speaker extends Durable<Void> implements Source {
        @Override
        public Promise<Void> sayTwice(int chars) {
            emit("news", "x".repeat(chars));
            emit("news", "y".repeat(chars));
            return Promise.done();
        }

        @Override
        public Promise<String> echo(String text) {
            return Promise.of(text);
        }
    }

    private final World world = World.plan()
            .regions("east")
            .settings(Settings.DEFAULT.with(Caps.DEFAULT.forHeap(64 << 20, 1)))
            .start();
    private final Client client = world.client("east");
    private final Source source = client.create("source", Source.class, Blueprint.of(Speaker.class));

    @Test
    void largeEntriesReachTheLastOfManySubscribersThoughTheOthersAreAway() {
        for (int subscriber = 0; subscriber < 10; subscriber++) {
            world.createService("reader-" + subscriber, ServicePolicy.DEFAULT);
            world.subscribe("news", "reader-" + subscriber);
        }
        List<Event<String>> events = new ArrayList<>();
        var _ = client.subscribe("reader-9", String.class, events::addAll);

        client.await(source.sayTwice(262_000));
        world.run(Duration.ofSeconds(30));

        assertThat(events.stream().map(Event::number)).containsExactly(1L, 2L);
    }

    @Test
    void aStoryOfLargeTurnsCanBeRead() {
        for (int turn = 0; turn < 50; turn++) {
            var _ = source.echo("x".repeat(16_000));
        }
        world.settle();

        int turns = 0;
        Optional<Cursor> rest = Optional.empty();
        do {
            Story page = client.await(client.frontDesk().history("source", rest));
            turns += page.turns().size();
            rest = page.rest();
        } while (rest.isPresent());

        assertThat(turns).isEqualTo(50);
    }
}
