package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.client.Desk.Listener;
import dev.vatline.values.service.ServicePolicy;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each attempt at a keyed request makes a promise of its own, and decides it first, with something that has no lasting name. */
class DecidedPromisesTest extends ClientTestBase {
    interface Payer extends Remote {
        Promise<Void> pay(Promise<Map<String, Long>> shares);

        Promise<Map<String, Long>> shares(List<String> names);
    }

    static final class Paying extends Durable<Void> implements Payer {
        @Override
        public Promise<Void> pay(Promise<Map<String, Long>> shares) {
            return Promise.done();
        }

        @Override
        public Promise<Map<String, Long>> shares(List<String> names) {
            return Promise.of(sharesOf(names));
        }
    }

    private final SimulatedClient process = world.clientProcess("payer", "east", options -> options.named("payer"));
    private Client client = process.client();
    private Desk ann = desk(client, "ann", WEST);

    DecidedPromisesTest() {
        desk(client, "bob", SOUTH);
    }

    @Test
    void aLookupCountsAsItsVat() {
        assertComparedInEveryProcess(name -> pass(decided(find(name))));
    }

    @Test
    void aLookupCountsAsItsVatThroughAStageAndAnotherPromise() {
        assertComparedInEveryProcess(name -> pass(client.promise(
                CompletableFuture.completedFuture(decided(find(name)).as(Desk.class)))));
    }

    @Test
    void aLaneCountsAsItsNames() {
        world.createService("lanes", ServicePolicy.DEFAULT);
        assertComparedInEveryProcess(name -> listen(client.service("lanes", Listener.class, name)));
    }

    @Test
    void aForwardedPromiseCountsAsItsValue() {
        assertComparedInEveryProcess(name -> {
            Promise<Long> code = ann.echo(Promise.of((long) name.hashCode()));
            client.await(code);
            return forward(code);
        });
    }

    @Test
    void anUnpublishedObjectCountsAsItselfInItsProcess() {
        Map<String, Listener> own = Map.of("ann", Promise::of, "bob", number -> Promise.of(-number));
        Function<String, Promise<?>> request = name -> listen(own.get(name));
        assertCompared(request, client.await(request.apply("ann")));

        restart();
        assertFails(() -> client.await(request.apply("ann")), UNKNOWN, "KeyReused");
    }

    @Test
    void aForwardedPromiseThatStaysOpenSendsNothing() {
        assertFails(() -> forward(ann.pending()), UNKNOWN, "Timeout");
        assertFails(() -> client.await(client.resultOf("key", Long.class)), UNKNOWN, "NoSuchKey");
    }

    @Test
    void aRetryWithAnObjectThatIsNewEachTimeIsNotCalledAnother() {
        assertFails(() -> retry(() -> pass(decided(client.await(ann.another())))), UNKNOWN, "KeyReused");
    }

    @Test
    void aRetryWhoseBlockMakesAndDecidesThePromiseIsNotCalledAnother() {
        assertFails(() -> retry(() -> client.once("key", () -> ann.echo(decided(7L)))), UNKNOWN, "KeyReused");
    }

    @Test
    void aRetryWhosePromiseFailedWithAnotherMessageIsNotCalledAnother() {
        assertFails(
                () -> retry(() -> {
                    Deferred<Desk> own = client.newPromise();
                    own.resolver().reject(new Refusal("timed out at " + world.nowNanos()));
                    return pass(own.promise());
                }),
                UNKNOWN,
                "KeyReused");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOrderOfAForwardedMapCounts(boolean isFromAVat) {
        Payer payer = client.await(client.create("payer", Payer.class, Blueprint.of(Paying.class)));
        Function<String, Promise<?>> request = first -> {
            List<String> names = first.equals("ann") ? List.of("ann", "bob") : List.of("bob", "ann");
            Deferred<Map<String, Long>> own = client.newPromise();
            own.resolver().forward(isFromAVat ? payer.shares(names) : decided(sharesOf(names)));
            client.await(own.promise());
            return client.once("key", () -> payer.pay(own.promise()));
        };

        assertCompared(request, client.await(request.apply("ann")));
    }

    @Test
    void aRetryGetsItsResultThoughAForwardedPromiseIsOpen() {
        retry(() -> forward(ann.echo(Promise.of(7L))));
    }

    @Test
    @ExpectedToFail(value = "the references in a vat's value count as their names", withExceptions = Failure.class)
    void aRetryGetsItsResultThoughAVatsValueHoldsANewPromise() {
        var hub = client.await(
                client.create("hub", RandomArgumentsTest.Hub.class, Blueprint.of(RandomArgumentsTest.Slow.class)));
        retry(() -> {
            var list = hub.list(hub.listener(hub, 5_000), 0);
            var load =
                    new RandomArgumentsTest.Load(0, List.of(), Set.of(), Map.of(), List.of(), List.of(list), List.of());
            return client.once("key", () -> hub.take(load));
        });
    }

    private static Map<String, Long> sharesOf(List<String> names) {
        Map<String, Long> shares = new LinkedHashMap<>();
        names.forEach(name -> shares.put(name, 1L));
        return shares;
    }

    private void retry(Supplier<Promise<?>> request) {
        Promise<?> first = request.get();
        client.awaitSaved();
        assertThat((Object) client.await(request.get())).isEqualTo(client.await(first));
    }

    private void assertComparedInEveryProcess(Function<String, Promise<?>> request) {
        Object result = client.await(request.apply("ann"));
        assertCompared(request, result);
        restart();
        assertCompared(request, result);
    }

    private void assertCompared(Function<String, Promise<?>> request, Object result) {
        assertThat((Object) client.await(request.apply("ann"))).isEqualTo(result);
        assertThat(catchThrowableOfType(Failure.class, () -> client.await(request.apply("bob"))))
                .returns("KeyReused", Failure::type);
    }

    private void restart() {
        client = process.restart();
        ann = client.await(find("ann"));
    }

    private Promise<?> pass(Promise<Desk> desk) {
        return client.once("key", () -> ann.setNext(desk.as(Desk.class)));
    }

    private Promise<?> listen(Listener listener) {
        Listener promised = decided(listener).as(Listener.class);
        return client.once("key", () -> ann.listen(promised));
    }

    private Promise<?> forward(Promise<Long> code) {
        Deferred<Long> own = client.newPromise();
        own.resolver().forward(code);
        return client.once("key", () -> ann.echo(own.promise()));
    }

    private <T> Promise<T> decided(T value) {
        Deferred<T> own = client.newPromise();
        own.resolver().resolve(value);
        return own.promise();
    }

    private Desk find(String name) {
        return client.lookup(name, Desk.class);
    }
}
