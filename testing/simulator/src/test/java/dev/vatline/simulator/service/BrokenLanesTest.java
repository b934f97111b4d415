package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What becomes of a caller's lane when it breaks, and of callers that never call {@code renewService}. At cluster version 6 a vat can also renew a lane by letting it go. */
class BrokenLanesTest {
    interface Bank extends Remote {
        Promise<Void> pay(int number, byte[] load);
    }

    /** What a program does with its reference after a failure. */
    enum Habit {
        NEVER_KEEPS,
        DROPS,
        OVERWRITES
    }

    interface Till extends Remote {
        Promise<Void> keep();

        Promise<Void> drop();

        Promise<Void> pay(int first, int count, int bytes);

        Promise<Void> keepAndPay(int count, int bytes);

        Promise<Void> passTo(Till next);

        Promise<Void> take(Bank lane);

        Promise<Void> mendAndPay(int number);

        /** Tries again at once, until the call succeeds or the tries are spent. */
        Promise<Void> insist(Habit habit, int number, int tries);

        Promise<Void> hoard(int bytes);

        Promise<Void> payOn(Bank lane, int first, int count, int bytes);

        Promise<Void> payOnTheKept(int number);

        Promise<Void> renewAndPay(int number);
    }

    interface TillSteps {
        Promise<Void> tried(Promise<Void> result, Habit habit, int number, int tries);
    }

    static final class Payer extends Durable<TillSteps> implements Till, TillSteps {
        private @Nullable Bank kept;
        private byte[] hoard = {};

        @Override
        public Promise<Void> keep() {
            kept = lane();
            return Promise.done();
        }

        @Override
        public Promise<Void> drop() {
            kept = null;
            return Promise.done();
        }

        @Override
        public Promise<Void> pay(int first, int count, int bytes) {
            return IntStream.range(first, first + count)
                    .mapToObj(number -> lane().pay(number, new byte[bytes]))
                    .toList()
                    .getLast();
        }

        @Override
        public Promise<Void> keepAndPay(int count, int bytes) {
            kept = lane();
            return pay(0, count, bytes);
        }

        @Override
        public Promise<Void> passTo(Till next) {
            Promise<Void> taken = next.take(kept);
            kept = null;
            return taken;
        }

        @Override
        public Promise<Void> take(Bank lane) {
            kept = lane;
            return Promise.done();
        }

        @Override
        public Promise<Void> mendAndPay(int number) {
            renew(kept);
            return pay(number, 1, 0);
        }

        @Override
        public Promise<Void> insist(Habit habit, int number, int tries) {
            Bank bank = kept == null ? lane() : kept;
            kept = habit == Habit.NEVER_KEEPS ? null : bank;
            Promise<Void> result = bank.pay(number, new byte[0]);
            return after(result).tried(result, habit, number, tries - 1);
        }

        @Override
        public Promise<Void> tried(Promise<Void> result, Habit habit, int number, int tries) {
            if (result.succeeded() || tries == 0) {
                return result;
            }
            kept = habit == Habit.OVERWRITES ? lane() : null;
            return insist(habit, number, tries);
        }

        @Override
        public Promise<Void> hoard(int bytes) {
            hoard = new byte[hoard.length + bytes];
            return Promise.done();
        }

        @Override
        public Promise<Void> payOn(Bank lane, int first, int count, int bytes) {
            return IntStream.range(first, first + count)
                    .mapToObj(number -> lane.pay(number, new byte[bytes]))
                    .toList()
                    .getLast();
        }

        @Override
        public Promise<Void> payOnTheKept(int number) {
            return kept.pay(number, new byte[0]);
        }

        @Override
        public Promise<Void> renewAndPay(int number) {
            return directory().renewService(NAME, Bank.class, "a").pay(number, new byte[0]);
        }

        private Bank lane() {
            return directory().service(NAME, Bank.class, "a");
        }
    }

    private static final String NAME = "bank";
    private static final int TRIES = 100;

    private final List<Integer> paid = new ArrayList<>();
    private final List<Long> positions = new ArrayList<>();
    private World world;
    private Client client;
    private Till till;

    @ParameterizedTest
    @EnumSource
    void atVersionSixAVatThatAsksAgainReachesAServiceThatWasCreatedAgain(Habit habit) {
        start(plan().clusterVersion(Versions.V6), ServicePolicy.DEFAULT);
        client.await(till.keep());
        world.settle();
        client.await(client.end(NAME));
        world.createService(NAME, ServicePolicy.DEFAULT);
        serve();

        assertThatAllInsistWithSuccess(habit, 5);
    }

    @ParameterizedTest
    @EnumSource
    void atVersionSixAVatThatAsksAgainGoesOnOnceTheBacklogHasRoom(Habit habit) {
        start(plan().clusterVersion(Versions.V6), ServicePolicy.DEFAULT.withBacklogBytes(1));
        serve();
        client.await(till.keep());
        assertThat(failureOf(till.pay(0, 2, 0))).isEqualTo("ServiceFull");
        world.settle();

        assertThatAllInsistWithSuccess(habit, 1);
    }

    @ParameterizedTest
    @EnumSource
    void atVersionSixAVatThatAsksAgainGoesOnAfterACut(Habit habit) {
        cutTheLane(plan().clusterVersion(Versions.V6));

        assertThatAllInsistWithSuccess(habit, 5);
    }

    @Test
    void aVatThatKeepsNoLaneHasItsRefusalLastThroughAMoveAndACrash() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        var _ = till.pay(0, 1, 0);
        assertThat(failureOf(till.pay(1, 1, 0))).isEqualTo("ServiceFull");
        serve();
        world.settle();
        client.await(client.frontDesk().move(Move.to("till", 2, Move.Authority.FORCED)));
        world.settle();
        world.leaderOf(2).crash();
        world.heal();

        assertThatOnlyARenewalEnds("ServiceFull");
        assertThat(paid).containsExactly(0, 101, 102);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVatThatKeepsNoLaneHasItsCutLastThoughItsEarlierCallsSucceed(boolean isSettled) {
        startWithLowCaps(plan());
        if (isSettled) {
            client.await(till.keep());
            world.settle();
        }
        var _ = till.pay(0, 20, 8 << 10);
        var _ = till.drop();
        assertThat(failureOf(till.pay(20, 1, 0))).isEqualTo("ConnectionCut");

        assertThatOnlyARenewalEnds("ConnectionCut");
    }

    @Test
    void aVatThatWasRefusedOnALaneThatItWasGivenIsRefusedOnTheResultOfService() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        Bank given = client.await(client.service(NAME, Bank.class, "a"));
        assertThat(failureOf(till.payOn(given, 0, 2, 0))).isEqualTo("ServiceFull");
        serve();

        assertThatOnlyARenewalEnds("ServiceFull");
    }

    @Test
    void aRefusalFromBeforeTheRaiseLastsWhenTheVatLetsGoAfterIt() {
        start(plan().clusterVersion(Versions.V6), ServicePolicy.DEFAULT.withBacklogBytes(1));
        serve();
        client.await(till.keep());
        assertThat(failureOf(till.pay(0, 2, 0))).isEqualTo("ServiceFull");
        world.settle();
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Raise(Versions.V7))))
                .expect(AdminReply.Done.class);
        world.runUntil(() -> world.kernel(0).version() == Versions.V7);
        client.await(till.drop());

        assertThatOnlyARenewalEnds("ServiceFull");
    }

    @Test
    @ExpectedToFail(
            value = "a client notes a break only for its calls on a result of service",
            withExceptions = AssertionError.class)
    void aClientThatWasRefusedOnALookupIsRefusedOnTheResultOfService() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        Bank found = client.await(client.lookup(NAME, Bank.class));
        var _ = found.pay(0, new byte[0]);
        assertThat(failureOf(found.pay(1, new byte[0]))).isEqualTo("ServiceFull");
        serve();
        world.settle();

        assertThat(failureOf(client.service(NAME, Bank.class, "").pay(2, new byte[0])))
                .isEqualTo("ServiceFull");
    }

    @Test
    void aVatWhoseServiceHasEndedReachesTheNextOneByARenewal() {
        start(plan(), ServicePolicy.DEFAULT);
        client.await(till.keep());
        world.settle();
        client.await(client.end(NAME));
        world.createService(NAME, ServicePolicy.DEFAULT);
        serve();
        assertThat(failureOf(till.pay(0, 1, 0))).isEqualTo("VatEnded");
        client.await(till.drop());

        assertThatOnlyARenewalEnds("VatEnded");
    }

    @Test
    void aClientThatHasReleasedItsRefusedLanesHasThemStayBroken() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        var _ = till.pay(0, 1, 0);
        world.run(Duration.ofSeconds(1));
        for (int round = 0; round < 3; round++) {
            for (String name : List.of("b", "c")) {
                Bank lane = client.service(NAME, Bank.class, name);
                assertThat(failureOf(lane.pay(1, new byte[0]))).isEqualTo("ServiceFull");
                client.release(lane);
            }
            serve();
            world.settle();
        }

        client.await(client.renewService(NAME, Bank.class, "b").pay(2, new byte[0]));
        client.await(client.service(NAME, Bank.class, "b").pay(3, new byte[0]));
        assertThat(failureOf(client.service(NAME, Bank.class, "c").pay(4, new byte[0])))
                .isEqualTo("ServiceFull");
        assertThat(paid).containsExactly(0, 2, 3);
    }

    @Test
    void aCutLaneStaysBrokenWhileItIsHeldUntilItIsMended() {
        cutTheLane(plan());
        List<Integer> before = List.copyOf(paid);
        for (int round = 0; round < 3; round++) {
            assertThat(failureOf(till.pay(100, 1, 0))).isEqualTo("ConnectionCut");
            world.settle();
        }
        assertThat(paid).isEqualTo(before).isSorted();
        client.await(till.mendAndPay(101));
        client.await(till.pay(102, 1, 0));
    }

    @Test
    void aRefusedLaneStaysBrokenWhileItIsHeldHoweverOftenItIsAskedFor() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        serve();
        client.await(till.keep());
        assertThat(failureOf(till.pay(0, 2, 0))).isEqualTo("ServiceFull");
        for (int round = 0; round < 5; round++) {
            world.settle();
            assertThat(failureOf(till.pay(2, 1, 0))).isEqualTo("ServiceFull");
        }
        assertThat(paid).containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {Versions.V5, Versions.V6})
    void aRefusedLaneStaysBrokenAcrossAMoveAndACrashUntilItIsLetGo(int versionOfTarget) {
        start(plan().clusterVersion(versionOfTarget), ServicePolicy.DEFAULT.withBacklogBytes(1));
        world.leaderOf(0).drivers().stream()
                .filter(driver -> driver.kernel().equals(world.kernel(0)))
                .forEach(driver -> driver.tell(kernel -> kernel.raiseVersion(Versions.V6)));
        serve();
        client.await(till.keep());
        assertThat(failureOf(till.pay(0, 2, 0))).isEqualTo("ServiceFull");
        world.settle();
        client.await(client.frontDesk().move(Move.to("till", 2, Move.Authority.FORCED)));
        world.settle();
        world.leaderOf(2).crash();
        for (int round = 0; round < 3; round++) {
            assertThat(failureOf(till.pay(2, 1, 0))).isEqualTo("ServiceFull");
        }
        world.heal();

        assertThat(world.kernel(2).version()).isEqualTo(versionOfTarget);
        assertThat(paid).containsExactly(0);
        assertThatAllInsistWithSuccess(Habit.OVERWRITES, 1);
    }

    @Test
    void aLaneThatIsCutWhileItIsStillAPromiseStaysBrokenAsAnObject() {
        startWithLowCaps(plan());
        assertThat(failureOf(till.keepAndPay(20, 8 << 10))).isEqualTo("ConnectionCut");
        world.settle();

        assertThat(failureOf(till.pay(100, 1, 0))).isEqualTo("ConnectionCut");
        assertThat(paid).doesNotContain(100);
    }

    @Test
    void aLaneThatAVatHoldsOnlyInAMessageToItselfStaysBroken() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        serve();
        client.await(till.keep());
        assertThat(failureOf(till.pay(0, 2, 0))).isEqualTo("ServiceFull");
        world.settle();
        client.await(till.passTo(till));
        world.settle();

        assertThat(failureOf(till.pay(2, 1, 0))).isEqualTo("ServiceFull");
    }

    @Test
    void aCutOfOneReferenceBreaksTheVatsOtherOneAlsoAfterTheFirstHasGone() {
        startWithLowCaps(plan());
        client.await(till.keep());
        world.settle();
        Bank other = client.await(client.service(NAME, Bank.class, "a"));
        assertThat(failureOf(till.payOn(other, 0, 20, 8 << 10))).isEqualTo("ConnectionCut");
        world.settle();

        assertThat(failureOf(till.payOnTheKept(100))).isEqualTo("ConnectionCut");
        client.await(till.mendAndPay(101));
        assertThat(paid).doesNotContain(100).endsWith(101);
    }

    @Test
    void aVatThatHasRenewedALaneIsNotGivenTheBrokenOneThatItStillHolds() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        serve();
        client.await(till.keep());
        assertThat(failureOf(till.pay(0, 2, 0))).isEqualTo("ServiceFull");
        world.settle();
        client.await(till.renewAndPay(2));
        world.settle();
        assertThat(failureOf(till.payOnTheKept(3))).isEqualTo("ServiceFull");
        world.settle();

        client.await(till.pay(4, 1, 0));
        assertThat(paid).containsExactly(0, 2, 4);
    }

    @Test
    void aRefusalBreaksTheLookupsThatCameBeforeItAndALaterOneIsARenewal() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        serve();
        Bank first = client.await(client.lookup(NAME, Bank.class));
        Bank second = client.await(client.lookup(NAME, Bank.class));
        var _ = first.pay(0, new byte[0]);
        assertThat(failureOf(first.pay(1, new byte[0]))).isEqualTo("ServiceFull");
        client.release(first);
        world.settle();
        Bank renewed = client.await(client.lookup(NAME, Bank.class));

        assertThat(failureOf(second.pay(2, new byte[0]))).isEqualTo("ServiceFull");
        client.await(renewed.pay(3, new byte[0]));
        assertThat(paid).containsExactly(0, 3);
    }

    @Test
    void aRefusalOfACallOnAPromiseBreaksItsCallersOtherReferenceAndNoBystanders() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        serve();
        Client other = world.client("east");
        Bank bystander = other.lookup(NAME, Bank.class);
        other.await(bystander.pay(0, new byte[0]));
        Bank kept = client.await(client.lookup(NAME, Bank.class));
        Bank promise = client.lookup(NAME, Bank.class);
        var _ = promise.pay(1, new byte[0]);
        assertThat(failureOf(promise.pay(2, new byte[0]))).isEqualTo("ServiceFull");
        client.release(promise);
        world.settle();

        assertThat(failureOf(kept.pay(3, new byte[0]))).isEqualTo("ServiceFull");
        other.await(bystander.pay(4, new byte[0]));
        assertThat(paid).containsExactly(0, 1, 4);
    }

    @Test
    void aServiceThatIsPastItsSoftLimitKeepsTheOrderAcrossLookups() {
        Caps low = new Caps(1000, Long.MAX_VALUE, Long.MAX_VALUE, 10_000, 100_000);
        start(plan().settings(Settings.DEFAULT.with(low)), ServicePolicy.DEFAULT);
        serve();
        Bank first = client.await(client.lookup(NAME, Bank.class));
        Bank second = client.await(client.lookup(NAME, Bank.class));
        List<Integer> numbers = IntStream.range(0, 60).boxed().toList();
        client.together(() -> numbers.stream()
                        .map(number -> (number % 20 == 19 ? second : first).pay(number, new byte[500]))
                        .toList())
                .forEach(result -> client.await(result, Duration.ofMinutes(10)));

        assertThat(paid).isEqualTo(numbers);
    }

    @Test
    void aClientsRefusedLaneStaysBrokenWhileOneOfItsResultsIsHeld() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        serve();
        Bank first = client.service(NAME, Bank.class, "a");
        Bank held = client.await(client.service(NAME, Bank.class, "a"));
        var _ = first.pay(0, new byte[0]);
        assertThat(failureOf(first.pay(1, new byte[0]))).isEqualTo("ServiceFull");
        client.release(first);
        for (int round = 0; round < 3; round++) {
            world.settle();
            Bank again = client.service(NAME, Bank.class, "a");
            assertThat(failureOf(again.pay(2, new byte[0]))).isEqualTo("ServiceFull");
            assertThat(failureOf(held.pay(3, new byte[0]))).isEqualTo("ServiceFull");
            client.release(again);
        }

        assertThat(paid).containsExactly(0);
    }

    @Test
    void aClientsRefusedLaneRunsNoCallOnAResultWhoseObjectWasReleased() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        serve();
        Bank result = client.service(NAME, Bank.class, "a");
        Bank object = client.await(result);
        var _ = object.pay(0, new byte[0]);
        assertThat(failureOf(object.pay(1, new byte[0]))).isEqualTo("ServiceFull");
        client.release(object);
        world.settle();

        assertThat(failureOf(result.pay(2, new byte[0]))).isNotEmpty();
        assertThat(paid).containsExactly(0);
    }

    @Test
    void aKeyedRetryThroughALookupGetsItsFirstAnswerAfterAnotherCallerWasRefused() {
        start(plan(), ServicePolicy.DEFAULT.withBacklogBytes(1));
        serve();
        var process = world.clientProcess("named", "east", options -> options.named("n"));
        assertThat(failureOf(payOnce(process.client()))).isEmpty();
        Bank other = client.await(client.lookup(NAME, Bank.class));
        var _ = other.pay(1, new byte[0]);
        assertThat(failureOf(other.pay(2, new byte[0]))).isEqualTo("ServiceFull");
        world.settle();

        Promise<Void> retry = payOnce(process.restart());
        world.runUntil(retry::isSettled);
        assertThat(retry.failure()).isEmpty();
        assertThat(paid).containsExactly(0, 1);
    }

    @Test
    void aClientWhoseServiceHasEndedReachesTheNextOneByARenewal() {
        start(plan(), ServicePolicy.DEFAULT);
        Bank bank = client.await(client.service(NAME, Bank.class, "a"));
        client.await(client.end(NAME));
        world.createService(NAME, ServicePolicy.DEFAULT);
        serve();
        for (int round = 0; round < 3; round++) {
            assertThat(failureOf(bank.pay(0, new byte[0]))).isEqualTo("VatEnded");
            client.release(bank);
            world.settle();
            bank = client.service(NAME, Bank.class, "a");
        }
        client.await(client.renewService(NAME, Bank.class, "a").pay(1, new byte[0]));

        assertThat(paid).containsExactly(1);
    }

    @Test
    void aLaneKeepsItsOrderAndItsPositionsRiseAfterARestore(@TempDir Path folder) {
        start(plan(), ServicePolicy.DEFAULT);
        client.await(till.keep());
        var _ = till.pay(0, 50, 0);
        client.awaitSaved();
        Restore backup = Backups.take(world, folder);
        serve();
        client.await(till.pay(50, 50, 0));
        long highest = positions.getLast();
        paid.clear();

        world = plan().seed(2).startingAt(world.now()).restoring(backup).start();
        client = world.client("east");
        till = client.lookup("till", Till.class);
        serve();
        client.await(till.pay(50, 1, 0));

        assertThat(paid).isEqualTo(IntStream.rangeClosed(0, 50).boxed().toList());
        assertThat(positions.getLast()).isGreaterThan(highest);
        assertNothingIsLeft();
    }

    @Test
    void aFullVatCanCallALaneAndLetItGo() {
        start(plan(), ServicePolicy.DEFAULT);
        serve();
        client.await(till.hoard(256 << 10));
        limit("till", 128 << 10);
        assertThat(failureOf(till.hoard(1 << 10))).isEqualTo("OverQuota");
        client.await(till.pay(0, 3, 0));

        assertThat(paid).containsExactly(0, 1, 2);
        assertNothingIsLeft();
    }

    private static Promise<Void> payOnce(Client caller) {
        Bank bank = caller.await(caller.lookup(NAME, Bank.class));
        return caller.once("key", () -> bank.pay(0, new byte[0]));
    }

    private void startWithLowCaps(Plan plan) {
        Caps low = new Caps(8 << 10, 16 << 10, Long.MAX_VALUE, 50_000, 100_000);
        start(plan.settings(Settings.DEFAULT.with(low)), ServicePolicy.DEFAULT);
        serve();
    }

    private void cutTheLane(Plan plan) {
        startWithLowCaps(plan);
        client.await(till.keep());
        world.settle();
        assertThat(failureOf(till.pay(0, 20, 8 << 10))).isEqualTo("ConnectionCut");
        world.settle();
    }

    private void assertThatOnlyARenewalEnds(String failure) {
        for (int round = 0; round < 3; round++) {
            world.settle();
            assertThat(failureOf(till.pay(100, 1, 0))).isEqualTo(failure);
        }
        client.await(till.renewAndPay(101));
        client.await(till.pay(102, 1, 0));
        assertThat(paid).doesNotContain(100);
        assertNothingIsLeft();
    }

    private void assertThatAllInsistWithSuccess(Habit habit, int callers) {
        paid.clear();
        List<Promise<Void>> results = IntStream.range(0, callers)
                .mapToObj(number -> till.insist(habit, number, TRIES))
                .toList();

        assertThat(results).map(this::failureOf).containsOnly("");
        assertThat(paid).hasSize(callers).doesNotHaveDuplicates();
        assertNothingIsLeft();
    }

    private void assertNothingIsLeft() {
        client.await(till.drop());
        world.settle();
        assertThat(LanesTest.labelsIn(world)).isZero();
    }

    private void limit(String vat, int bytes) {
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Limit(new Quota(vat, bytes)))))
                .expect(AdminReply.Done.class);
        world.run(Duration.ofSeconds(1));
    }

    private static Plan plan() {
        return World.plan().regions("east");
    }

    private void start(Plan plan, ServicePolicy policy) {
        world = plan.start();
        client = world.client("east");
        world.createService(NAME, policy);
        till = client.await(
                client.create("till", Till.class, Blueprint.of(Payer.class).onKernel(0)));
    }

    private void serve() {
        Client process = world.client("east");
        process.serve(NAME, Bank.class, (number, _) -> {
            paid.add(number);
            positions.add(process.lanePosition().number());
            return Promise.done();
        });
    }

    private String failureOf(Promise<?> result) {
        world.runUntil(result::isSettled);
        return result.failure().map(Failure::type).orElse("");
    }
}
