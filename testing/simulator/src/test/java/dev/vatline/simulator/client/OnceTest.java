package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import java.time.Duration;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotency key belongs to one request. */
class OnceTest extends ClientTestBase {
    record Batch(Set<String> tags, Map<String, Long> fees, Map<Desk, Long> amounts, List<Desk> route) {}

    interface Clearing extends Remote {
        Promise<Integer> clear(Batch batch);
    }

    record Leg(Desk from, Desk to) {}

    interface Netting extends Remote {
        Promise<Integer> net(Set<Set<Leg>> rounds, Map<Desk, Desk> agents);
    }

    interface Paying extends Remote {
        Promise<Long> ask(Desk.Listener listener);

        Promise<Integer> pay(long cents, Promise<Long> code);
    }

    static final class Payer extends Durable<Void> implements Paying {
        private int paid;

        @Override
        public Promise<Long> ask(Desk.Listener listener) {
            return listener.hear(1);
        }

        @Override
        public Promise<Integer> pay(long cents, Promise<Long> code) {
            return Promise.of(++paid);
        }
    }

    static final class Netter extends Durable<Void> implements Netting {
        private int netted;

        @Override
        public Promise<Integer> net(Set<Set<Leg>> rounds, Map<Desk, Desk> agents) {
            return Promise.of(++netted);
        }
    }

    static final class House extends Durable<Void> implements Clearing {
        private int cleared;

        @Override
        public Promise<Integer> clear(Batch batch) {
            return Promise.of(++cleared);
        }
    }

    static final class Guild extends Durable<Void> implements Clearing {
        private final int size;

        Guild(Set<String> tags, Set<Desk> members, Desk head) {
            size = tags.size() + (members.contains(head) ? 0 : 1);
        }

        @Override
        public Promise<Integer> clear(Batch batch) {
            return Promise.of(size);
        }
    }

    private final Client operator = world.client("south");
    private final Desk annsDesk = desk(operator, "ann", WEST);
    private final Desk bobsDesk = desk(operator, "bob", WEST);
    private final SimulatedClient process = world.clientProcess("feed", "east", options -> options.named("feed"));
    private Client client = process.client();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherTargetMethodOrArgumentIsRefusedAsNotRun(boolean areTargetsKnown) {
        Desk ann = areTargetsKnown ? client.await(find("ann")) : find("ann");
        Desk bob = areTargetsKnown ? client.await(find("bob")) : find("bob");
        Promise<Integer> first = client.once("key", () -> ann.note(5));
        List<Promise<?>> others = List.of(
                client.once("key", () -> bob.note(5)),
                client.once("key", () -> ann.note(900)),
                client.once("key", () -> ann.announce(5)),
                client.once("key", () -> ann.another().note(5)),
                client.once("key", () -> {
                    Promise<Integer> result = ann.note(5);
                    bob.tell(1);
                    return result;
                }));
        Promise<Integer> again = client.once("key", () -> ann.note(5));

        others.forEach(other -> assertFails(() -> client.await(other), NOT_RUN, "KeyReused"));
        assertThat(List.of(client.await(first), client.await(again))).containsOnly(1);
        assertThat(operator.await(annsDesk.notes())).containsExactly(5L);
        assertThat(operator.await(bobsDesk.notes())).isEmpty();
        world.skip(Duration.ofDays(2));
        world.assertTablesEmpty();
    }

    @Test
    void aRequestThatWaitsForItsTargetKeepsItsKey() {
        Desk bob = client.await(find("bob"));
        Desk ann = find("ann");
        Promise<Integer> first = client.once("key", () -> ann.note(5));
        Promise<Integer> second = client.once("key", () -> bob.note(5));

        assertFails(() -> client.await(second), NOT_RUN, "KeyReused");
        assertThat(client.await(first)).isEqualTo(1);
    }

    @Test
    void theNextProcessMayReachTheSameObjectAnotherWay() {
        operator.await(bobsDesk.setNext(annsDesk));
        Desk ann = find("ann");
        Desk made = client.await(client.once("key", () -> ann.another()));
        client.await(made.note(1));

        client = process.restart();
        Desk throughBob = find("bob").next();
        Promise<Integer> behind = client.once("key", throughBob::another).note(2);
        Desk nobody = find("nobody");

        assertFails(() -> client.await(client.once("key", nobody::another)), UNKNOWN, "KeyReused");
        assertThat(client.await(behind)).isEqualTo(2);
    }

    @Test
    void theNextProcessCannotCompareItsUnpublishedObjectsAndUndecidedPromises() {
        client.await(client.once("object", () -> find("ann").listen(Promise::of)));
        client.await(client.once(
                "promise", () -> find("ann").wrap(client.<Long>newPromise().promise())));

        client = process.restart();

        assertFails(
                () -> client.await(client.once("object", () -> find("ann").listen(Promise::of))), UNKNOWN, "KeyReused");
        assertFails(
                () -> client.await(client.once(
                        "promise",
                        () -> find("ann").wrap(client.<Long>newPromise().promise()))),
                UNKNOWN,
                "KeyReused");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whenAStageCompletesDoesNotCount(boolean isFirstEarly) {
        for (boolean isEarly : List.of(isFirstEarly, !isFirstEarly)) {
            client = process.restart();
            var approval = isEarly ? CompletableFuture.completedFuture(7L) : new CompletableFuture<Long>();
            List<Promise<Long>> offered = new ArrayList<>();
            Promise<Long> result = client.once("key", () -> {
                offered.add(client.promise(approval));
                return find("ann").another().echo(offered.getFirst());
            });
            approval.complete(7L);

            assertThat(client.await(result)).isEqualTo(7);
            assertThat(client.await(find("bob").echo(offered.getFirst()))).isEqualTo(7);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void savedFailsForOtherArgumentsThoughATargetHasNotResolved(boolean isFirstTheSlowOne) {
        operator.await(bobsDesk.setNext(annsDesk));
        Desk ann = client.await(find("ann"));
        Desk slow = find("bob").next();
        var _ = client.once("key", () -> (isFirstTheSlowOne ? slow : ann).note(200));
        client.awaitSaved();
        Desk again = find("bob").next();

        var _ = client.once("key", () -> (isFirstTheSlowOne ? ann : again).note(999));

        assertFails(client::awaitSaved, NOT_RUN, "KeyReused");
    }

    @Test
    void savedFailsForAnotherTargetThatHasNotResolved() {
        Desk ann = client.await(find("ann"));
        client.await(client.once("key", () -> ann.note(200)));
        Desk bob = find("bob");

        var _ = client.once("key", () -> bob.note(200));

        assertFails(client::awaitSaved, NOT_RUN, "KeyReused");
    }

    @Test
    void promisesOfOneStageAreTheSameInOneProcess() {
        var cents = CompletableFuture.completedFuture(200L);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(client.await(client.once("key", () -> find("ann").echo(client.promise(cents)))))
                    .isEqualTo(200);
        }

        var more = CompletableFuture.completedFuture(999L);
        assertFails(
                () -> client.await(client.once("key", () -> find("ann").echo(client.promise(more)))),
                NOT_RUN,
                "KeyReused");
    }

    @Test
    void anOwnObjectIsTheSameAfterTheClusterHasForgottenIt() {
        Desk.Listener listener = Promise::of;
        assertThat(client.await(client.once("key", () -> find("ann").listen(listener))))
                .isFalse();
        operator.await(annsDesk.forgetListener());
        client.release(listener);
        world.settle();

        assertThat(client.await(client.once("key", () -> find("ann").listen(listener))))
                .isFalse();
        Desk.Listener another = number -> Promise.of(-number);
        assertFails(() -> client.await(client.once("key", () -> find("ann").listen(another))), NOT_RUN, "KeyReused");
    }

    @Test
    void theOrderOfABlueprintsSetsDoesNotCountEither() {
        Desk ann = client.await(find("ann"));
        Desk bob = client.await(find("bob"));
        Clearing first = client.await(found(List.of("a", "b"), List.of(ann, bob), ann));

        assertThat(client.await(found(List.of("b", "a"), List.of(bob, ann), ann)))
                .isEqualTo(first);
        assertFails(() -> client.await(found(List.of("a", "c"), List.of(ann, bob), ann)), NOT_RUN, "KeyReused");
        assertFails(() -> client.await(found(List.of("a", "b"), List.of(ann, bob), bob)), NOT_RUN, "KeyReused");
    }

    private Clearing found(List<String> tags, List<Desk> members, Desk head) {
        Blueprint blueprint = Blueprint.of(Guild.class, byChance(tags), byChance(members), head);
        return client.once("key", () -> client.create("guild", Clearing.class, blueprint));
    }

    @Test
    void theOrderOfSetsAndMapsDoesNotCountAndAllElseDoes() {
        operator.await(operator.create("house", Clearing.class, Blueprint.of(House.class)));
        desk(operator, "cy", WEST);
        var random = new Random(1);
        for (int round = 0; round < 8; round++) {
            client = process.restart();
            assertThat(client.await(clear(random, "ann", "bob", "cy", "ann", "bob")))
                    .isOne();
        }
        assertFails(() -> client.await(clear(random, "ann", "cy", "bob", "ann", "bob")), NOT_RUN, "KeyReused");
        assertFails(() -> client.await(clear(random, "ann", "bob", "cy", "ann", "cy")), NOT_RUN, "KeyReused");
        // The list may have been copied from a set.
        assertFails(() -> client.await(clear(random, "ann", "bob", "cy", "bob", "ann")), UNKNOWN, "KeyReused");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itemsThatDifferOnlyInTheirReferencesMayComeInAnyOrderButStayTogether(boolean areKnown) {
        operator.await(operator.create("netter", Netting.class, Blueprint.of(Netter.class)));
        List.of("a", "b", "c", "d").forEach(name -> desk(operator, name, WEST));
        var random = new Random(1);
        for (int round = 0; round < 8; round++) {
            client = process.restart();
            assertThat(client.await(net(random, areKnown, "ab cd,bc da", "ab cd")))
                    .isOne();
        }
        new TreeMap<>(Map.of("ad cb,bc da", "ab cd", "ab bc,cd da", "ab cd", "ab cd,bc da", "ad cb", "ab cd", "ab cd"))
                .forEach((rounds, agents) ->
                        assertFails(() -> client.await(net(random, areKnown, rounds, agents)), NOT_RUN, "KeyReused"));
        world.skip(Duration.ofDays(2));
        world.assertTablesEmpty();
    }

    @Test
    void aRetryIsAnsweredThoughTheCrashBrokeAPromiseThatTheFirstAttemptPassed() {
        operator.await(operator.create("payer", Paying.class, Blueprint.of(Payer.class)));
        Client first = client;
        dieDuring(process, () -> pay(100, _ -> first.promise(new CompletableFuture<>())));

        client = process.restart();

        assertThat(client.await(pay(100, Promise::of))).isOne();
        assertFails(() -> client.await(pay(999, Promise::of)), NOT_RUN, "KeyReused");
    }

    @Test
    void aRetryIsNotSaidNotToHaveRunIfTheFirstAttemptPassedAFailedPromise() {
        operator.await(operator.create("payer", Paying.class, Blueprint.of(Payer.class)));
        Deferred<Long> code = operator.newPromise();
        Desk desk = desk(operator, "slow", WEST);
        operator.await(desk.listen(operator.export(Desk.Listener.class, _ -> code.promise())));
        Promise<Long> announced = client.lookup("slow", Desk.class).announce(1);
        world.after(Duration.ofSeconds(1), () -> code.resolver().reject(new IllegalStateException("no code")));
        var _ = client.once("key", () -> client.lookup("payer", Paying.class).pay(100, announced));
        client.awaitSaved();
        client = process.restart();
        Promise<Long> echoed = client.lookup("slow", Desk.class).echo(Promise.of(1L));
        Promise<Integer> retry =
                client.once("key", () -> client.lookup("payer", Paying.class).pay(100, echoed));

        assertFails(() -> client.await(retry), UNKNOWN, "KeyReused");
    }

    @Test
    void aRetryIsAnsweredThoughTheDeadProcessNeverHadItsPromiseDecided() {
        operator.await(operator.create("payer", Paying.class, Blueprint.of(Payer.class)));
        Promise<Long> code = find("ann").pending();
        Paying payer = client.lookup("payer", Paying.class);
        dieDuring(process, () -> client.once("key", () -> payer.pay(100, code)));
        client = process.restart();

        Promise<Long> next = find("bob").pending();
        world.after(Duration.ofSeconds(1), () -> operator.release(bobsDesk.decide(7)));
        Promise<Integer> retry =
                client.once("key", () -> client.lookup("payer", Paying.class).pay(100, next));
        world.run(Duration.ofSeconds(1));

        assertThat(retry.get()).isOne();
    }

    @Test
    void anExpiredSessionsNameIsFree() {
        client.awaitSaved();
        client.close();
        world.skip(Duration.ofDays(8));

        Client next = world.clientProcess("next", "west", options -> options.named("feed"))
                .client();

        assertThat(next.kernel()).isBetween(WEST, SOUTH - 1);
    }

    private Promise<Integer> pay(long cents, Desk.Listener listener) {
        Paying payer = client.await(client.lookup("payer", Paying.class));
        Promise<Long> code = payer.ask(client.export(Desk.Listener.class, listener));
        return client.once("payment", () -> payer.pay(cents, code));
    }

    /** Each pair of letters names two desks. */
    private Promise<Integer> net(Random random, boolean areKnown, String rounds, String agents) {
        Set<Set<Leg>> all = new LinkedHashSet<>();
        shuffled(random, List.of(rounds.split(",", -1))).forEach(round -> all.add(legs(random, areKnown, round)));
        Map<Desk, Desk> pairs = new LinkedHashMap<>();
        legs(random, areKnown, agents).forEach(leg -> pairs.put(leg.from(), leg.to()));
        return client.once("key", () -> client.lookup("netter", Netting.class).net(byChance(all), byChance(pairs)));
    }

    private Set<Leg> legs(Random random, boolean areKnown, String pairs) {
        Set<Leg> legs = new LinkedHashSet<>();
        for (String pair : shuffled(random, List.of(pairs.split(" ", -1)))) {
            Desk from = find(pair.substring(0, 1));
            Desk to = find(pair.substring(1));
            legs.add(areKnown ? new Leg(client.await(from), client.await(to)) : new Leg(from, to));
        }
        return byChance(legs);
    }

    @Test
    void keysWithHalfOfASurrogatePairCannotCollide() {
        assertThatThrownBy(() -> client.once("a\uD800", () -> find("ann").note(1)))
                .hasMessageContaining("surrogate");
    }

    private Promise<Integer> clear(Random random, String... names) {
        Map<String, Long> fees = new LinkedHashMap<>();
        shuffled(random, List.of("a", "bb", "ccc")).forEach(name -> fees.put(name, (long) name.length()));
        Map<Desk, Long> amounts = new LinkedHashMap<>();
        shuffled(random, List.of(0, 1, 2)).forEach(index -> amounts.put(find(names[index]), index / 2L));
        var batch = new Batch(
                byChance(fees.keySet()), byChance(fees), byChance(amounts), List.of(find(names[3]), find(names[4])));
        return client.once("key", () -> client.lookup("house", Clearing.class).clear(batch));
    }

    /** As with {@code Set.of}, it has no order of its own. It happens to give these items in theirs. */
    private static <T> Set<T> byChance(Collection<T> items) {
        return new AbstractSet<>() {
            @Override
            public Iterator<T> iterator() {
                return items.iterator();
            }

            @Override
            public int size() {
                return items.size();
            }
        };
    }

    private static <K, V> Map<K, V> byChance(Map<K, V> map) {
        return new AbstractMap<>() {
            @Override
            public Set<Entry<K, V>> entrySet() {
                return byChance(map.entrySet());
            }
        };
    }

    private static <T> List<T> shuffled(Random random, List<T> items) {
        List<T> copy = new ArrayList<>(items);
        Collections.shuffle(copy, random);
        return copy;
    }

    private Desk find(String name) {
        return client.lookup(name, Desk.class);
    }
}
