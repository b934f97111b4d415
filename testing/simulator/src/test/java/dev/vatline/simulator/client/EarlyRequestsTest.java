package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.OpenSum;
import dev.vatline.wire.session.ToClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of 0.5.0 has sent a keyed request before its promises settled. The session finishes it, and retries must not notice. */
class EarlyRequestsTest extends ClientTestBase {
    interface Counter extends Remote {
        Promise<Integer> count(Set<List<Desk>> pairs);
    }

    static final class Counting extends Durable<Void> implements Counter {
        private int calls;

        @Override
        public Promise<Integer> count(Set<List<Desk>> pairs) {
            return Promise.of(++calls);
        }
    }

    private static final Duration A_WHILE = Duration.ofSeconds(3);

    private final Client operator = world.client("south");
    private final Desk ann = desk(operator, "ann", WEST);
    private final Desk bob = desk(operator, "bob", SOUTH);
    private final EarlySender old = new EarlySender(world, "payer");
    private Client client = old.client;
    private int processes;

    @Test
    void anEarlyRequestsTargetIsCompared() {
        Desk desk = slowly("ann", A_WHILE);
        var _ = old.send("key", 0, () -> desk.note(1));

        assertCompared(name -> retry(find(name), found -> found.note(1)), 1);
        assertThat(operator.await(ann.notes())).containsExactly(1L);
    }

    @Test
    void aPromisedValueIsCompared() {
        Desk desk = find("ann");
        Promise<Long> code = find("bob").pending();
        var _ = old.send("key", 0, () -> desk.echo(code));
        world.after(A_WHILE, () -> operator.release(bob.decide("ann".hashCode())));

        assertCompared(
                name -> {
                    Promise<Long> again = find("bob").echo(Promise.of((long) name.hashCode()));
                    return retry(find("ann"), found -> found.echo(again));
                },
                (long) "ann".hashCode());
    }

    @Test
    void aLaneIsComparedByItsNames() {
        world.createService("lanes", ServicePolicy.DEFAULT);
        Desk desk = find("bob");
        Desk.Listener lane = client.service("lanes", Desk.Listener.class, "ann");
        long asLane =
                Fingerprint.mix(Fingerprint.hash("lanes".getBytes(UTF_8)), Fingerprint.hash("ann".getBytes(UTF_8)));
        var _ = old.send("key", asLane, () -> desk.listen(lane));

        assertCompared(
                name -> {
                    Desk.Listener again = client.service("lanes", Desk.Listener.class, name);
                    return retry(find("bob"), found -> found.listen(again));
                },
                false);
    }

    @Test
    void anItemOfASetIsCompared() {
        Counter counter = client.await(client.create("counter", Counter.class, Blueprint.of(Counting.class)));
        var pairs = pairsWith(slowly("ann", A_WHILE));
        var _ = old.send("key", 0, () -> counter.count(pairs));

        assertCompared(
                name -> {
                    Counter again = client.lookup("counter", Counter.class);
                    var same = pairsWith(find(name));
                    return client.once("key", () -> again.count(same));
                },
                1);
    }

    @Test
    void anotherRequestIsKnownNotToHaveRunOnceTheOldClientHasFinishedTheFingerprint() {
        Desk desk = slowly("ann", A_WHILE);
        client.await(old.send("key", 0, () -> desk.note(1)));
        assertFails(() -> client.await(client.once("key", () -> desk.note(2))), UNKNOWN, "KeyReused");
        assertFails(client::awaitSaved, UNKNOWN, "KeyReused");
        assertThat(client.await(client.once("key", () -> desk.note(1)))).isOne();

        old.finish("key", desk);

        assertFails(() -> client.await(client.once("key", () -> desk.note(2))), NOT_RUN, "KeyReused");
        restart();
        assertThat((Object) client.await(retry(find("ann"), found -> found.note(1))))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6, 8, 11, 14, 18, 25, 100})
    void anEarlyRequestOutlastsItsSessionsLeader(int millis) {
        Desk desk = slowly("ann", A_WHILE);
        var _ = old.send("key", 0, () -> {
            world.after(Duration.ofMillis(millis), this::restartNodes);
            return desk.note(1);
        });
        desk.tell(2);
        client.awaitSaved();
        restart();

        Desk again = slowly("ann", A_WHILE);
        assertThat(client.await(client.once("key", () -> again.note(1)))).isOne();
        assertThat(client.await(again.notes())).containsExactly(1L, 2L);
    }

    @Test
    void onlyItsRetryWaitsForItAndLaterCallsFollowBoth() {
        Desk desk = slowly("ann", Duration.ofMinutes(2));
        var _ = old.send("key", 0, () -> desk.note(1));
        restart();

        Desk found = find("ann");
        assertThat(client.await(client.once("other", Duration.ZERO, found::notes)))
                .isEmpty();
        assertFails(() -> client.once("key", A_WHILE, () -> found.note(1)), UNKNOWN, "Timeout");
        world.after(Duration.ofMillis(500), this::restartNodes);
        Promise<Integer> retry = client.once("key", () -> found.note(1));
        found.tell(2);
        client.await(client.export(Desk.Listener.class, Promise::of).hear(1));

        assertThat(client.await(retry)).isOne();
        assertThat(client.await(found.notes())).containsExactly(1L, 2L);
    }

    @Test
    void theNextProcessCanPublishTheObjectThatItWaitsFor() {
        Desk.Listener silent =
                client.publish("code", Desk.Listener.class, _ -> old.client.promise(new CompletableFuture<>()));
        Desk desk = find("ann");
        var _ = desk.listen(silent);
        Promise<Long> code = desk.announce(7);
        var _ = old.send("key", 0, () -> desk.echo(code));
        restart();

        client.publish("code", Desk.Listener.class, Promise::of);
        Promise<Long> again = find("ann").announce(7);

        assertThat((Object) client.await(retry(find("ann"), found -> found.echo(again))))
                .isEqualTo(7L);
    }

    @Test
    void aRetryWaitsThoughTheGreetingCannotListAllTheirKeys() {
        Desk desk = slowly("ann", Duration.ofMinutes(2));
        List<Long> numbers = upTo(ToClient.OpenKeys.MOST + 1);
        numbers.forEach(number -> old.send("key " + (1000 + number), 0, () -> desk.note(number)));
        restart();

        Desk found = find("ann");
        Promise<Integer> retry = client.once("key 2000", () -> found.note(1000));

        assertThat(client.await(found.note(-1))).isEqualTo(1002);
        assertThat(client.await(retry)).isEqualTo(1001);
    }

    @Test
    void anEarlyRequestThatCannotBeComparedNeverRunsAgainAndItsResultCanBeRead() {
        Desk desk = find("ann");
        Desk never = client.<Desk>newPromise().promise().as(Desk.class);
        var _ = old.send("key", 0, () -> desk.setNext(never));
        restart();

        Desk next = find("bob");
        assertFails(() -> client.await(retry(find("ann"), found -> found.setNext(next))), UNKNOWN, "KeyReused");
        assertThat(client.await(client.resultOf("key", Void.class))).isNull();
    }

    @Test
    void anEarlyRequestWithTooManyPromisesMatchesNoRetry() {
        Counter counter = client.await(client.create("counter", Counter.class, Blueprint.of(Counting.class)));
        Desk slow = slowly("ann", A_WHILE);
        var desks = Set.of(
                upTo(OpenSum.MOST_TERMS + 1).stream().map(_ -> slow.another()).toList());
        client.await(old.send("key", 0, () -> counter.count(desks)));

        assertFails(() -> client.await(client.once("key", () -> counter.count(desks))), UNKNOWN, "KeyReused");
        assertThat(client.await(counter.count(Set.of()))).isEqualTo(2);
        restart();
        assertFails(() -> client.await(client.resultOf("key", Integer.class)), UNKNOWN, "NotAllowed");
    }

    @Test
    void statusNamesTheTokenOfAnOldClientWhileItHasASession() {
        client.kernel();
        assertThat(notices()).singleElement().asString().startsWith("clients of 0.5.0 use these tokens: admin.");

        restart();
        client.kernel();

        assertThat(notices()).isEmpty();
    }

    private List<String> notices() {
        var reports = (AdminReply.Reports) world.await(world.operator("east").ask(new AdminRequest.Status()));
        return new Health(reports).notices();
    }

    private void assertCompared(Function<String, Promise<?>> request, Object result) {
        for (int round = 0; round < 2; round++) {
            restart();
            assertFails(() -> client.await(request.apply("bob")), UNKNOWN, "KeyReused");
            assertThat((Object) client.await(request.apply("ann"))).isEqualTo(result);
        }
    }

    private <T> Promise<T> retry(Desk target, Function<Desk, Promise<T>> call) {
        return client.once("key", () -> call.apply(target));
    }

    private Set<List<Desk>> pairsWith(Desk desk) {
        return Set.of(List.of(desk, find("ann")), List.of(find("bob"), find("bob")));
    }

    private void restart() {
        if (processes == 0) {
            old.process.crash();
        }
        client = world.clientProcess("new " + ++processes, "east", options -> options.named("payer"))
                .client();
    }

    private void restartNodes() {
        world.nodesIn("east").forEach(SimulatedNode::restart);
    }

    private Desk slowly(String name, Duration delay) {
        Deferred<Desk> late = operator.newPromise();
        operator.await(bob.setNext(late.promise().as(Desk.class)));
        world.after(delay, () -> late.resolver().resolve(operator.lookup(name, Desk.class)));
        return find("bob").next();
    }

    private Desk find(String name) {
        return client.await(client.lookup(name, Desk.class));
    }
}
