package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.link.Gate;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.values.References;
import dev.vatline.values.service.ServicePolicy;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A lane's call to its own queue waits at the gate in the south, as one does that lacks memory. */
class LaneAtTheGateTest {
    interface Counter extends Remote {
        Promise<Integer> count(int number, Promise<Integer> attachment);
    }

    private final Site site = Site.small();
    private final Client client = site.client;

    @Test
    void noLaterCallRunsWithoutItIfTheServiceMovesAndTheSouthIsLost() throws ReflectiveOperationException {
        String name = site.nameInShard(0);
        client.await(client.frontDesk().createService(name, ServicePolicy.DEFAULT, Optional.of("south")));
        Counter lane = client.await(client.lookup(name, Counter.class));
        var attachment = client.<Integer>newPromise();
        attachment.resolver().resolve(0);
        site.world.settle();
        Gate gate = holdCallsToTheQueueOf(lane);
        Promise<Integer> first = lane.count(1, attachment.promise());
        site.world.run(Duration.ofSeconds(1));
        assertThat(gate.size()).isPositive();
        var _ = site.startMove(name, 0);
        site.world.run(Duration.ofSeconds(5));

        site.abandonTheSouth();
        Promise<Integer> second = lane.count(2, attachment.promise());
        List<Integer> heard = new ArrayList<>();
        client.serve(name, Counter.class, (number, _) -> {
            heard.add(number);
            return Promise.of(number);
        });
        client.await(client.lookup(name, Counter.class).count(7, attachment.promise()));

        assertThat(site.failureOf(first)).isNotEmpty();
        assertThat(heard).containsExactly(7);
        assertThat(site.failureOf(second)).isEqualTo("Stranded");
    }

    private Gate holdCallsToTheQueueOf(Counter lane) throws ReflectiveOperationException {
        Protocol protocol = (Protocol) read(site.world.kernel(2), "protocol");
        Gate gate = (Gate) read(protocol.links, "gate");
        long name = References.handleOf(lane).name();
        gate.lacksHeap = envelope -> envelope.frame() instanceof Call call
                && call.steps().first().copies().stream().anyMatch(copy -> copy.name() == name);
        return gate;
    }

    private static Object read(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
