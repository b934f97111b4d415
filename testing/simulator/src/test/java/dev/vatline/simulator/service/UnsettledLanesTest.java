package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.base.Limits;
import dev.vatline.client.Client;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.link.Gate;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.values.References;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.wire.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Calls on a result of {@code service} that has not settled keep their place, though no program holds that result. */
class UnsettledLanesTest {
    interface Ledger extends Remote {
        /** These tests hold a call with a witness at the gate, as a lack of memory does. */
        Promise<Void> book(int number, @Nullable Remote witness);
    }

    /** How a vat's second object comes by the lane that its first has asked for. */
    enum Way {
        ARGUMENT,
        /** The turn passes it to so many other objects that it has no room for a hold behind each. */
        ARGUMENT_AMONG_MANY,
        INSIDE_A_RESULT,
        INSIDE_A_RESOLVED_PROMISE,
        AWAITED_RESULT,
        /** It has settled, and the vat lets it go as it passes it. */
        SETTLED_ARGUMENT
    }

    record Slip(Ledger lane) {}

    interface Hub extends Remote {
        Account account();

        /** Has its account make two calls, of which one gets its lane in this way. */
        Promise<Void> payTwice(Way way, @Nullable Ledger given);

        /** Passes its lane to its account among many others, behind a message that carries the hub. */
        Promise<Void> passAmongMany();

        /** Has its account wait for a slip. */
        Promise<Void> promiseSlip();

        Promise<Void> giveSlip();

        Promise<Void> book();
    }

    interface Desk extends Remote {
        Promise<Slip> slip();

        Ledger lane();
    }

    interface Account extends Remote {
        Promise<Void> book(Ledger lane);

        void askAndBook();

        void ignore(Remote reference);

        void bookSecond(Ledger lane);

        void bookSecondBy(Promise<Slip> slip);

        Promise<Void> bookBy(Promise<Slip> slip);

        Promise<Void> bookOnceSettled(Ledger lane);
    }

    interface AccountSteps {
        Promise<Void> arrived(Promise<Slip> slip);

        Promise<Void> settled(Ledger lane);
    }

    static final class Books extends Durable<AccountSteps> implements Account, AccountSteps {
        private int count;

        @Override
        public Promise<Void> book(Ledger lane) {
            return lane.book(count, count++ == 0 ? this : null);
        }

        @Override
        public void ignore(Remote reference) {}

        @Override
        public void bookSecond(Ledger lane) {
            var _ = lane.book(1, null);
        }

        @Override
        public void bookSecondBy(Promise<Slip> slip) {
            count = 1;
            var _ = bookBy(slip);
        }

        @Override
        public void askAndBook() {
            var _ = book(directory().service(NAME, Ledger.class, "ann"));
        }

        @Override
        public Promise<Void> bookBy(Promise<Slip> slip) {
            return after(slip).arrived(slip);
        }

        @Override
        public Promise<Void> bookOnceSettled(Ledger lane) {
            return after(lane).settled(lane);
        }

        @Override
        public Promise<Void> settled(Ledger lane) {
            return book(lane);
        }

        @Override
        public Promise<Void> arrived(Promise<Slip> slip) {
            return book(slip.get().lane());
        }
    }

    static final class Clerk extends Durable<Void> implements Desk {
        @Override
        public Promise<Slip> slip() {
            return Promise.of(new Slip(lane()));
        }

        @Override
        public Ledger lane() {
            return directory().service(NAME, Ledger.class, "ann");
        }
    }

    static final class Branch extends Durable<Void> implements Hub {
        private final Account account = new Books();
        private final Desk clerk = new Clerk();
        private @Nullable Resolver<Slip> owed;

        @Override
        public Promise<Void> passAmongMany() {
            Ledger lane = directory().service(NAME, Ledger.class, "ann");
            for (int i = 0; i < 1000; i++) {
                export(Account.class, new Books()).ignore(lane);
                if (i == 700) {
                    account.ignore(this);
                    account.bookSecond(lane);
                }
            }
            return Promise.done();
        }

        @Override
        public Promise<Void> promiseSlip() {
            Deferred<Slip> slip = newPromise();
            owed = slip.resolver();
            account.bookSecondBy(slip.promise());
            return Promise.done();
        }

        @Override
        public Promise<Void> giveSlip() {
            Objects.requireNonNull(owed).resolve(new Slip(directory().service(NAME, Ledger.class, "ann")));
            return Promise.done();
        }

        @Override
        public Promise<Void> book() {
            var _ = directory().service(NAME, Ledger.class, "ann").book(0, null);
            return Promise.done();
        }

        @Override
        public Account account() {
            return account;
        }

        @Override
        public Promise<Void> payTwice(Way way, @Nullable Ledger given) {
            Promise<Slip> slip = way == Way.INSIDE_A_RESULT ? clerk.slip() : null;
            Ledger result = way == Way.AWAITED_RESULT ? clerk.lane() : null;
            account.askAndBook();
            var _ = switch (way) {
                case SETTLED_ARGUMENT -> account.book(given);
                case ARGUMENT -> account.book(directory().service(NAME, Ledger.class, "ann"));
                case ARGUMENT_AMONG_MANY -> bookAmongMany(directory().service(NAME, Ledger.class, "ann"));
                case INSIDE_A_RESULT -> account.bookBy(slip);
                case INSIDE_A_RESOLVED_PROMISE -> account.bookBy(slip());
                case AWAITED_RESULT -> account.bookOnceSettled(result);
            };
            return Promise.done();
        }

        private Promise<Void> bookAmongMany(Ledger lane) {
            for (int i = 0; i < Limits.TURN_ACTS / 5; i++) {
                export(Account.class, new Books()).ignore(lane);
            }
            Promise<Void> booked = account.book(lane);
            export(Account.class, new Books()).ignore(lane);
            return booked;
        }

        private Promise<Slip> slip() {
            Deferred<Slip> slip = newPromise();
            slip.resolver().resolve(new Slip(directory().service(NAME, Ledger.class, "ann")));
            return slip.promise();
        }
    }

    private static final String NAME = "ledger";
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final int MANY = 80;

    private static final long LIFETIME_MILLIS = 30_000;

    private final World world = World.plan()
            .nodesPerRegion(1)
            .replicas(1)
            .settings(new Settings(32_768, 100, 900, LIFETIME_MILLIS, LIFETIME_MILLIS, LIFETIME_MILLIS))
            .start();
    private final Client client = world.client("east");
    private final List<Integer> booked = new ArrayList<>();

    UnsettledLanesTest() {
        client.await(client.frontDesk().createService(NAME, ServicePolicy.DEFAULT, Optional.of("west")));
        world.client("east").serve(NAME, Ledger.class, (number, _) -> {
            booked.add(number);
            return Promise.done();
        });
    }

    @ParameterizedTest
    @EnumSource
    void aCallOnALaneThatAVatHasPassedToItselfFollowsOneThatIsHeldUp(Way way) {
        Hub hub = client.await(client.create("hub", Hub.class, Blueprint.of(Branch.class)));
        Ledger given = way == Way.SETTLED_ARGUMENT ? client.await(client.service(NAME, Ledger.class, "ann")) : null;
        SeparateLaneObjectsTest.holdCallsThatCarry(world, client.await(hub.account()));
        client.await(hub.payTwice(way, given));
        world.run(SECOND.multipliedBy(5));

        assertThat(booked).isEmpty();
    }

    @Test
    void aLaneThatOneOfManyOwnObjectsTakesLateKeepsItsOrder() {
        Hub hub = client.await(hubInKernel(0, "hub"));
        long late = References.handleOf(hub).name();

        assertOrderKeptDespite(hub, frame -> carries(frame, late), Hub::passAmongMany);
    }

    @Test
    @ExpectedToFail(
            value = "the hold on a lane in a result does not wait for another kernel",
            withExceptions = AssertionError.class)
    void aLaneInAResolutionThatComesLateAfterAMoveKeepsItsOrder() {
        Hub hub = client.await(hubInKernel(2, "hub"));
        client.await(hub.promiseSlip());
        client.await(client.frontDesk().move(Move.to("hub", 0, Move.Authority.FORCED)));
        world.run(SECOND);

        assertOrderKeptDespite(
                hub,
                frame -> frame instanceof Frame.Resolved told
                        && told.answer().outcome() instanceof Outcome.Data data
                        && data.references().length > 0,
                Hub::giveSlip);
    }

    /** The vat passes its lane on, and then asks for it again and calls it in a pause. Only then does its account get the lane. */
    private void assertOrderKeptDespite(Hub hub, Predicate<Frame> isLate, Function<Hub, Promise<Void>> pass) {
        Gate gate = FieldSupport.extraction().fieldValue("protocol.links.gate", Gate.class, world.kernel(0));
        RunQueue agenda = FieldSupport.extraction().fieldValue("agenda", RunQueue.class, gate);
        List<Long> held = new ArrayList<>();
        gate.lacksHeap = envelope -> isLate.test(envelope.frame()) && held.add(envelope.position());
        client.await(pass.apply(hub));
        world.run(SECOND.multipliedBy(5));
        pause(true);
        world.run(SECOND.multipliedBy(5));
        client.await(hub.book());
        gate.lacksHeap = _ -> false;
        held.forEach(position -> agenda.add(RunQueue.Kind.REQUEST, position));
        client.await(hubInKernel(0, "waker"));
        world.run(SECOND.multipliedBy(5));
        pause(false);
        world.runUntil(() -> booked.size() == 2);

        assertThat(booked).containsExactly(0, 1);
    }

    private Hub hubInKernel(int kernel, String name) {
        return client.create(name, Hub.class, Blueprint.of(Branch.class).onKernel(kernel));
    }

    private static boolean carries(Frame frame, long name) {
        return frame instanceof Call call
                && call.steps().first().copies().stream().anyMatch(copy -> copy.name() == name);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestartedClientFollowsItsSavedCallsOnALaneThatHadNotSettled(boolean hasRenewed) {
        pause(true);
        SimulatedClient process = named();
        Ledger first = process.client().service(NAME, Ledger.class, "ann");
        IntStream.range(0, MANY).forEach(number -> first.book(number, null));
        if (hasRenewed) {
            var _ = process.client().renewService(NAME, Ledger.class, "ann");
        }
        process.client().awaitSaved();
        Client between = process.restart();
        var _ = between.service(NAME, Ledger.class, "ann");
        between.awaitSaved();
        Client last = process.restart();
        Ledger again = last.service(NAME, Ledger.class, "ann");
        var _ = last.future(Promise.of(again)).thenAccept(lane -> lane.book(MANY, null));
        last.awaitSaved();
        pause(false);
        world.runUntil(() -> booked.size() == MANY + 1);

        assertThat(booked).isSorted();
        assertThatNoQuestionIsLeft();
    }

    @Test
    void aRestartedClientFollowsACallThatIsHeldUpOnALaneThatHadNotSettled() {
        Hub hub = client.await(client.create("hub", Hub.class, Blueprint.of(Branch.class)));
        SeparateLaneObjectsTest.holdCallsThatCarry(world, hub);
        pause(true);
        SimulatedClient process = named();
        Client first = process.client();
        Hub witness = first.await(first.lookup("hub", Hub.class));
        var _ = first.service(NAME, Ledger.class, "ann").book(0, witness);
        first.awaitSaved();
        Client next = process.restart();
        pause(false);
        var _ = next.await(next.service(NAME, Ledger.class, "ann")).book(1, null);
        world.run(SECOND.multipliedBy(5));

        assertThat(booked).isEmpty();
    }

    @Test
    void aRestartedClientsOtherLaneDoesNotWaitAndItsSessionCanExpireMeanwhile() {
        world.createService("other", ServicePolicy.DEFAULT);
        pause(true);
        SimulatedClient process = named();
        var _ = process.client().service(NAME, Ledger.class, "ann").book(0, null);
        process.client().awaitSaved();
        Client next = process.restart();
        next.await(next.service("other", Ledger.class, "ann"));
        next.close();
        world.run(Duration.ofMillis(2 * LIFETIME_MILLIS));

        assertThatNoQuestionIsLeft();
        pause(false);
        world.runUntil(() -> booked.size() == 1);
    }

    private SimulatedClient named() {
        return world.clientProcess("teller", "east", options -> options.named("teller"));
    }

    private void assertThatNoQuestionIsLeft() {
        world.run(SECOND);
        assertThat(world.kernelIds().stream().flatMap(kernel -> world.allRows(kernel).stream()))
                .map(row -> Space.of(row.key()))
                .doesNotContain(Space.LANE_QUESTIONS, Space.LAST_LANE_QUESTIONS);
    }

    private void pause(boolean isPaused) {
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Pause(NAME, isPaused))))
                .expect(AdminReply.Done.class);
    }
}
