package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnansweredCallsTest {
    interface Screening extends Remote {
        Promise<Boolean> clear();
    }

    static final class Front extends Durable<Void> implements Screening {
        private final Screening outside;

        Front(Screening outside) {
            this.outside = outside;
        }

        @Override
        public Promise<Boolean> clear() {
            return outside.clear();
        }
    }

    private final World world = World.plan().regions("east").start();
    private final SimulatedClient worker = world.clientProcess(
            "worker", "east", options -> options.named("screener").onKernel(1));
    private final Client caller = world.client("east");

    @Test
    void callsForAnAbsentClientNeedAnOperatorAndKeepTheirAgeThroughAFailover() {
        Screening front = frontOf(() -> Promise.of(true));
        worker.crash();
        List<Promise<Boolean>> calls = List.of(front.clear(), front.clear());
        world.run(Duration.ofSeconds(2));
        assertThat(health().waitingWork()).isEmpty();

        world.run(Duration.ofSeconds(18));
        world.leaderOf(1).crash();
        world.run(Duration.ofSeconds(3));
        assertThat(health().waitingWork())
                .singleElement()
                .asString()
                .matches(
                        "calls that the session screener has not answered: 2, the oldest for 2\\d s, because its client is not connected");

        worker.restart().publish("screening", Screening.class, () -> Promise.of(true));
        calls.forEach(caller::await);
        assertThat(health().waitingWork()).isEmpty();
    }

    @Test
    void aConnectedClientThatTakesAMinuteIsOnlyNoted() {
        var _ = frontOf(() -> worker.client().promise(new CompletableFuture<>()))
                .clear();
        world.run(Duration.ofSeconds(61));
        assertThat(health().waitingWork()).isEmpty();
        assertThat(health().notices()).singleElement().asString().contains("screener has not answered: 1");
    }

    private Screening frontOf(Screening object) {
        Client client = worker.client();
        client.await(client.create(
                "front",
                Screening.class,
                Blueprint.of(Front.class, client.publish("screening", Screening.class, object))));
        return caller.lookup("front", Screening.class);
    }

    private Health health() {
        return new Health(
                (AdminReply.Reports) world.await(world.operator("east").ask(new AdminRequest.Status())));
    }
}
