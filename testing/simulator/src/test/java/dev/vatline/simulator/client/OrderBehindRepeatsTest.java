package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.network.Host;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a process sends after a repeated {@code once} follows the call that the first process sent. */
class OrderBehindRepeatsTest extends ClientTestBase {
    interface Teller extends Remote {
        Promise<Integer> noteAt(Desk desk, long number);

        /** Whether it has met this reference before. */
        Promise<Boolean> meet(Desk desk);
    }

    static final class Clerk extends Durable<Void> implements Teller {
        private final Set<Desk> met = new HashSet<>();

        @Override
        public Promise<Boolean> meet(Desk desk) {
            return Promise.of(!met.add(desk));
        }

        @Override
        public Promise<Integer> noteAt(Desk desk, long number) {
            return desk.note(number);
        }
    }

    /** How a process holds the desk. */
    enum Way {
        PROMISE,
        SETTLED_PROMISE,
        OBJECT
    }

    private final Client operator = world.client("south");
    private final Desk ann = desk(operator, "ann", WEST);
    private final Desk bob = desk(operator, "bob", WEST);
    private final Deferred<Desk> slow = operator.newPromise();
    private final SimulatedClient process = world.clientProcess("feed", "east", options -> options.named("feed"));
    private Client client = process.client();

    OrderBehindRepeatsTest() {
        operator.await(operator.create("teller", Teller.class, Blueprint.of(Clerk.class)));
        operator.await(bob.setNext(slow.promise().as(Desk.class)));
    }

    @ParameterizedTest
    @EnumSource
    void callsKeepTheirOrderThoughAProcessDiedWhileItsTargetWasUnresolved(Way way) {
        sendOnTheSlowPromiseAndDie();

        Desk desk = ann(way);
        Promise<Integer> repeat = client.once("first", () -> desk.note(1));
        Promise<Integer> second = client.once("second", () -> desk.note(2));
        desk.tell(3);
        Desk object = client.await(desk);
        desk.tell(4);
        object.tell(5);
        assertThat(client.await(find("bob").note(0))).isOne();
        resolveLate();
        object.tell(6);

        assertThat(List.of(client.await(repeat), client.await(second))).containsExactly(1, 2);
        assertThat(client.await(desk.notes())).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
        assertNothingStays();
    }

    @ParameterizedTest
    @EnumSource
    void callsKeepTheirOrderThroughSeveralDeaths(Way way) {
        sendOnTheSlowPromiseAndDie();
        for (int calls = 2; calls <= 4; calls++) {
            Desk desk = ann(way);
            for (int number = 1; number <= calls; number++) {
                long noted = number;
                var _ = client.once(number == 1 ? "first" : "key " + number, () -> desk.note(noted));
            }
            client.awaitSaved();
            client = process.restart();
        }
        resolveLate();
        world.settle();

        assertThat(operator.await(ann.notes())).containsExactly(1L, 2L, 3L, 4L);
        assertNothingStays();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void callsKeepTheirOrderWhileLeadersRestartAndTheDeskMoves(long seed) {
        var random = new Random(seed);
        int calls = 12;
        sendOnTheSlowPromiseAndDie();
        world.after(Duration.ofSeconds(random.nextInt(8)), () -> slow.resolver().resolve(ann));
        for (int last = 2; last <= calls; last++) {
            Desk desk = random.nextInt(4) == 0 ? find("bob").next() : ann(Way.values()[random.nextInt(3)]);
            for (int number = 1; number <= last; number++) {
                long noted = number;
                var _ = client.once(number == 1 ? "first" : "key " + number, () -> desk.note(noted));
                world.run(Duration.ofMillis(random.nextInt(3) * 30L));
            }
            client.awaitSaved();
            switch (random.nextInt(4)) {
                case 0 -> world.leaderOf(client.kernel()).restart();
                case 1 -> {
                    var _ = operator.frontDesk().move(Move.to("ann", random.nextInt(9), Move.Authority.FORCED));
                }
                default -> {}
            }
            client = process.restart();
        }
        world.run(Duration.ofSeconds(30));

        assertThat(operator.await(ann.notes())).isEqualTo(upTo(calls + 1).subList(1, calls + 1));
        assertNothingStays();
    }

    @Test
    void callsAfterARepeatFollowACallOnAPromiseThatTheDeadProcessMadeItself() {
        Deferred<Desk> own = client.newPromise();
        own.resolver().resolve(find("bob").next());
        dieDuring(
                process,
                () -> client.once("first", () -> own.promise().as(Desk.class).note(1)));
        client = process.restart();

        Deferred<Desk> again = client.newPromise();
        Desk desk = again.promise().as(Desk.class);
        again.resolver().resolve(find("ann"));
        var _ = client.once("first", () -> desk.note(1));
        desk.tell(2);
        resolveLate();

        assertThat(client.await(desk.notes())).containsExactly(1L, 2L);
    }

    @Test
    void callsOnAPromiseFollowADirectCallThatIsStillOnItsWay() {
        operator.await(desk(operator, "cy", SOUTH).setNext(ann));
        Desk cy = client.await(find("cy"));
        Desk direct = client.await(find("ann"));
        var cut = world.network().partition(hostsIn("east"), hostsIn("west"));
        var _ = client.once("first", () -> direct.note(1));
        client.awaitSaved();

        Desk desk = cy.next();
        var _ = client.once("first", () -> desk.note(1));
        Promise<Integer> second = desk.note(2);
        world.run(Duration.ofSeconds(2));
        cut.mend();

        assertThat(client.await(second)).isEqualTo(2);
    }

    @Test
    void callsAfterARepeatDoNotWaitForTheFirstCallsResult() {
        Desk first = find("ann");
        var _ = client.once("first", first::pending);
        client.awaitSaved();
        client = process.restart();

        Desk desk = find("ann");
        Promise<Long> repeat = client.once("first", desk::pending);
        client.await(desk.decide(7));

        assertThat(client.await(repeat)).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void callsOnARepeatsResultFollowTheFirstRequestsCalls(boolean isNamed) {
        client = isNamed ? client : world.client("east");
        var _ = open();
        client.awaitSaved();
        client = isNamed ? process.restart() : client;

        Desk desk = open();
        desk.tell(2);
        Promise<Integer> third = client.lookup("teller", Teller.class).noteAt(desk, 3);
        resolveLate();

        client.await(third);
        assertThat(client.await(desk.notes())).containsExactly(1L, 2L, 3L);
    }

    private Desk open() {
        return client.once("open", () -> {
            Desk desk = find("bob").next();
            desk.tell(1);
            return desk;
        });
    }

    @ParameterizedTest
    @EnumSource
    void aVatThatIsGivenTheTargetFollowsAFirstCallThatIsStillOnItsWay(Way way) {
        operator.await(
                operator.create("far", Teller.class, Blueprint.of(Clerk.class).onKernel(SOUTH)));
        Desk promise = find("bob").next();
        resolveLate();
        Desk object = client.await(promise);
        Desk desk = client.await(client.once("desk", () -> find("ann")));
        client.await(client.once("teller", () -> client.lookup("far", Teller.class)));
        assertThat(desk).isEqualTo(object);
        for (int call = 0; call < 3000; call++) {
            var _ = object.weigh(new byte[10_000]);
        }
        var _ = client.once("first", () -> promise.note(1));
        client.awaitSaved();
        var cut = world.isolate("west");
        world.after(Duration.ofSeconds(20), cut::mend);

        Desk again = held(way, client.once("desk", () -> find("ann")));
        Promise<Integer> first = client.once("first", () -> again.note(1));
        Promise<Integer> second =
                client.once("teller", () -> client.lookup("far", Teller.class)).noteAt(again, 2);
        client.awaitSaved();

        assertThat(first.isSettled()).isFalse();
        assertThat(List.of(client.await(first), client.await(second))).containsExactly(1, 2);
    }

    @ParameterizedTest
    @EnumSource
    void aVatThatIsGivenTheTargetFollowsTheRetry(Way way) {
        assertThat(passedAfterTheRepeat(way)).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3000})
    void aVatThatIsGivenTheObjectFollowsCallsThatWaitedOnlyForTheRepeatsOwnPromise(int calls) {
        Teller teller = client.await(
                client.create("near", Teller.class, Blueprint.of(Clerk.class).onKernel(WEST)));
        Desk first = find("ann");
        client.await(client.once("first", () -> first.note(0)));
        Desk desk = find("bob").next();
        world.after(Duration.ofSeconds(2), () -> slow.resolver().resolve(ann));
        var _ = client.once("first", () -> desk.note(0));
        for (int number = 1; number <= calls; number++) {
            desk.tell(number);
            var _ = desk.weigh(new byte[10_000]);
        }

        Desk object = client.await(desk);
        Promise<Integer> own = object.note(-1);
        Promise<Integer> tellers = teller.noteAt(object, -2);

        assertThat(List.of(client.await(own), client.await(tellers))).containsExactly(calls + 2, calls + 3);
        assertNothingStays();
    }

    @Test
    void aKeyThatIsReusedForALookupLeavesTheTokensLimitsOn() {
        Grant narrow = new Grant("narrow", false, List.of("bob"));
        world.await(world.operator("east")
                .ask(new AdminRequest.Amend(
                        new MetadataChange.Issue(new Token("narrow", Tokens.digest("secret"), narrow)))));
        world.run(Duration.ofSeconds(1));
        client = world.clientProcess(
                        "narrow", "east", options -> options.named("narrow").withToken("secret"))
                .client();
        var _ = client.once("first", () -> find("bob").next().note(1));

        var _ = client.once("first", () -> find("bob").note(1));
        Promise<Integer> forbidden = find("ann").note(2);
        resolveLate();

        assertFails(() -> client.await(forbidden), NOT_RUN, "NotAllowed");
    }

    @Test
    void laterCallsFollowInASessionWithNoName() {
        client = world.client("east");
        Desk first = find("bob").next();
        world.after(Duration.ofSeconds(2), () -> slow.resolver().resolve(ann));
        var _ = client.once("first", () -> first.note(1));
        Desk desk = find("ann");
        var _ = client.once("first", () -> desk.note(1));
        desk.tell(2);
        world.settle();

        assertThat(operator.await(ann.notes())).containsExactly(1L, 2L);
    }

    @Test
    void aPromiseKeepsItsIdentityAcrossTheWait() {
        sendOnTheSlowPromiseAndDie();
        Desk desk = find("ann");
        Teller teller = client.lookup("teller", Teller.class);
        var _ = client.once("first", () -> desk.note(1));
        assertThat(client.await(teller.meet(desk))).isFalse();
        resolveLate();
        client.await(desk.notes());

        assertThat(client.await(teller.meet(desk))).isTrue();
    }

    private List<Long> passedAfterTheRepeat(Way way) {
        sendOnTheSlowPromiseAndDie();
        Desk desk = ann(way);
        var _ = client.once("first", () -> desk.note(1));
        Promise<Integer> second = client.lookup("teller", Teller.class).noteAt(desk, 2);
        resolveLate();
        client.await(second);
        return client.await(desk.notes());
    }

    private void sendOnTheSlowPromiseAndDie() {
        Desk desk = find("bob").next();
        dieDuring(process, () -> client.once("first", () -> desk.note(1)));
        client = process.restart();
    }

    private void resolveLate() {
        world.run(Duration.ofSeconds(2));
        slow.resolver().resolve(ann);
    }

    private void assertNothingStays() {
        world.skip(Duration.ofDays(2));
        world.assertTablesEmpty();
    }

    private Desk ann(Way way) {
        return held(way, find("ann"));
    }

    private Desk held(Way way, Desk promise) {
        return switch (way) {
            case PROMISE -> promise;
            case SETTLED_PROMISE -> {
                client.await(promise);
                yield promise;
            }
            case OBJECT -> client.await(promise);
        };
    }

    private List<Host> hostsIn(String region) {
        return world.nodesIn(region).stream().map(SimulatedNode::host).toList();
    }

    private Desk find(String name) {
        return client.lookup(name, Desk.class);
    }
}
