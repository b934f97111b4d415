package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServicesAfterALossTest {
    interface Echo extends Remote {
        Promise<String> echo(String text);
    }

    private final Site site = Site.small();
    private final Client client = site.client;

    @Test
    void aServiceOutlivesItsNamesShardAndALostOnesCallsAreUnknown() {
        String survivor = site.nameInShard(2);
        String lost = site.nameInShard(0);
        Promise<String> kept = callNew(survivor, "west");
        Promise<String> gone = callNew(lost, "south");
        site.world.settle();
        site.abandonTheSouth();

        assertThatThrownBy(() -> client.await(gone)).hasMessageContainingAll("Abandoned", "outcome unknown");
        assertThat(client.await(client.frontDesk().services())).containsExactly(survivor);
        client.serve(survivor, Echo.class, Promise::of);
        assertThat(client.await(kept)).isEqualTo("early");
        assertThat(client.await(client.lookup(survivor, Echo.class).echo("late")))
                .isEqualTo("late");
    }

    @Test
    void aWorkerThatStartedDuringTheOutageServesAfterIt() {
        String name = site.nameInShard(2);
        Promise<String> result = callNew(name, "west");
        site.world.settle();
        site.world.isolate("south");
        var ended = client.serve(name, Echo.class, Promise::of).ended();
        site.world.run(Duration.ofSeconds(1));
        site.abandonTheSouth();
        site.world.run(Duration.ofSeconds(10));

        assertThat(ended).isNotDone();
        assertThat(client.await(result)).isEqualTo("early");
    }

    @Test
    void aWorkerOfALostServiceEnds() {
        String name = site.nameInShard(0);
        var _ = callNew(name, "south");
        site.world.settle();
        site.world.isolate("south");
        var ended = client.serve(name, Echo.class, Promise::of).ended();
        site.world.run(Duration.ofSeconds(1));
        site.abandonTheSouth();
        site.world.run(Duration.ofSeconds(10));

        assertThat(ended).isCompletedExceptionally();
    }

    @Test
    void aCallThatWasAcceptedInTheLostKernelBeforeAMoveIsNotSaidNotToHaveRun() {
        String name = site.nameInShard(0);
        Promise<String> result = callNew(name, "south");
        site.world.settle();
        site.move(name, 1);
        site.abandonTheSouth();

        client.serve(name, Echo.class, Promise::of);
        assertThat(client.await(client.lookup(name, Echo.class).echo("late"))).isEqualTo("late");
        assertThatThrownBy(() -> client.await(result)).hasMessageContaining("outcome unknown");
    }

    /** The east last heard that it was in the south. In the west, its own reference last went there. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aServiceThatHasLeftTheLostKernelDropsNoCall(boolean returnsEast) {
        String name = site.nameInShard(0);
        client.await(client.frontDesk().createService(name, ServicePolicy.DEFAULT, Optional.of("east")));
        Echo lane = client.await(client.lookup(name, Echo.class));
        site.move(name, 2);
        var _ = lane.echo("first");
        site.world.settle();
        site.move(name, 1);
        site.world.isolate("south");
        if (returnsEast) {
            client.await(site.startMove(name, 0));
        }
        var _ = lane.echo("second");
        site.world.run(Duration.ofSeconds(1));
        site.abandonTheSouth();
        var _ = lane.echo("third");

        List<String> heard = new ArrayList<>();
        client.serve(name, Echo.class, text -> {
            heard.add(text);
            return Promise.of(text);
        });
        site.world.run(Duration.ofSeconds(10));

        assertThat(heard).containsExactly("first", "second", "third");
    }

    private Promise<String> callNew(String name, String region) {
        client.await(client.frontDesk().createService(name, ServicePolicy.DEFAULT, Optional.of(region)));
        return client.await(client.lookup(name, Echo.class)).echo("early");
    }
}
