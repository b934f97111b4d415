package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Failure.Certainty;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.examine.Query;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.backup.Salvage;
import dev.vatline.node.diagnosis.Breaker;
import dev.vatline.node.diagnosis.Promises;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Traffic.Tally;
import dev.vatline.simulator.programs.ShopJars;
import dev.vatline.simulator.programs.Till;
import dev.vatline.values.Packed;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbandonTest {
    private static final Blueprint SHOP = Blueprint.of("Shop").fromProgram("shop");

    private World world = World.plan().start();
    private Client client = world.client("east");
    private Operator operator = new Operator(world, "east");
    private SimulatedSalvage tools = new SimulatedSalvage(world, "east");

    interface Giver extends Remote {
        /** Counts one, and then passes the tally on. */
        void give(Tally tally, Keeper to);
    }

    interface Keeper extends Remote {
        void keep(Tally tally);

        Promise<Long> count(long number);
    }

    static final class Ann extends Durable<Void> implements Giver {
        @Override
        public void give(Tally tally, Keeper to) {
            var _ = tally.count(1);
            to.keep(tally);
        }
    }

    static final class Bob extends Durable<Void> implements Keeper {
        private final List<Tally> kept = new ArrayList<>();

        @Override
        public void keep(Tally tally) {
            kept.add(tally);
        }

        @Override
        public Promise<Long> count(long number) {
            return kept.getFirst().count(number);
        }
    }

    interface Passer extends Remote {
        void promise(List<Passer> to);

        void keep(Tally tally);

        void resolveThrough(Passer maker, Tally tally);

        void resolve(Tally tally);

        Promise<Long> countKept(long number);

        Promise<Long> passKept(Passer to);

        Promise<Long> count(Tally tally, long number);
    }

    static final class Party extends Durable<Void> implements Passer {
        private final List<Resolver<Tally>> resolvers = new ArrayList<>();
        private final List<Tally> kept = new ArrayList<>();

        @Override
        public void promise(List<Passer> to) {
            Deferred<Tally> made = newPromise();
            resolvers.add(made.resolver());
            to.forEach(other -> other.keep(made.promise().as(Tally.class)));
        }

        @Override
        public void keep(Tally tally) {
            kept.add(tally);
        }

        @Override
        public void resolveThrough(Passer maker, Tally tally) {
            maker.resolve(tally);
        }

        @Override
        public void resolve(Tally tally) {
            resolvers.removeFirst().resolve(tally);
        }

        @Override
        public Promise<Long> countKept(long number) {
            return kept.getFirst().count(number);
        }

        @Override
        public Promise<Long> passKept(Passer to) {
            return to.count(kept.getFirst(), 2);
        }

        @Override
        public Promise<Long> count(Tally tally, long number) {
            return tally.count(number);
        }
    }

    interface Echo extends Remote {
        /** Has another object of its vat keep a reference to it. */
        Promise<Void> hold(Echo echo);

        /** Has the echo that it holds hold itself. */
        Promise<Void> giveBack();

        /** Calls itself, and lets that other object go. */
        void callAndLetGo();

        Promise<Long> callSelf();

        Holder newHolder();

        Promise<Long> count();
    }

    interface Holder extends Remote {
        Echo held();

        Promise<Void> giveBack();
    }

    static final class Dave extends Durable<Void> implements Holder {
        private final Echo echo;

        Dave(Echo echo) {
            this.echo = echo;
        }

        @Override
        public Echo held() {
            return echo;
        }

        @Override
        public Promise<Void> giveBack() {
            return echo.hold(echo);
        }
    }

    static final class Carol extends Durable<Void> implements Echo {
        private final List<Holder> holders = new ArrayList<>();
        private long calls;

        @Override
        public Promise<Void> hold(Echo echo) {
            holders.add(export(Holder.class, new Dave(echo)));
            return Promise.done();
        }

        @Override
        public Promise<Void> giveBack() {
            return holders.getFirst().giveBack();
        }

        @Override
        public Holder newHolder() {
            return export(Holder.class, new Dave(export(Echo.class, this)));
        }

        @Override
        public void callAndLetGo() {
            var _ = callSelf();
            holders.clear();
        }

        @Override
        public Promise<Long> callSelf() {
            return export(Echo.class, this).count();
        }

        @Override
        public Promise<Long> count() {
            return Promise.of(++calls);
        }
    }

    @Test
    void aVatsCallToItselfIsStrandedBehindOneThatWasLostOnADetour() {
        Echo carol = client.await(
                client.create("carol", Echo.class, Blueprint.of(Carol.class).onKernel(6)));
        Echo ann = client.await(
                client.create("ann", Echo.class, Blueprint.of(Carol.class).onKernel(3)));
        client.await(ann.hold(carol));
        move("carol", 3);
        restartLeaderOf(3);
        client.await(ann.giveBack());
        assertThat(client.await(carol.count())).isEqualTo(1);
        world.run(Duration.ofSeconds(5));
        // A new leader has not heard of the move, so the reference that Carol was given leads to her old kernel.
        restartLeaderOf(3);
        world.isolate("south");
        carol.callAndLetGo();

        Salvage.Report report = abandon("south");

        assertThat(failure(carol.callSelf()).type()).isEqualTo("Stranded");
        assertThat(failure(carol.callSelf()).type()).isEqualTo("Stranded");
        assertThat(report.strandedReferences()).isEqualTo(1);
        tools.start().run(true);
        assertThat(client.await(carol.callSelf())).as("the lost call never ran").isEqualTo(2);
        world.assertTablesEmpty();
    }

    private void restartLeaderOf(int kernel) {
        world.settle();
        SimulatedNode leader = world.leaderOf(kernel);
        leader.crash();
        leader.restart();
        world.settle();
    }

    @Test
    void aVatKeepsItsNameIfItReturnsToItsBirthKernelJustBeforeTheLoss() {
        client.await(
                client.create("carol", Echo.class, Blueprint.of(Carol.class).onKernel(0)));
        move("carol", 6);
        world.settle();
        long vats = world.kernel(0).census().vats();
        var _ = client.frontDesk().move(Move.to("carol", 0, Move.Authority.FORCED));
        world.runUntil(() -> world.kernel(0).census().vats() > vats);
        world.isolate("south");

        abandon("south");

        assertThat(client.await(client.lookup("carol", Echo.class).count())).isEqualTo(1);
    }

    @Test
    void anObjectThatALostKernelMadeIsFoundAfterItsVatMovesAgain() {
        Echo carol = client.await(
                client.create("carol", Echo.class, Blueprint.of(Carol.class).onKernel(0)));
        move("carol", 6);
        Holder dave = client.await(carol.newHolder());
        move("carol", 3);
        world.settle();
        world.isolate("south");
        abandon("south");
        tools.start().run(true);

        move("carol", 5);
        world.settle();

        assertThat(client.await(dave.held().count())).isEqualTo(1);
    }

    @Test
    void aCallThatFollowsALostOneIsRejectedUntilItsReferenceIsRenewed() {
        startWithoutEscrow();
        Tally tally = client.await(Traffic.create(client, "tally", 3));
        Keeper bob = client.await(
                client.create("bob", Keeper.class, Blueprint.of(Bob.class).onKernel(0)));
        Giver ann = client.await(
                client.create("ann", Giver.class, Blueprint.of(Ann.class).onKernel(6)));
        world.settle();
        world.network().partition(hosts("south"), hosts("west"));
        ann.give(tally, bob);
        world.run(Duration.ofMillis(300));
        world.isolate("south");
        Promise<Long> early = bob.count(2);

        Salvage.Report report = abandon("south");

        assertThat(report.strandedReferences()).isEqualTo(1);
        assertThat(failure(early).type()).isEqualTo("Stranded");
        world.heal();
        world.run(Duration.ofSeconds(10));
        assertThat(failure(bob.count(2)).type()).isEqualTo("Stranded");

        tools.start().run(true);
        assertThat(client.await(bob.count(1))).as("the lost call never ran").isEqualTo(1);
        world.assertTablesEmpty();
    }

    /** Dave has heard that the promise is the tally. Bob's call on it is lost, and he then passes it to Dave. */
    @Test
    void aPromiseThatBrokeForItsGiverIsBrokenForARecipientWhoKnowsItsValue() {
        startWithoutEscrow();
        Tally tally = client.await(Traffic.create(client, "tally", 3));
        Passer bob = passer("bob", 0);
        Passer dave = passer("dave", 4);
        Passer ann = passer("ann", 6);
        ann.promise(List.of(bob, dave));
        world.settle();
        world.network().partition(hosts("south"), hosts("east"));
        dave.resolveThrough(ann, tally);
        world.run(Duration.ofMillis(400));
        world.isolate("south");
        var _ = bob.countKept(1);
        abandon("south");

        assertThat(failure(bob.passKept(dave)).type()).isEqualTo("Abandoned");
        assertThat(client.await(dave.countKept(1))).as("his own is unharmed").isEqualTo(1);
    }

    @Test
    void callsToALostVatFailWithATrueCertainty() {
        Tally lost = client.await(Traffic.create(client, "lost", 6));
        Tally relay = client.await(Traffic.create(client, "relay", 3));
        Client local = world.client("south");
        local.kernel();
        world.nodesIn("south").forEach(SimulatedNode::destroy);
        Promise<Long> before = relay.pass(lost, 1);

        abandon("south");

        assertThat(failure(before))
                .extracting(Failure::type, Failure::certainty)
                .containsExactly("Abandoned", Certainty.UNKNOWN);
        assertThat(failure(lost.count(2)))
                .extracting(Failure::type, Failure::certainty)
                .containsExactly("Abandoned", Certainty.NOT_RUN);
        assertThat(failure(relay.pass(lost, 2)).certainty()).isEqualTo(Certainty.THREW);
        world.await(local.ended());
        assertThat(client.await(Traffic.create(client, "lost", 0).count(1)))
                .as("its name is free")
                .isEqualTo(1);
    }

    @Test
    void namesSessionsAndProgramsOutliveTheirShards(@TempDir Path folder) {
        List<String> names = IntStream.range(0, 12)
                .mapToObj(number -> "name-" + number)
                .sorted()
                .toList();
        Map<String, Integer> sessions = new HashMap<>();
        for (String name : names) {
            client.await(client.frontDesk().deploy(name, ShopJars.FIRST, Intent.DEPLOY, Optional.empty()));
            client.await(client.create(name, Till.class, SHOP.fromProgram(name).inRegion("west"))
                    .add(5));
            sessions.put(name, openSession(name, "west"));
        }
        world.nodesIn("south").forEach(SimulatedNode::destroy);

        abandon("south");

        assertThat(client.await(client.list("", "", 100)))
                .extracting(Directory.Entry::name)
                .isEqualTo(names);
        for (String name : names) {
            assertThat(openSession(name, "east")).isEqualTo(sessions.get(name));
            assertThat(client.await(client.frontDesk()
                                    .deploy(name, ShopJars.SECOND, Intent.UPGRADE_WITH_REMOVALS, Optional.empty()))
                            .version())
                    .isEqualTo(2);
            assertThat(client.await(client.lookup(name, Till.class).version())).startsWith("second");
        }
        Client restored = World.plan()
                .regions("east", "west")
                .restoring(Backups.take(world, folder))
                .start()
                .client("east");
        names.forEach(name -> assertThat(
                        restored.await(restored.lookup(name, Till.class).add(1)))
                .isEqualTo(6));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatLostKernelsMayHaveKeptKeysForIsRefusedUntilTheyExpireOrAreForgotten(boolean forgets) {
        World small = World.plan()
                .nodesPerRegion(1)
                .replicas(1)
                .settings(new Settings(32_768, 100, 900, 600_000, 600_000, 60_000))
                .start();
        Client caller = small.client("east");
        caller.await(caller.create(
                "bob", Holder.class, Blueprint.of(Dave.class, (Object) null).onKernel(0)));
        List<String> keys =
                IntStream.range(0, 12).mapToObj(number -> "key-" + number).toList();
        assertThat(keys).allMatch(key -> callOnce(small, caller, key).isEmpty());
        assertThat(keys).allMatch(name -> claim(small, "south", name).isEmpty());
        small.nodesIn("south").forEach(SimulatedNode::destroy);
        small.run(Duration.ofSeconds(12));
        SimulatedSalvage salvage = new SimulatedSalvage(small, "east");
        assertThat(salvage.abandon("south")).isEqualTo(new AdminReply.Done());
        salvage.start().run(false);

        assertThat(keys.stream().map(key -> callOnce(small, caller, key))).containsOnly("", "KeyLost");
        assertThat(keys.stream().map(name -> claim(small, "east", name))).containsOnly("KeyLost");
        Census before = small.kernel(0).census();
        Client named = small.clientProcess("named", "east", options -> options.named(keys.getFirst()))
                .client();
        Promise<?> refused = named.list("", "", 1);
        assertThat(failureType(small, refused)).isEqualTo("KeyLost");
        small.run(Duration.ofSeconds(2));
        assertThat(small.kernel(0).census())
                .extracting(Census::sessions, Census::failures)
                .containsExactly(before.sessions(), before.failures());

        if (forgets) {
            caller.await(caller.frontDesk().forgetLostKeys());
        } else {
            small.run(Duration.ofSeconds(60));
        }
        assertThat(keys).allMatch(key -> callOnce(small, caller, key).isEmpty());
        assertThat(keys).allMatch(name -> claim(small, "east", name).isEmpty());
    }

    /** The last release ended its repairs without starting the wait. */
    @Test
    void theWaitForLostKeysStartsWithTheFirstRefusalIfNothingStartedIt() {
        World small = World.plan()
                .nodesPerRegion(1)
                .replicas(1)
                .settings(new Settings(32_768, 100, 900, 600_000, 600_000, 60_000))
                .start();
        Client caller = small.client("east");
        small.nodesIn("south").forEach(SimulatedNode::destroy);
        small.run(Duration.ofSeconds(12));
        assertThat(new SimulatedSalvage(small, "east").abandon("south")).isEqualTo(new AdminReply.Done());
        new Operator(small, "east").amend(new MetadataChange.Repaired(List.of(2)));
        small.settle();
        List<String> keys =
                IntStream.range(0, 12).mapToObj(number -> "key-" + number).toList();

        assertThat(keys.stream().map(key -> callOnce(small, caller, key))).containsOnly("", "KeyLost");
        small.run(Duration.ofSeconds(60));

        assertThat(keys).allMatch(key -> callOnce(small, caller, key).isEmpty());
    }

    private static String callOnce(World in, Client caller, String key) {
        // The message is ["held"].
        Packed message = new Packed(HexFormat.of().parseHex("816468656c64"), List.of());
        return failureType(in, caller.frontDesk().callOnce(key, "same", "bob", List.of(message)));
    }

    private static String claim(World in, String region, String name) {
        return failureType(in, in.client(region).frontDesk().claimSession(name));
    }

    private static String failureType(World in, Promise<?> result) {
        in.runUntil(result::isSettled);
        return result.failure().map(Failure::type).orElse("");
    }

    @Test
    void theRegionIsFoundedAfreshAndTheMapSpansItAgain() {
        world.nodesIn("south").forEach(SimulatedNode::destroy);
        abandon("south");
        assertThat(operator.awaitHealthy().named("south-0")).isNull();

        for (String name : List.of("new-0", "new-1", "new-2")) {
            world.startNode(name, "south");
            operator.amend(new MetadataChange.Add(name, "south", Host.addressOf(name)));
        }
        operator.awaitMap(map -> map.liveKernels().size() == 9);
        ClusterMap map = operator.awaitHealthy();

        assertThat(operator.status().keepers().replicas().stream()
                        .map(node -> map.node(node).region()))
                .containsExactlyInAnyOrder("east", "east", "west", "west", "south", "south");
        Tally fresh = client.create(
                "fresh", Tally.class, Blueprint.of(Traffic.Counter.class).inRegion("south"));
        assertThat(client.await(fresh.count(1))).isEqualTo(1);
        client.await(client.frontDesk().move(Move.to("fresh", 0, Move.Authority.OPERATOR)));
        assertThat(client.await(fresh.count(2))).isEqualTo(2);
    }

    @Test
    void aPromiseCanBeBrokenAgain() {
        Deferred<Long> stuck = client.newPromise();
        world.nodesIn("south").forEach(SimulatedNode::destroy);
        abandon("south");

        var probe = new dev.vatline.node.diagnosis.Probe(world.operator("east"), world::await, (_, _) -> {});
        Breaker.breakPromise(
                probe,
                Words.name(
                        Promises.list(probe, Query.Sieve.OLDEST, 1)
                                .promises()
                                .getFirst()
                                .promise(),
                        Names.Kind.PROMISE),
                "enough");

        assertThat(failure(stuck.promise()).type()).isEqualTo("BrokenByOperator");
    }

    @Test
    void aKernelThatIsAliveOrAnotherThatIsDownIsRefused() {
        assertThat(tools.abandon("south").toString()).contains("kernel 6 is not lost");

        world.nodesIn("south").forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(10));
        assertThat(operator.ask(new AdminRequest.Amend(new MetadataChange.Abandon(List.of(6), "")))
                        .toString())
                .contains("these are down too: [7, 8]");
    }

    /** A copy in escrow would save the frame that a test means to lose. */
    private void startWithoutEscrow() {
        world = World.plan()
                .tuning(new Tuning(Settings.DEFAULT, 3_000, 60_000, 32, false, 10_000))
                .start();
        client = world.client("east");
        operator = new Operator(world, "east");
        tools = new SimulatedSalvage(world, "east");
    }

    private Salvage.Report abandon(String region) {
        world.run(Duration.ofSeconds(12));
        assertThat(tools.abandon(region)).isEqualTo(new AdminReply.Done());
        return tools.start().run(false);
    }

    private Passer passer(String name, int kernel) {
        return client.await(
                client.create(name, Passer.class, Blueprint.of(Party.class).onKernel(kernel)));
    }

    private void move(String vat, int kernel) {
        client.await(client.frontDesk().move(Move.to(vat, kernel, Move.Authority.FORCED)));
    }

    private int openSession(String name, String region) {
        try (Client named = world.clientProcess(name + "-" + region, region, options -> options.named(name))
                .client()) {
            return named.kernel();
        }
    }

    private Failure failure(Promise<?> result) {
        world.runUntil(result::isSettled);
        return result.failure().orElseThrow();
    }

    private List<Host> hosts(String region) {
        return world.nodesIn(region).stream().map(SimulatedNode::host).toList();
    }
}
