package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.link.Gate;
import dev.vatline.kernel.order.Router;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Table;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.UpgradeProgress;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.network.Host;
import dev.vatline.values.References;
import dev.vatline.values.Values;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The raise to cluster version 7 gives older references to a lane their kin, wherever they are. */
class LanesFromBeforeTheRaiseTest {
    interface Bank extends Remote {
        /** These tests hold a call with a witness at the gate, as a lack of memory does. */
        Promise<Void> pay(int number, @Nullable Remote witness);
    }

    interface Till extends Remote {
        Promise<Void> keep(List<Bank> lanes);

        /** Pays 0 with a witness on the first of its lanes, and 1 on the last. */
        Promise<Void> payOnBoth();

        /** Pays 0 with a witness on the first of its lanes, and 1 on the result of {@code service}. */
        Promise<Void> payAndAsk();

        /** Pays the lane's index on it. */
        Promise<Void> payOn(int lane, boolean hasWitness);

        /** A promise for the till that {@link #open} is given. */
        Till whenOpen();

        Promise<Void> open(Till till);
    }

    static final class Payer extends Durable<Void> implements Till {
        private final List<Bank> lanes = new ArrayList<>();
        private final List<Deferred<Till>> unopened = new ArrayList<>();

        @Override
        public Promise<Void> keep(List<Bank> given) {
            lanes.addAll(given);
            return Promise.done();
        }

        @Override
        public Promise<Void> payOnBoth() {
            var _ = lanes.getFirst().pay(0, this);
            return lanes.getLast().pay(1, null);
        }

        @Override
        public Promise<Void> payAndAsk() {
            var _ = lanes.getFirst().pay(0, this);
            return directory().service(NAME, Bank.class, "").pay(1, null);
        }

        @Override
        public Promise<Void> payOn(int lane, boolean hasWitness) {
            return lanes.get(lane).pay(lane, hasWitness ? this : null);
        }

        @Override
        public Till whenOpen() {
            unopened.add(newPromise());
            return unopened.getLast().promise().as(Till.class);
        }

        @Override
        public Promise<Void> open(Till till) {
            unopened.removeFirst().resolver().resolve(till);
            return Promise.done();
        }
    }

    private static final String NAME = "bank";
    private static final String PAUSED = "zoo";
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    /** Kernel 0 is in the east, 1 in the west and 2 in the south. */
    private World world = World.plan()
            .nodesPerRegion(1)
            .replicas(1)
            .clusterVersion(Versions.V5)
            .start();

    private Client client = world.client("east");
    private final List<Integer> paid = new ArrayList<>();
    private long heldPosition;

    /** Whether calls are held between a lane object and its queue, and not before. */
    private boolean isHeldInside;

    @Test
    void aClientsTwoOldReferencesKeepOneOrder() {
        startService("east");
        List<Bank> lanes = lookUp(2);
        raise();
        Till witness = till("witness", 0);

        holdCallsThatCarry(witness);
        var _ = lanes.getFirst().pay(0, witness);
        var _ = lanes.getLast().pay(1, null);

        assertThatNoneRuns();
    }

    @Test
    void aCallAfterTheRaiseFollowsOneThatWasHeldUpBeforeIt() {
        startService("east");
        List<Bank> lanes = lookUp(2);
        Till witness = till("witness", 0);
        holdCallsThatCarry(witness);
        var _ = lanes.getLast().pay(0, witness);

        raise();
        var _ = lanes.getFirst().pay(1, null);

        assertThatNoneRuns();
    }

    @Test
    void aVatThatAsksForItsLaneIsGivenTheOldReferenceThatItHolds() {
        startService("east");
        Till till = till("till", 1);
        client.await(till.keep(lookUp(1)));
        raise();

        holdCallsThatCarry(till);
        var _ = till.payAndAsk();

        assertThatNoneRuns();
    }

    @Test
    void aRefusalOnAnOldReferenceBreaksItsCallersOthersAndNoBystanders() {
        world.createService(NAME, ServicePolicy.DEFAULT.withBacklogBytes(1));
        List<Bank> old = lookUp(2);
        Client other = world.client("east");
        Bank bystander = other.await(other.lookup(NAME, Bank.class));
        raise();
        Bank later = lookUp(1).getFirst();

        var _ = old.getFirst().pay(0, null);
        assertThat(failureOf(old.getFirst().pay(1, null))).isEqualTo("ServiceFull");
        serve();
        world.run(A_WHILE);

        assertThat(failureOf(old.getLast().pay(2, null))).isEqualTo("ServiceFull");
        assertThat(failureOf(later.pay(3, null))).isEqualTo("ServiceFull");
        other.await(bystander.pay(4, null));
        client.await(client.renewService(NAME, Bank.class, "").pay(5, null));
        assertThat(paid).containsExactly(0, 4, 5);
    }

    @Test
    void noCallAfterTheRaiseRunsInThePlaceOfOneThatWasHeldUpBeforeIt() {
        client.await(
                client.frontDesk().createService(NAME, ServicePolicy.DEFAULT.withBacklogBytes(1), Optional.of("east")));
        List<Bank> lanes = lookUp(2);
        Till witness = till("witness", 0);
        var _ = lanes.getFirst().pay(0, null);
        holdCallsThatCarry(witness);
        Promise<Void> refused = lanes.getLast().pay(1, witness);
        raise();

        letHeldCallPass();
        assertThat(failureOf(refused)).isEqualTo("ServiceFull");
        serve();
        world.run(A_WHILE);

        assertThat(failureOf(lanes.getFirst().pay(2, null))).isEqualTo("ServiceFull");
        assertThat(paid).containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 150, 300, 450, 600})
    void aClusterThatIsRestoredFromTheMiddleOfTheRaiseEndsIt(int millis, @TempDir Path folder) {
        startService("east");
        client.await(till("till", 1).keep(lookUp(2)));
        amend(new MetadataChange.Raise(Versions.V7));
        world.run(Duration.ofMillis(millis));
        restore(folder);
        awaitRaise();
        Till till = client.await(client.lookup("till", Till.class));

        holdCallsThatCarry(till);
        var _ = till.payOnBoth();

        assertThatNoneRuns();
    }

    @Test
    void theRaiseEndsAfterTheLossOfTheFirstShard() {
        world = World.plan()
                .regions("south", "east", "west")
                .clusterVersion(Versions.V5)
                .start();
        client = world.client("east");
        startService("east");
        Till till = till("till", 6);
        client.await(till.keep(lookUp(2)));
        amend(new MetadataChange.Raise(Versions.V7));
        world.run(Duration.ofMillis(100));
        world.isolate("south");
        world.run(Duration.ofMinutes(1));
        assertThat(world.kernel(6).isRaising()).isTrue();
        amend(new MetadataChange.Abandon(world.map().kernelsLostWith("south"), "south"));
        new SimulatedSalvage(world, "east").start().run(false);
        world.runUntil(() -> !world.kernel(6).isRaising());

        holdCallsThatCarry(till);
        var _ = till.payOnBoth();

        assertThatNoneRuns();
    }

    @Test
    void theRaiseFindsTheLastOfManyOldReferences() {
        startService("east");
        Till crowd = till("crowd", 1);
        Stream.generate(crowd::whenOpen).limit(2500).forEach(client::release);
        Till till = till("till", 1);
        for (int page = 0; page < 25; page++) {
            List<Bank> lanes = lookUp(100);
            client.await(till.keep(lanes));
            lanes.forEach(client::release);
        }
        raise();

        holdCallsThatCarry(till);
        var _ = till.payOnBoth();

        assertThatNoneRuns();
    }

    @Test
    void referencesThatWaitedInAPromiseHaveTheirKinInAKernelThatIsAddedLater() {
        startService("east");
        Till gate = till("gate", 1);
        Promise<Void> kept = gate.whenOpen().keep(lookUp(2));
        world.run(A_WHILE);
        raise();
        Till till = till("till", addKernel());
        client.await(gate.open(till));
        client.await(kept);

        holdCallsThatCarry(till);
        var _ = till.payOnBoth();

        assertThatNoneRuns();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 200, 250, 300, 350, 400, 450, 500, 550, 600})
    void aVatThatMovesAtAnyMomentOfTheRaiseKeepsOneOrder(int millis) {
        startService("east");
        Till till = till("till", 1);
        client.await(till.keep(lookUp(2)));
        amend(new MetadataChange.Raise(Versions.V7));
        world.run(Duration.ofMillis(millis));
        move("till", 0);
        awaitRaise();

        holdCallsThatCarry(till);
        var _ = till.payOnBoth();

        assertThatNoneRuns();
    }

    @Test
    void aKernelThatIsCutOffDelaysTheEndOfTheRaiseAndNoCall() {
        startService("east");
        Till till = till("till", 1);
        client.await(till.keep(lookUp(2)));
        amend(new MetadataChange.Raise(Versions.V7));
        var cut = world.isolate("south");
        world.run(A_WHILE);

        client.await(till.payOnBoth());
        assertThat(world.kernel(0).isRaising()).isTrue();
        cut.mend();
        awaitRaise();
        paid.clear();

        holdCallsThatCarry(till);
        var _ = till.payOnBoth();
        assertThatNoneRuns();
    }

    /** The two references lead to different kernels, and the east has never had the second one's object. */
    @Test
    void theRaiseEndsAfterTheLossOfTheKernelThatMadeAnOldObject() {
        startService("east");
        Till till = till("till", 1);
        client.await(till.keep(lookUp(1)));
        move(NAME, 2);
        List<Bank> second = lookUp(1);
        move(NAME, 1);
        client.await(second.getFirst().pay(0, null));
        client.await(till.keep(second));
        paid.clear();
        amend(new MetadataChange.Raise(Versions.V7));
        world.isolate("south");
        world.run(Duration.ofMinutes(1));
        amend(new MetadataChange.Abandon(List.of(2), "south"));
        new SimulatedSalvage(world, "east").start().run(false);
        world.runUntil(() -> !world.kernel(0).isRaising() && !world.kernel(1).isRaising());

        client.await(till.payOnBoth());
        assertThat(paid).containsExactly(0, 1);
        paid.clear();
        holdCallsThatCarry(till);
        var _ = till.payOnBoth();
        assertThatNoneRuns();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anOldReferenceThatIsGivenAgainDuringTheRaiseKeepsItsHeldUpCallInOrder(int held) {
        startService("east");
        Till till = till("till", 1);
        List<Bank> lanes = lookUp(2);
        client.await(till.keep(lanes));
        holdCallsThatCarry(till);
        var _ = till.payOn(held, true);
        beginRaiseBesideAPausedService();

        client.await(till.keep(lanes));
        amend(new MetadataChange.Pause(PAUSED, false));
        awaitRaise();
        var _ = till.payOn(1 - held, false);

        assertThatNoneRuns();
    }

    @Test
    void statusSaysThatAPausedServiceHoldsUpTheRaise() {
        beginRaiseBesideAPausedService();

        assertThat(progress().isMigrated()).isFalse();
        assertThat(progress().notice().orElseThrow()).contains("paused");
        amend(new MetadataChange.Pause(PAUSED, false));
        awaitRaise();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKernelThatIsAddedDuringTheRaiseKeepsOneOrder(boolean isMovedThere) {
        startService("east");
        Till till = till("till", 1);
        List<Bank> lanes = lookUp(2);
        beginRaiseBesideAPausedService();
        int added = addKernel();
        if (isMovedThere) {
            client.await(till.keep(lanes));
            move("till", added);
        } else {
            till = till("newcomer", added);
            client.await(till.keep(lanes));
        }
        amend(new MetadataChange.Pause(PAUSED, false));
        awaitRaise();

        holdCallsThatCarry(till);
        var _ = till.payOnBoth();

        assertThatNoneRuns();
    }

    @Test
    void referencesThatWaitInAPromiseHaveTheirKinIfItsVatMovesToAKernelThatIsAddedLater() {
        startService("east");
        Till gate = till("gate", 1);
        Promise<Void> kept = gate.whenOpen().keep(lookUp(2));
        world.run(A_WHILE);
        raise();
        int added = addKernel();
        move("gate", added);
        Till till = till("till", added);
        client.await(gate.open(till));
        client.await(kept);

        holdCallsThatCarry(till);
        var _ = till.payOnBoth();

        assertThatNoneRuns();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theRaiseEndsThoughAKernelIsRetiredMeanwhile(int retired) {
        world = World.plan().regions("east").clusterVersion(Versions.V5).start();
        client = world.client("east");
        startService("east");
        client.await(till("till", 1).keep(lookUp(2)));
        beginRaiseBesideAPausedService();
        client.close();
        amend(new MetadataChange.Retire(List.of(retired), ""));
        world.run(A_WHILE);
        amend(new MetadataChange.Pause(PAUSED, false));
        world.run(Duration.ofMinutes(1));

        assertThat(progress().isMigrated()).isTrue();
    }

    @Test
    void aBackupOfVersionFiveIsRaisedAfterItsRestore(@TempDir Path folder) {
        startService("east");
        client.await(till("till", 1).keep(lookUp(2)));
        restore(folder);
        raise();
        Till till = client.await(client.lookup("till", Till.class));

        holdCallsThatCarry(till);
        var _ = till.payOnBoth();

        assertThatNoneRuns();
    }

    @Test
    void theRaiseEndsThoughAServiceIsOverItsQuota() {
        startService("east");
        Till till = till("till", 1);
        client.await(till.keep(lookUp(2000)));
        amend(new MetadataChange.Limit(new Quota(NAME, 64 << 10)));
        world.run(A_WHILE);

        raise();

        assertThat(world.kernel(0).isRaising()).isFalse();
    }

    @Test
    void callsThatWaitInsideTheServiceAtTheRaiseRunBeforeALaterOne() {
        startService("east");
        List<Bank> lanes = lookUp(3);
        Till witness = till("witness", 0);
        isHeldInside = true;
        holdCallsThatCarry(witness);
        var _ = lanes.get(0).pay(0, witness);
        world.run(A_WHILE);
        var _ = lanes.get(1).pay(1, till("other", 0));
        world.run(A_WHILE);
        raise();
        Promise<Void> later = lanes.get(2).pay(2, null);
        assertThatNoneRuns();

        letHeldCallPass();
        client.await(later);
        assertThat(paid).containsExactly(0, 1, 2);
    }

    @Test
    @ExpectedToFail("nothing says when the last copy of a reference has gone")
    void theKinOfAnOldObjectIsForgottenWithTheObject() {
        startService("east");
        List<Bank> lanes = lookUp(2);
        raise();

        lanes.forEach(client::release);
        world.run(Duration.ofMinutes(5));

        var rows = FieldSupport.extraction().fieldValue("protocol.kinSweep.old.labels", Table.class, world.kernel(1));
        assertThat(rows.size()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallFollowsTheHeldUpCallsOfTwoOldReferencesThatWereLetGo(boolean isReversed) {
        startService("east");
        List<Bank> lanes = isReversed ? lookUp(2).reversed() : lookUp(2);
        Till witness = till("witness", 0);
        holdCallsThatCarry(witness);
        var _ = lanes.getFirst().pay(0, witness);
        world.run(A_WHILE);
        var _ = lanes.getLast().pay(1, witness);
        lanes.forEach(client::release);
        world.run(A_WHILE);
        raise();
        var _ = lookUp(1).getFirst().pay(2, null);
        world.run(A_WHILE);
        letHeldCallPass();
        world.run(A_WHILE);

        assertThat(paid).doesNotContain(2);
    }

    /** The other services have been told of, and no kernel has swept. */
    private void beginRaiseBesideAPausedService() {
        client.await(client.frontDesk().createService(PAUSED, ServicePolicy.DEFAULT, Optional.of("east")));
        amend(new MetadataChange.Raise(Versions.V7));
        amend(new MetadataChange.Pause(PAUSED, true));
        world.run(A_WHILE);
        assertThat(world.kernel(0).isRaising()).isTrue();
    }

    private void restore(Path folder) {
        var backup = Backups.take(world, folder.resolve("backup"));
        world = World.plan()
                .seed(2)
                .nodesPerRegion(1)
                .replicas(1)
                .startingAt(world.now())
                .restoring(backup)
                .start();
        client = world.client("east");
        serve();
    }

    private UpgradeProgress progress() {
        return new UpgradeProgress(ask(new AdminRequest.Status()).expect(AdminReply.Reports.class));
    }

    private void startService(String region) {
        client.await(client.frontDesk().createService(NAME, ServicePolicy.DEFAULT, Optional.of(region)));
        serve();
    }

    private void serve() {
        world.client("east").serve(NAME, Bank.class, (number, _) -> {
            paid.add(number);
            return Promise.done();
        });
    }

    private List<Bank> lookUp(int times) {
        List<Bank> asked = Stream.generate(() -> client.lookup(NAME, Bank.class))
                .limit(times)
                .toList();
        return asked.stream().map(client::await).toList();
    }

    private Till till(String name, int kernel) {
        return client.await(
                client.create(name, Till.class, Blueprint.of(Payer.class).onKernel(kernel)));
    }

    private void move(String name, int kernel) {
        client.await(client.frontDesk().move(Move.to(name, kernel, Move.Authority.FORCED)));
        world.run(A_WHILE);
    }

    private int addKernel() {
        world.startNode("newcomer", "west");
        amend(new MetadataChange.Add("newcomer", "west", "", Host.addressOf("newcomer")));
        world.runUntil(() -> world.kernelIds().size() > 3);
        world.run(A_WHILE);
        return 3;
    }

    private void raise() {
        amend(new MetadataChange.Raise(Versions.V7));
        awaitRaise();
    }

    /** As {@code vatline cluster-version} does. */
    private void awaitRaise() {
        for (int tries = 0; tries < 1000; tries++) {
            AdminReply.Reports reports = ask(new AdminRequest.Status()).expect(AdminReply.Reports.class);
            if (reports.clusterVersion() == Versions.V7 && new UpgradeProgress(reports).isMigrated()) {
                return;
            }
            world.run(Duration.ofMillis(20));
        }
        throw world.failure("the raise never ended");
    }

    private void amend(MetadataChange change) {
        ask(new AdminRequest.Amend(change)).expect(AdminReply.Done.class);
    }

    private AdminReply ask(AdminRequest request) {
        return world.await(world.operator("east").ask(request));
    }

    private String failureOf(Promise<?> result) {
        world.runUntil(result::isSettled);
        return result.failure().map(Failure::type).orElse("");
    }

    private void assertThatNoneRuns() {
        world.run(A_WHILE);
        assertThat(paid).isEmpty();
    }

    /** The service is in kernel 0. */
    private void letHeldCallPass() {
        holdCallsThatCarry();
        world.leaderOf(0).drivers().stream()
                .filter(driver -> driver.id() == 0)
                .forEach(driver -> driver.tell(kernel -> {
                    Router router = FieldSupport.extraction().fieldValue("protocol.router", Router.class, kernel);
                    router.release(new RunQueue.Task(RunQueue.Kind.REQUEST, heldPosition));
                    router.endStep();
                }));
    }

    private void holdCallsThatCarry(Till... witnesses) {
        List<Long> names =
                Stream.of(witnesses).map(it -> References.handleOf(it).name()).toList();
        for (int kernel : world.kernelIds()) {
            if (!world.map().isAbandoned(kernel)) {
                Gate gate =
                        FieldSupport.extraction().fieldValue("protocol.links.gate", Gate.class, world.kernel(kernel));
                gate.lacksHeap = envelope -> {
                    boolean isHeld = MoveFrame.inside(envelope.frame()) instanceof Call call
                            && call.steps().first().copies().stream().anyMatch(copy -> names.contains(copy.name()))
                            && (!isHeldInside
                                    || Values.methodOf(call.steps().first().value())
                                            .startsWith("accept"));
                    heldPosition = isHeld ? envelope.position() : heldPosition;
                    return isHeld;
                };
            }
        }
    }
}
