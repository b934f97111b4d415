package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Deferred;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key lasts for as long as its call is unanswered, and then for its whole lifetime. */
class KeyLifetimeTest {
    private final World world = World.plan().regions("east").start();
    private final Client client = world.clientProcess("teller", "east", options -> options.named("teller"))
            .client();
    private final Desk desk = ClientTestBase.desk(client, "desk", 1);

    @ParameterizedTest
    @CsvSource({"false, 20", "false, 60", "true, 20", "true, 60"})
    void aCallThatWaitsRunsOnce(boolean isHttp, int waitingHours) {
        Deferred<Desk> later = client.newPromise();
        client.await(desk.setNext(later.promise().as(Desk.class)));
        send(isHttp);
        for (int hours = 30; hours <= waitingHours; hours += 30) {
            world.skip(Duration.ofHours(30));
            send(isHttp);
        }
        world.skip(Duration.ofHours(waitingHours % 30));
        later.resolver().resolve(desk);
        world.settle();

        world.skip(Duration.ofHours(23));
        send(isHttp);
        assertThat(client.await(desk.notes())).containsExactly(5L);

        world.skip(Duration.ofHours(26));
        send(isHttp);
        assertThat(client.await(desk.notes())).containsExactly(5L, 5L);
    }

    @Test
    void aKeyIsNoLookAtItsFailure() {
        Desk refused = client.once("payment", desk::refuse);
        world.settle();
        client.release(refused);
        world.run(Duration.ofSeconds(2));

        assertThat(world.census().failures()).isOne();
    }

    private void send(boolean isHttp) {
        if (isHttp) {
            Scope scope = References.handleOf(desk).scope();
            List<Packed> chain = List.of(
                    Packed.of(Values.message("next", List.of(), scope), scope),
                    Packed.of(Values.message("note", List.of(5L), scope), scope));
            client.await(client.frontDesk().callOnce("payment", "same", "desk", chain));
        } else {
            var _ = client.once("payment", () -> desk.next().note(5));
        }
        world.run(Duration.ofSeconds(1));
    }
}
