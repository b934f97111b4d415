package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Migration;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.values.References;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A later process gets a key's result only for the same request, and {@code NOT_RUN} only for another. */
class OnceAcrossProcessesTest extends ClientTestBase {
    enum Decided {
        STAGE_BEFORE,
        STAGE_IN_BLOCK,
        RESOLVER_BEFORE,
        AWAITED
    }

    record Money(long amount) {}

    record WithFee(long amount, long fee) {}

    record InCents(long amount) {
        @Migration(from = 1)
        static InCents of(Money old) {
            return new InCents(old.amount() * 100);
        }
    }

    record Filing(
            Map<String, Long> fees,
            Set<String> tags,
            Set<Decided> ways,
            Map<Decided, Long> counts,
            Map<Long, Long> pairs) {}

    interface Till extends Remote {
        Promise<Integer> file(Filing filing);

        Promise<Integer> keep(Object anything);

        Promise<Integer> take(Set<Money> notes, float rate);

        Promise<Integer> share(Promise<List<Desk>> payees);
    }

    static final class Roll extends Durable<Void> implements Desk.Listener {
        private final long size;

        Roll(Set<String> names) {
            size = names.size();
        }

        @Override
        public Promise<Long> hear(long number) {
            return Promise.of(size);
        }
    }

    static final class Drawer extends Durable<Void> implements Till {
        private int count;

        @Override
        public Promise<Integer> keep(Object anything) {
            return Promise.of(++count);
        }

        @Override
        public Promise<Integer> file(Filing filing) {
            return Promise.of(++count);
        }

        @Override
        public Promise<Integer> take(Set<Money> notes, float rate) {
            return Promise.of(++count);
        }

        @Override
        public Promise<Integer> share(Promise<List<Desk>> payees) {
            return Promise.of(++count);
        }
    }

    private final SimulatedClient process = world.clientProcess("feed", "east", options -> options.named("feed"));
    private Client client = process.client();

    OnceAcrossProcessesTest() {
        desk(client, "ann", WEST);
        desk(client, "bob", WEST);
        client.await(client.create("till", Till.class, Blueprint.of(Drawer.class)));
    }

    @ParameterizedTest
    @EnumSource
    void aDecidedPromiseCountsAsItsValue(Decided first) {
        assertThat(echo(first, 200)).isEqualTo(200);

        for (Decided later : Decided.values()) {
            assertFails(() -> echo(later, 999), UNKNOWN, "KeyReused");
            assertThat(echo(later, 200)).isEqualTo(200);
        }
    }

    @Test
    void theReferencesInADecidedPromiseCount() {
        assertThat(share("ann")).isOne();

        assertFails(() -> share("bob"), UNKNOWN, "KeyReused");
        assertThat(share("ann")).isOne();
    }

    @Test
    void aPromiseThatIsDecidedLaterDoesNotGetTheResultOfAnotherValue() {
        assertThat(echoLater(200).get()).isEqualTo(200);

        assertFails(echoLater(999)::get, UNKNOWN, "KeyReused");
        assertFails(() -> echo(Decided.STAGE_BEFORE, 999), UNKNOWN, "KeyReused");
    }

    @Test
    @ExpectedToFail(
            value = "a key does not learn what a promise settles to after its request was sent",
            withExceptions = AssertionError.class)
    void aPromiseThatIsDecidedLaterGetsTheResultOfTheSameValue() {
        var _ = echoLater(200);

        assertThat(echoLater(200).failure()).isEmpty();
    }

    @Test
    void oneProcessMayRepeatARequestAfterItsStageHasCompleted() {
        var cents = new CompletableFuture<Long>();
        var _ = client.once("key", () -> find("ann").echo(client.promise(cents)));
        client.awaitSaved();
        cents.complete(200L);

        assertThat(client.await(client.once("key", () -> find("ann").echo(client.promise(cents)))))
                .isEqualTo(200);
    }

    @Test
    void aRequestThatAnUpgradedJarWritesOtherwiseIsNotSaidNotToHaveRun() {
        Set<Money> five = Set.of(new Money(5));
        assertThat(take(five, 0.1f)).isEqualTo(1L);

        assertFails(() -> take(Set.of(new WithFee(5, 0)), 0.1f), UNKNOWN, "KeyReused");
        assertFails(() -> take(Set.of(new InCents(500)), 0.1f), UNKNOWN, "KeyReused");
        assertFails(() -> take(List.copyOf(five), 0.1f), UNKNOWN, "KeyReused");
        assertFails(() -> take(five, (double) 0.1f), UNKNOWN, "KeyReused");
        assertFails(() -> take(five, 0.1f, Optional.empty()), UNKNOWN, "KeyReused");
        assertFails(() -> take(Set.of(new Money(6), new Money(7)), 0.1f), NOT_RUN, "KeyReused");
        assertThat(take(five, 0.1f)).isEqualTo(1L);
    }

    @Test
    @ExpectedToFail(
            value = "a hash has no types, so zero cannot count as missing",
            withExceptions = AssertionError.class)
    void aRetryWithAnAddedComponentGetsItsResult() {
        var _ = take(Set.of(new Money(5)), 1f);

        assertThatCode(() -> take(Set.of(new WithFee(5, 0)), 1f)).doesNotThrowAnyException();
    }

    @Test
    void theClassOfASetOrAMapDoesNotCount() {
        Map<String, Long> fees = Map.of("a", 1L);
        Set<String> tags = Set.of("a");
        Set<Decided> ways = Set.of(Decided.AWAITED);
        Map<Decided, Long> counts = Map.of(Decided.AWAITED, 1L);
        Map<Long, Long> pairs = Map.of(1L, 2L);
        assertThat(file(new Filing(fees, tags, ways, counts, pairs))).isOne();

        assertThat(file(new Filing(
                        new TreeMap<>(fees),
                        new TreeSet<>(tags),
                        EnumSet.copyOf(ways),
                        new EnumMap<>(counts),
                        new TreeMap<>(pairs))))
                .isOne();
    }

    @Test
    void fiveCentsDoNotGetTheResultOfFiveEuros() {
        var _ = take(Set.of(new Money(5)), 1f);

        assertFails(() -> take(Set.of(new InCents(5)), 1f), UNKNOWN, "KeyReused");
    }

    @Test
    void theOrderOfASetOrAMapCountsIfItHasOneOfItsOwn() {
        List<Function<List<String>, Object>> kinds = List.of(
                LinkedHashSet::new,
                CopyOnWriteArraySet::new,
                names -> Collections.unmodifiableSet(new LinkedHashSet<>(names).reversed()),
                names -> new LinkedHashSet<>(names).reversed(),
                names -> linked(names, name -> name),
                names -> linked(names, String::hashCode),
                names -> List.of(Collections.unmodifiableMap(linked(names, name -> name))),
                names -> linked(names, name -> client.await(find(name))).keySet());
        for (var kind : kinds) {
            int place = kinds.indexOf(kind);
            String key = "key-" + place;
            assertThat(keep(key, () -> kind.apply(List.of("ann", "bob")))).isEqualTo(place + 1);

            assertFails(() -> keep(key, () -> kind.apply(List.of("bob", "ann"))), UNKNOWN, "KeyReused");
            assertThat(keep(key, () -> kind.apply(List.of("ann", "bob")))).isEqualTo(place + 1);
        }
    }

    /** These two texts have one hash code, so a hash table keeps them as they came. */
    @Test
    void theOrderOfAHashTableDoesNotCountEvenInsideOneThatDoes() {
        for (List<String> names : List.of(List.of("Aa", "BB"), List.of("BB", "Aa"))) {
            var map = new HashMap<>(linked(names, name -> name));
            assertThat(map.keySet()).containsExactlyElementsOf(names);

            assertThat(keep("key", () -> new TreeMap<>(Map.of("map", map, "set", new HashSet<>(names)))))
                    .isOne();
        }
    }

    @Test
    void theOrderOfAHashTableDoesNotCountBesideAnEqualLinkedOne() {
        for (List<String> names : List.of(List.of("Aa", "BB"), List.of("BB", "Aa"))) {
            client = process.restart();
            Till till = client.lookup("till", Till.class);
            Promise<Integer> count = client.once("key", () -> {
                var _ = till.keep(new HashSet<>(names));
                return till.keep(new LinkedHashSet<>(List.of("Aa", "BB")));
            });

            assertThat(client.await(count)).isEqualTo(2);
        }
    }

    @Test
    void theOrderInADecidedPromiseCountsButProvesNothing() {
        Function<List<String>, Promise<?>> promise =
                names -> client.promise(CompletableFuture.completedFuture(new LinkedHashSet<>(names)));
        assertThat(keep("key", () -> promise.apply(List.of("ann", "bob")))).isOne();

        Promise<?> other = promise.apply(List.of("bob", "ann"));
        Promise<Integer> second =
                client.once("key", () -> client.lookup("till", Till.class).keep(other));
        assertFails(() -> client.await(second), UNKNOWN, "KeyReused");
        assertThat(keep("key", () -> {
                    Promise<?> settled = promise.apply(List.of("ann", "bob"));
                    client.await(settled);
                    return settled;
                }))
                .isOne();
    }

    @Test
    void theOrderInABlueprintCounts() {
        Function<List<String>, Desk.Listener> create = names -> client.await(client.once(
                "key",
                () -> client.create("new", Desk.Listener.class, Blueprint.of(Roll.class, new LinkedHashSet<>(names)))));
        assertThat(create.apply(List.of("ann", "bob"))).isEqualTo(create.apply(List.of("ann", "bob")));

        assertFails(() -> create.apply(List.of("bob", "ann")), UNKNOWN, "KeyReused");
    }

    @Test
    void anOrderCountsThoughTheFirstRequestHadNone() {
        assertThat(keep("key", () -> new HashSet<>(List.of("Aa", "BB")))).isOne();

        assertFails(() -> keep("key", () -> new LinkedHashSet<>(List.of("BB", "Aa"))), UNKNOWN, "KeyReused");
    }

    @Test
    void aHashMapIsALinkedOneInTheOrderThatItHad() {
        var forth = linked(List.of("Aa", "BB"), name -> name);
        var back = linked(List.of("BB", "Aa"), name -> name);
        assertThat(keep("hash", () -> new HashMap<>(forth))).isOne();
        assertThat(keep("linked", () -> forth)).isEqualTo(2);

        assertThat(keep("hash", () -> forth)).isOne();
        assertThat(keep("linked", () -> new HashMap<>(forth))).isEqualTo(2);
        assertFails(() -> keep("hash", () -> back), UNKNOWN, "KeyReused");
        assertFails(() -> keep("linked", () -> new HashMap<>(back)), UNKNOWN, "KeyReused");
    }

    @Test
    void aDecimalDoesNotGetTheResultOfADouble() {
        var decimal = new BigDecimal("1.5");
        assertThat(keep("key", () -> List.of(1.5, decimal))).isOne();

        assertFails(() -> keep("key", () -> List.of(decimal, 1.5)), UNKNOWN, "KeyReused");
        assertThat(keep("key", () -> List.of(1.5, decimal))).isOne();
    }

    @Test
    void onlyAnotherValueShowsThatARequestOnANewObjectIsAnother() {
        LongFunction<Integer> note = number -> {
            Desk login = find("ann").another();
            return client.await(client.once("key", () -> login.note(number)));
        };
        assertThat(note.apply(5)).isOne();

        assertFails(() -> note.apply(5), UNKNOWN, "KeyReused");
        client = process.restart();
        assertFails(() -> note.apply(5), UNKNOWN, "KeyReused");
        assertFails(() -> note.apply(6), NOT_RUN, "KeyReused");
    }

    private static Map<Object, Long> linked(List<String> names, Function<String, Object> key) {
        Map<Object, Long> map = new LinkedHashMap<>();
        names.forEach(name -> map.put(key.apply(name), 5L));
        return map;
    }

    private int keep(String key, Supplier<Object> anything) {
        client = process.restart();
        Object value = anything.get();
        return client.await(
                client.once(key, () -> client.lookup("till", Till.class).keep(value)));
    }

    private int file(Filing filing) {
        client = process.restart();
        return client.await(
                client.once("key", () -> client.lookup("till", Till.class).file(filing)));
    }

    private Object take(Object... arguments) {
        client = process.restart();
        return client.await(client.once(
                "key", () -> References.call(client.lookup("till", Till.class), "take", List.of(arguments))));
    }

    private int share(String payee) {
        client = process.restart();
        var payees = CompletableFuture.completedFuture(List.of(client.await(find(payee))));
        return client.await(
                client.once("key", () -> client.lookup("till", Till.class).share(client.promise(payees))));
    }

    private long echo(Decided how, long cents) {
        client = process.restart();
        var stage = CompletableFuture.completedFuture(cents);
        Deferred<Long> deferred = client.newPromise();
        deferred.resolver().resolve(cents);
        if (how == Decided.AWAITED) {
            client.await(deferred.promise());
        }
        Promise<Long> before = how == Decided.STAGE_BEFORE ? client.promise(stage) : deferred.promise();
        return client.await(client.once(
                "key", () -> find("ann").echo(how == Decided.STAGE_IN_BLOCK ? client.promise(stage) : before)));
    }

    private Promise<Long> echoLater(long cents) {
        client = process.restart();
        var stage = new CompletableFuture<Long>();
        Promise<Long> result = client.once("key", () -> find("ann").echo(client.promise(stage)));
        world.settle();
        stage.complete(cents);
        world.runUntil(result::isSettled);
        return result;
    }

    private Desk find(String name) {
        return client.lookup(name, Desk.class);
    }
}
