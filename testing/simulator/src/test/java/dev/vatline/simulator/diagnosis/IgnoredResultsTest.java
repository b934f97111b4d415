package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminRequest.Decide.Action;
import dev.vatline.node.diagnosis.Incident;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call's failure reaches its caller or the operator, and never both or neither. */
class IgnoredResultsTest {
    /** How a call reaches the turn that fails. */
    enum Path {
        DIRECT,
        TAIL_CALL,
        STEP,
        RETURNED_FAILURE
    }

    interface Till extends Remote {
        /** Fails until the till is open. */
        Promise<Long> take(long number, Path path, Till far);

        Promise<Long> decideLater(Resolver<Long> resolver);

        /** Keeps the result of a call for a while, and looks at it or not. */
        void callAndKeep(Till target, long number, Path path, Till far, int millis, boolean looks);

        /** Does nothing with the result of a call but wait for it. */
        Promise<Void> callAndAwait(Till target, long number, Path path, Till far);

        void keepOwnStep(long number);

        Promise<Long> undecided();

        Promise<Void> open();

        Promise<List<Long>> taken();
    }

    interface TillSteps {
        Promise<Long> refuse(long number);

        void letGo(Promise<Long> result, boolean looks);
    }

    static final class Drawer extends Durable<TillSteps> implements Till, TillSteps {
        private final List<Long> taken = new ArrayList<>();
        private boolean isOpen;
        private @Nullable Deferred<Long> undecided;

        @Override
        public Promise<Long> take(long number, Path path, Till far) {
            return switch (path) {
                case DIRECT -> {
                    taken.add(number);
                    yield isOpen ? Promise.of(number) : refuse(number);
                }
                case TAIL_CALL -> far.take(number, Path.DIRECT, far);
                case STEP -> after(Duration.ofMillis(60)).refuse(number);
                case RETURNED_FAILURE -> Promise.failed(new Refusal("" + number));
            };
        }

        @Override
        public Promise<Long> decideLater(Resolver<Long> resolver) {
            return refuse(0);
        }

        @Override
        public void callAndKeep(Till target, long number, Path path, Till far, int millis, boolean looks) {
            after(Duration.ofMillis(millis)).letGo(target.take(number, path, far), looks);
        }

        @Override
        public Promise<Void> callAndAwait(Till target, long number, Path path, Till far) {
            Promise<Long> result = target.take(number, path, far);
            after(result).letGo(result, true);
            return Promise.done();
        }

        @Override
        public void keepOwnStep(long number) {
            after(Duration.ofSeconds(1)).letGo(later().refuse(number), false);
        }

        @Override
        public Promise<Long> undecided() {
            undecided = undecided == null ? newPromise() : undecided;
            return undecided.promise();
        }

        @Override
        public Promise<Void> open() {
            isOpen = true;
            return Promise.done();
        }

        @Override
        public Promise<List<Long>> taken() {
            return Promise.of(taken);
        }

        @Override
        public Promise<Long> refuse(long number) {
            throw new Refusal("" + number);
        }

        @Override
        public void letGo(Promise<Long> result, boolean looks) {
            if (looks && !result.isSettled()) {
                after(result).letGo(result, true);
            }
        }
    }

    private final World world = World.plan().seed(5).start();
    private final SimulatedClient process = world.clientProcess("feed", "east", options -> options.named("feed"));
    private final Client client = process.client();
    private final Till near = till("near", 0);
    private final Till middle = till("middle", 3);
    private final Till far = till("far", 6);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void wheneverAResultIsLetGoItsFailureIsListedOnceUnlessItWasSeen(int seed) {
        var random = new Random(seed);
        List<String> ignored = new ArrayList<>();
        List<Long> undone = new ArrayList<>();
        for (long number = 0; number < 200; number++) {
            Path path = Path.values()[random.nextInt(Path.values().length)];
            int millis = random.nextInt(400);
            boolean looks = random.nextInt(3) == 0;
            if (random.nextBoolean()) {
                near.callAndKeep(middle, number, path, far, millis, looks);
            } else if (looks) {
                var _ = client.future(middle.take(number, path, far));
            } else {
                Promise<Long> result = middle.take(number, path, far);
                world.after(Duration.ofMillis(millis), () -> client.release(result));
            }
            if (!looks) {
                ignored.add("" + number);
            }
            if (!looks && (path == Path.DIRECT || path == Path.TAIL_CALL)) {
                undone.add(number);
            }
            if (number == 100) {
                world.leaderOf(3 * seed).destroy();
            }
            world.run(Duration.ofMillis(random.nextInt(10)));
        }
        world.run(Duration.ofSeconds(20));
        assertThat(listed()).extracting(Incident::message).containsExactlyInAnyOrderElementsOf(ignored);
        assertThat(listed()).extracting(Incident::times).containsOnly(1L);

        client.await(middle.open());
        client.await(far.open());
        assertThat(failures().decideAll(Action.RETRY, "")).isEqualTo(undone.size());
        world.run(Duration.ofSeconds(2));
        List<Long> taken = new ArrayList<>(client.await(middle.taken()));
        taken.addAll(client.await(far.taken()));
        assertThat(taken).containsExactlyInAnyOrderElementsOf(undone);
    }

    @Test
    void closingListsWhatWasIgnoredAndTheRetriesKeepTheirOrder() {
        Promise<Long> settled = far.take(1, Path.DIRECT, far);
        Promise<Long> seen = far.take(2, Path.DIRECT, far);
        world.settle();
        assertThat(listed()).isEmpty();
        assertThat(seen.failure()).isPresent();
        var _ = far.take(3, Path.DIRECT, far);
        client.close();
        world.settle();

        assertThat(settled.failure().map(Failure::certainty)).contains(Failure.Certainty.UNKNOWN);
        Client next = world.client("east");
        Till again = next.lookup("far", Till.class);
        next.await(again.open());
        assertThat(failures().decideAll(Action.RETRY, "")).isEqualTo(2);
        assertThat(next.await(again.taken())).containsExactly(1L, 3L);
        next.close();
        world.assertTablesEmpty();
    }

    @Test
    void whatSomeoneMayHaveActedOnIsListedButCannotBeSentAgain() {
        var _ = far.take(1, Path.DIRECT, far);
        client.release(client.once("key", () -> far.take(2, Path.DIRECT, far)));
        near.keepOwnStep(3);
        world.run(Duration.ofSeconds(2));
        var _ = process.restart();
        world.run(Duration.ofSeconds(5));
        assertThat(listed())
                .extracting(Incident::message, Incident::canRetry)
                .containsExactlyInAnyOrder(tuple("1", false), tuple("2", false), tuple("3", false));
        assertThat(listed())
                .filteredOn(incident -> incident.origin().endsWith("(its caller ended, and may have seen this)"))
                .extracting(Incident::message)
                .containsExactly("1");
    }

    @Test
    void whatAClientMayHaveSeenBeforeItsSessionExpiredCannotBeSentAgain() {
        SimulatedClient unnamed = world.clientProcess("unnamed", "east");
        Till till = unnamed.client().lookup("far", Till.class);
        Promise<Long> failed = till.take(1, Path.DIRECT, till);
        world.runUntil(failed::isSettled);
        unnamed.crash();
        world.run(Duration.ofMinutes(11));

        assertOneIsListedAsPerhapsSeen();
    }

    @Test
    void aFailureThatAClientSawJustBeforeItDiedIsListedAsPerhapsSeenAndCannotBeRetried() {
        Promise<Long> failed = far.take(1, Path.DIRECT, far);
        world.runUntil(failed::isSettled);
        var _ = failed.failure();
        var _ = process.restart();
        world.run(Duration.ofSeconds(5));

        assertOneIsListedAsPerhapsSeen();
    }

    private void assertOneIsListedAsPerhapsSeen() {
        assertThat(listed()).singleElement().satisfies(incident -> {
            assertThat(incident.origin()).endsWith("(its caller ended, and may have seen this)");
            assertThat(incident.canRetry()).isFalse();
        });
    }

    @Test
    void aResolverInAFailedCallIsDroppedWhileTheResultIsHeld() {
        Deferred<Long> deferred = client.newPromise();
        var _ = far.decideLater(deferred.resolver());
        client.release(deferred.resolver());
        world.settle();
        assertThat(deferred.promise().failure().map(Failure::type)).contains("ResolverDropped");
    }

    @Test
    void aFailureIsListedIfItsCallerIsEndedWhileItWaits() {
        world.network().freeze(world.leaderOf(6).host(), world.leaderOf(0).host());
        client.await(near.callAndAwait(far, 1, Path.DIRECT, far));
        client.end("near");
        world.runUntil(() -> world.kernel(0).census().continuations() == 0);
        world.heal();
        world.settle();

        assertThat(listed()).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void aFailureThatComesAnyWayToAVatThatHasMovedAndEndedIsListed(Path path) {
        client.await(near.callAndAwait(middle, 1, path, far));
        world.settle();
        assertThat(listed()).isEmpty();

        Deferred<Till> target = client.newPromise();
        client.await(near.callAndAwait(target.promise().as(Till.class), 2, path, far));
        client.await(client.frontDesk().move(Move.to("near", 1, Move.Authority.FORCED)));
        client.await(client.end("near"));
        world.settle();
        target.resolver().resolve(middle);
        world.settle();

        assertThat(listed())
                .extracting(Incident::message, Incident::times, Incident::canRetry)
                .containsExactly(tuple("2", 1L, false));
    }

    @Test
    void callersWhoGiveUpOnOnePromiseDoNotPileUpInIt() {
        for (int i = 0; i < 50; i++) {
            client.release(far.undecided());
        }
        world.settle();
        List<Object> held = new ArrayList<>();
        Space.HELD.forEach(world.rows(6), (key, _) -> held.add(key));
        assertThat(held).hasSize(1);
    }

    @Test
    void aRefusalIsListedThoughItsProcessDiesBeforeItLetsTheResultGo() {
        client.await(client.once("key", far::open));
        var _ = client.once("key", far::taken);
        world.settle();
        var _ = process.restart();
        world.run(Duration.ofSeconds(5));

        assertOneIsListedAsPerhapsSeen();
    }

    @Test
    void ignoredCallsThatReturnOnePromiseAreEachCountedWhenItFails() {
        for (int i = 0; i < 50; i++) {
            client.release(far.undecided());
        }
        world.settle();
        client.await(client.end("far"));
        world.settle();

        assertThat(listed().stream().mapToLong(Incident::times).sum()).isEqualTo(50);
    }

    @Test
    void aOneWayCallInARepeatThatCannotBeComparedIsNotListedAsNotRun() {
        for (int run = 0; run < 2; run++) {
            Client next = process.restart();
            Till till = next.await(next.lookup("far", Till.class));
            Till undecided = next.<Till>newPromise().promise().as(Till.class);
            var _ = next.future(next.once("key", () -> {
                till.callAndKeep(till, 1, Path.DIRECT, undecided, 1, true);
                return till.open();
            }));
            world.run(Duration.ofSeconds(5));
        }

        assertThat(world.kernelIds().stream().flatMap(kernel -> world.kernel(kernel).failures().stream()))
                .extracting(each -> each.failure().type() + " " + each.failure().certainty())
                .containsExactly("KeyReused UNKNOWN");
    }

    private Till till(String name, int kernel) {
        return client.await(
                client.create(name, Till.class, Blueprint.of(Drawer.class).onKernel(kernel)));
    }

    private List<Incident> listed() {
        return failures().list(1000).oldest();
    }

    private Incidents failures() {
        return new Incidents(new Probe(world.operator("east"), world::await, (_, _) -> {}), Space.FAILURES, null, null);
    }
}
