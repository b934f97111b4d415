package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A client of 0.5.0 has died while its keyed request waits for its target. All that the next process sends behind a retry follows that request. */
class OrderBehindEarlyRequestsTest extends ClientTestBase {
    private final Client operator = world.client("south");
    private final Desk ann = desk(operator, "ann", WEST);
    private final Desk bob = desk(operator, "bob", SOUTH);
    private final EarlySender old = new EarlySender(world, "payer");
    private Client client = old.client;

    @Test
    void aPlainCallAndAFreshKeyFollowTheRetryThoughTheClientAnswersACall() {
        Desk found = retryWhileTheFirstWaits();
        found.tell(2);
        Promise<Integer> fresh = client.once("fresh", () -> found.note(3));
        answerACall();

        assertThat(client.await(fresh)).isEqualTo(3);
        assertThat(client.await(found.notes())).containsExactly(1L, 2L, 3L);
    }

    @Test
    void aCallOnTheResultOfTheRetryRuns() {
        Desk desk = slowAnn();
        var _ = old.send("key", 0, desk::another);
        restart();

        Desk found = findAnn();
        Promise<Integer> noted = client.once("key", found::another).note(2);
        answerACall();

        assertThat(client.await(noted)).isOne();
    }

    @Test
    void laterCallsFollowTheFirstRequestThoughItsPromiseWasReleased() {
        Desk desk = slowAnn();
        var _ = old.send("key", 0, () -> desk.note(1));
        client.release(desk);
        client.awaitSaved();
        restart();

        Desk found = findAnn();
        world.after(Duration.ofMillis(500), () -> world.nodesIn("east").forEach(SimulatedNode::restart));
        Promise<Integer> retry = client.once("key", () -> found.note(1));

        assertThat(client.await(found.note(2))).isEqualTo(2);
        assertThat(client.await(retry)).isOne();
    }

    @Test
    void aCallBehindAWaitForRoomFollowsTheRetryAndNoAnswerIsHeldUp() {
        Desk found = retryWhileTheFirstWaits();
        Promise<?> room = client.room(found);
        found.tell(2);
        client.await(client.export(Desk.Listener.class, Promise::of).hear(1), Duration.ofSeconds(3));

        assertThat(client.await(found.notes())).containsExactly(1L, 2L);
        client.await(room);
    }

    @Test
    void callsOnAPromiseThatIsDecidedAfterTheRetryFollowIt() {
        Desk found = retryWhileTheFirstWaits();
        Deferred<Desk> own = client.newPromise();
        own.promise().as(Desk.class).tell(2);
        own.resolver().resolve(found);
        own.promise().as(Desk.class).tell(3);
        answerACall();
        world.run(Duration.ofMinutes(2));

        assertThat(client.await(found.notes())).containsExactly(1L, 2L, 3L);
    }

    private Desk retryWhileTheFirstWaits() {
        Desk desk = slowAnn();
        var _ = old.send("key", 0, () -> desk.note(1));
        restart();
        Desk found = findAnn();
        assertThat(operator.await(ann.notes())).isEmpty();
        var _ = client.once("key", () -> found.note(1));
        return found;
    }

    private void answerACall() {
        client.await(client.export(Desk.Listener.class, Promise::of).hear(1));
    }

    private void restart() {
        old.process.crash();
        client = world.clientProcess("next", "east", options -> options.named("payer"))
                .client();
    }

    private Desk slowAnn() {
        Deferred<Desk> late = operator.newPromise();
        operator.await(bob.setNext(late.promise().as(Desk.class)));
        world.after(Duration.ofMinutes(2), () -> late.resolver().resolve(ann));
        return client.await(client.lookup("bob", Desk.class)).next();
    }

    private Desk findAnn() {
        return client.await(client.lookup("ann", Desk.class));
    }
}
