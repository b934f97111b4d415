package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.link.Gate;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.values.References;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Histories in which a caller has one object of an ordinary vat, but two of a service's lane. */
class SeparateLaneObjectsTest {
    /** How the caller comes by its second reference. It awaits that before it calls it. */
    enum History {
        LOOKUP,
        /** The two references lead to different kernels, so no gate sees both calls. */
        LOOKUP_AFTER_A_MOVE,
        HAND_OVER,
        /** A vat is given the lane, calls it, lets it go, and calls the result of {@code service} without waiting. */
        HAND_OVER_AND_ASK,
        RAISE,
        RESTART
    }

    interface Bank extends Remote {
        /** These tests hold a call with a witness at the gate, as a lack of memory does. */
        Promise<Void> pay(int number, @Nullable Remote witness);
    }

    interface Ledger extends Bank {
        Promise<List<Integer>> paid();
    }

    static final class Branch extends Durable<Void> implements Ledger {
        private final List<Integer> paid = new ArrayList<>();

        @Override
        public Promise<Void> pay(int number, @Nullable Remote witness) {
            paid.add(number);
            return Promise.done();
        }

        @Override
        public Promise<List<Integer>> paid() {
            return Promise.of(paid);
        }
    }

    interface Till extends Remote {
        Bank keep();

        Promise<Void> payOnTheKeptAndThenAfresh();

        void payFirst(Bank given);

        Promise<Void> paySecond();
    }

    interface TillSteps {
        Promise<Void> payOnBoth(Bank fresh);
    }

    static final class Payer extends Durable<TillSteps> implements Till, TillSteps {
        private @Nullable Bank kept;

        @Override
        public Bank keep() {
            kept = directory().service(NAME, Bank.class, "");
            return kept;
        }

        @Override
        public Promise<Void> payOnTheKeptAndThenAfresh() {
            Bank fresh = directory().service(NAME, Bank.class, "");
            return after(fresh).payOnBoth(fresh);
        }

        @Override
        public void payFirst(Bank given) {
            var _ = given.pay(0, this);
        }

        @Override
        public Promise<Void> paySecond() {
            return directory().service(NAME, Bank.class, "").pay(1, null);
        }

        @Override
        public Promise<Void> payOnBoth(Bank fresh) {
            var _ = kept.pay(0, this);
            return fresh.pay(1, null);
        }
    }

    private static final String NAME = "bank";
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    private World world;
    private Client client;

    @ParameterizedTest
    @EnumSource(names = "HAND_OVER_AND_ASK", mode = EnumSource.Mode.EXCLUDE)
    void anOrdinaryVatRunsNoCallBeforeAnEarlierOneThatIsHeldUp(History history) {
        start(history);
        client.await(client.create(NAME, Ledger.class, Blueprint.of(Branch.class)));
        Promise<Void> later = play(history);

        assertThat(later.isSettled()).isFalse();
        Client other = world.client("east");
        assertThat(other.await(other.lookup(NAME, Ledger.class).paid())).isEmpty();
    }

    @Test
    void aCallOnALookupThatIsStillAPromiseCanBeOvertakenInAnOrdinaryVatToo() {
        start(History.LOOKUP);
        Ledger kept = client.await(client.create(NAME, Ledger.class, Blueprint.of(Branch.class)));
        Promise<Void> first = client.lookup(NAME, Bank.class).pay(0, null);
        client.await(kept.pay(1, null));
        client.await(first);

        assertThat(client.await(kept.paid())).containsExactly(1, 0);
    }

    @Test
    void aLaneKeepsTheOrderAcrossOneCallersLookups() {
        assertThatALaneKeepsTheOrder(History.LOOKUP);
    }

    @Test
    void aLaneKeepsTheOrderAcrossLookupsBeforeAndAfterAMove() {
        assertThatALaneKeepsTheOrder(History.LOOKUP_AFTER_A_MOVE);
    }

    @Test
    void aLaneKeepsTheOrderOnAReferenceThatWasHandedOver() {
        assertThatALaneKeepsTheOrder(History.HAND_OVER);
    }

    @Test
    void aVatThatAsksForALaneFollowsItsCallsOnOneThatItWasGiven() {
        assertThatALaneKeepsTheOrder(History.HAND_OVER_AND_ASK);
    }

    @Test
    void aLaneKeepsTheOrderOnAReferenceFromBeforeTheRaise() {
        assertThatALaneKeepsTheOrder(History.RAISE);
    }

    @Test
    void aLaneKeepsTheOrderAcrossANamedClientsRestart() {
        assertThatALaneKeepsTheOrder(History.RESTART);
    }

    private void assertThatALaneKeepsTheOrder(History history) {
        start(history);
        List<Integer> paid = new ArrayList<>();
        world.createService(NAME, ServicePolicy.DEFAULT);
        world.client("east").serve(NAME, Bank.class, (number, _) -> {
            paid.add(number);
            return Promise.done();
        });
        var _ = play(history);

        assertThat(paid).isEmpty();
    }

    private void start(History history) {
        world = World.plan()
                .regions("east")
                .clusterVersion(history == History.RAISE ? Versions.V5 : Versions.V7)
                .start();
        client = world.client("east");
    }

    /** Sends a call that is held up and then another, and returns the result of the second. */
    private Promise<Void> play(History history) {
        Till till = client.await(client.create("till", Till.class, Blueprint.of(Payer.class)));
        Promise<Void> later = switch (history) {
            case LOOKUP -> payOnBoth(client.lookup(NAME, Bank.class), client.lookup(NAME, Bank.class), till);
            case LOOKUP_AFTER_A_MOVE -> {
                Bank first = client.await(client.lookup(NAME, Bank.class));
                int home = client.await(client.list(NAME, "", 1)).getFirst().kernel();
                int target = (home + 1) % world.kernelIds().size();
                client.await(client.frontDesk().move(Move.to(NAME, target, Move.Authority.FORCED)));
                yield payOnBoth(first, client.lookup(NAME, Bank.class), till);
            }
            case HAND_OVER -> payOnBoth(laneOf(client), till.keep(), till);
            case HAND_OVER_AND_ASK -> {
                Bank given = client.await(laneOf(client));
                holdCallsThatCarry(till);
                till.payFirst(given);
                world.run(A_WHILE);
                yield till.paySecond();
            }
            case RAISE -> {
                client.await(till.keep());
                world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Raise(Versions.V7))))
                        .expect(AdminReply.Done.class);
                world.run(A_WHILE);
                holdCallsThatCarry(till);
                yield till.payOnTheKeptAndThenAfresh();
            }
            case RESTART -> {
                var process = world.clientProcess("named", "east", options -> options.named("n"));
                Client before = process.client();
                Bank first = before.await(laneOf(before));
                Till witness = before.await(before.lookup("till", Till.class));
                holdCallsThatCarry(witness);
                var _ = first.pay(0, witness);
                before.awaitSaved();
                Client after = process.restart();
                yield after.await(laneOf(after)).pay(1, null);
            }
        };
        world.run(A_WHILE);
        return later;
    }

    private Promise<Void> payOnBoth(Bank first, Bank second, Remote witness) {
        Bank earlier = client.await(first);
        Bank later = client.await(second);
        holdCallsThatCarry(witness);
        var _ = earlier.pay(0, witness);
        return later.pay(1, null);
    }

    private void holdCallsThatCarry(Remote witness) {
        holdCallsThatCarry(world, witness);
    }

    static void holdCallsThatCarry(World world, Remote witness) {
        long name = References.handleOf(witness).name();
        for (int kernel : world.kernelIds()) {
            Gate gate = FieldSupport.extraction().fieldValue("protocol.links.gate", Gate.class, world.kernel(kernel));
            gate.lacksHeap = envelope -> envelope.frame() instanceof Call call
                    && call.steps().first().copies().stream().anyMatch(copy -> copy.name() == name);
        }
    }

    private static Bank laneOf(Client caller) {
        return caller.service(NAME, Bank.class, "");
    }
}
