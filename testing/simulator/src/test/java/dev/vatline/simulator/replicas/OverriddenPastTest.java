package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an override has given up is never held against its kernel again. */
class OverriddenPastTest {
    interface Diary extends Remote {
        void write(String line);

        Promise<String> read();
    }

    static final class Book extends Durable<Void> implements Diary {
        private String text = "";

        @Override
        public void write(String line) {
            text += line;
        }

        @Override
        public Promise<String> read() {
            return Promise.of(text);
        }
    }

    interface Scribe extends Remote {
        Promise<Boolean> dictate(String line);

        Diary diary();
    }

    static final class Typist extends Durable<Void> implements Scribe {
        private final Diary diary;

        Typist(Diary diary) {
            this.diary = diary;
        }

        @Override
        public Promise<Boolean> dictate(String line) {
            diary.write(line);
            return Promise.of(true);
        }

        @Override
        public Diary diary() {
            return diary;
        }
    }

    private static final int WESTERN = 3;
    private static final int LOST_CALLS = 40;
    private static final Duration A_WHILE = Duration.ofSeconds(15);
    private static final Duration LONG = Duration.ofSeconds(80);

    private World world;
    private int kernel;
    private String region;
    private String name;
    private int clients;
    private int version = Versions.OF_RELEASE.newest();
    private boolean isRaisedAfterTheCopy;

    @Test
    void otherNodesDoNotRemindTheOnlyKeeperOfIt() {
        start(1, 0, "east");
        Map<SimulatedNode, Image> old =
                Map.of(world.node("east-0"), world.node("east-0").saveDisk());
        makeCallsToLose();
        putBack(old);

        assertThat(override()).isEqualTo(new AdminReply.Done());
        assertThat(count(2)).isEqualTo(2);
        assertGoesOnServing();
    }

    @Test
    void keepersThatWereOutOfReachForLongDoNotBringTheOldPastBack() {
        start(3, WESTERN, "west");
        Map<SimulatedNode, Image> old = saveDisks();
        makeCallsToLose();
        putBack(old);
        Cut cut = world.isolate("west");

        assertThat(override()).isEqualTo(new AdminReply.Done());
        assertThat(count(2)).isEqualTo(2);
        world.run(LONG);
        cut.mend();
        assertGoesOnServing();
    }

    @Test
    void anOverrideOutlastsARestartAtOnce() {
        start(3, WESTERN, "west");
        Map<SimulatedNode, Image> old = saveDisks();
        makeCallsToLose();
        putBack(old);
        Cut cut = world.isolate("west");

        assertThat(override()).isEqualTo(new AdminReply.Done());
        assertThat(count(2)).isEqualTo(2);
        world.nodesIn("west").forEach(SimulatedNode::crash);
        cut.mend();
        world.heal();
        world.run(A_WHILE);
        assertGoesOnServing();
    }

    @Test
    void foldersFromBeforeItAreOldHoweverLongTheirLogs() {
        start(3, WESTERN, "west");
        Map<SimulatedNode, Image> old = saveDisks();
        makeCallsToLose();
        Map<SimulatedNode, Image> givenUp = saveDisks();
        putBack(old);
        override();
        count(2);
        world.run(A_WHILE);

        putBack(givenUp);
        assertThat(serves()).isFalse();
        assertThat(override()).isEqualTo(new AdminReply.Done());
        assertThat(count(LOST_CALLS + 2)).isEqualTo(LOST_CALLS + 2);
        assertGoesOnServing();
    }

    @Test
    void aCallThatIsGivenALostOnesNumberIsNotDroppedInSilence() {
        Supplier<String> diary = giveUpAOneWayCall();
        dictate("after");

        assertArrivedOrStopped(diary);
    }

    @Test
    void aReusedNumberIsNoticedIfTheLeaderChangesBeforeThePeerIsHeard() {
        Supplier<String> diary = giveUpAOneWayCall();
        dictateUnheardAndChangeLeader();

        assertArrivedOrStopped(diary);
    }

    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {3, 1})
    void aReusedNumberIsNoticedIfTheKeepersMissThatItsFoldersAreOld(int replicas) {
        Supplier<String> diary = loseAOneWayCallUnnoticed(replicas);
        dictate("after");

        assertArrivedOrStopped(diary);
    }

    @Test
    void aReusedNumberIsNoticedIfThatKernelsLeaderChangesToo() {
        Supplier<String> diary = loseAOneWayCallUnnoticed(3);
        dictateUnheardAndChangeLeader();

        assertArrivedOrStopped(diary);
    }

    /** That replica has the best log, and only the others' restarts to make it wary. */
    @Test
    void aReusedNumberIsNoticedIfTwoAreOldBesideAThirdThatLagsAndNeverRestarted() {
        Supplier<String> diary = startDiary(3);
        SimulatedNode lagging = world.nodesIn(region).stream()
                .filter(node -> node != world.leaderOf(kernel))
                .findFirst()
                .orElseThrow();
        world.run(A_WHILE);
        Map<SimulatedNode, Image> old = saveDisks();
        old.remove(lagging);
        dictate("first");
        Cut cut = world.network()
                .partition(
                        List.of(lagging.host()),
                        world.hosts().stream()
                                .filter(host -> host != lagging.host())
                                .toList());
        try (Client client = client()) {
            client.await(client.lookup("aide", Scribe.class).dictate("before"));
        }
        world.run(Duration.ofMillis(200));
        old.forEach(SimulatedNode::restoreDisk);
        world.run(Duration.ofSeconds(1));
        Cut outside = world.isolate("west");
        cut.mend();
        old.keySet().forEach(SimulatedNode::restart);
        assertThat(world.runUntil(this::serves, A_WHILE))
                .as("it serves without the map")
                .isFalse();
        override();
        world.runUntil(this::serves);
        assertThat(diary.get()).isEqualTo("firstbefore");
        try (Client client = client()) {
            client.await(client.lookup("aide", Scribe.class).dictate("after"));
        }
        outside.mend();
        world.run(A_WHILE);

        assertArrivedOrStopped(diary);
    }

    @Test
    void aLostFrameDoesNotStandInForANewOneInAThirdKernelsFence() {
        assertThat(followACallAfterOverrides(1)).isEqualTo("before");
    }

    @Test
    void aLostFrameDoesNotStandInAfterAnOverrideAtVersionFive() {
        version = Versions.V5;

        assertThat(followACallAfterOverrides(1)).isEqualTo("before");
    }

    @Test
    void aLostFrameDoesNotStandInAfterTheSameFolderIsOverriddenTwice() {
        assertThat(followACallAfterOverrides(2)).isEqualTo("before");
    }

    @Test
    void aLostFrameDoesNotStandInIfTheKeepersMissThatTheFolderIsOld() {
        assertThat(followACallAfterOverrides(0)).isEqualTo("before");
    }

    @Test
    void aLostFrameDoesNotStandInOnALinkThatWasIdleSinceAnEarlierOverride() {
        Supplier<String> diary = startDiary(3);
        Map<SimulatedNode, Image> old = saveDisks();
        makeCallsToLose();
        putBack(old);
        override();

        assertThat(followACallAfterOverrides(1, diary)).isEqualTo("before");
    }

    @ParameterizedTest(name = "{0} overrides")
    @ValueSource(ints = {1, 2})
    void aLostFrameDoesNotStandInIfTheFolderIsFromBeforeTheRaise(int overrides) {
        version = Versions.V5;
        isRaisedAfterTheCopy = true;

        assertThat(followACallAfterOverrides(overrides)).isEqualTo("before");
    }

    @Test
    void aThirdKernelFollowsACallAfterAnOverrideThatLostNoFrame() {
        Supplier<String> diary = startDiary(3);
        Map<SimulatedNode, Image> old = saveDisks();
        makeCallsToLose();
        putBack(old);
        override();
        dictateUnheardAndFollow(() -> {});

        assertThat(diary.get()).isEqualTo("afterlast");
    }

    @Test
    void aLinksFirstCallAfterAnOverrideMayBeLarge() {
        Supplier<String> diary = startDiary(3);
        Map<SimulatedNode, Image> old = saveDisks();
        makeCallsToLose();
        putBack(old);
        override();
        dictate("x".repeat(900_000));

        assertThat(diary.get().length()).isEqualTo(900_000);
        world.settle();
    }

    /** The diary can never get "after", and so must not get "last". */
    private String followACallAfterOverrides(int overrides) {
        return followACallAfterOverrides(overrides, startDiary(3));
    }

    private String followACallAfterOverrides(int overrides, Supplier<String> diary) {
        world.run(A_WHILE);
        awaitCheckIn();
        Map<SimulatedNode, Image> old = saveDisks();
        if (isRaisedAfterTheCopy) {
            new Operator(world, region).amend(new MetadataChange.Raise(Versions.V6));
            if (overrides == 2) {
                // The raise's last step begins in the east, which would remember it and stop the kernel at its first
                // override.
                world.isolate("east");
            }
            world.run(A_WHILE);
            assertThat(world.kernel(kernel).version()).isEqualTo(Versions.V6);
        }
        if (overrides == 2) {
            makeCallsToLose();
            putBack(old);
            assertThat(override()).isEqualTo(new AdminReply.Done());
        }
        try (Client client = client()) {
            Scribe aide = client.lookup("aide", Scribe.class);
            for (int call = 0; call < LOST_CALLS; call++) {
                var _ = aide.dictate("");
            }
            client.await(aide.dictate("before"));
        }
        world.run(overrides == 0 ? Duration.ofMillis(200) : A_WHILE);
        putBack(old);
        // A kernel that is overridden asks its peers what they remember, and would stop at the east's answer.
        Cut unheard = world.isolate("east");
        if (overrides > 0) {
            override();
        }
        dictateUnheardAndFollow(unheard::mend);
        return diary.get();
    }

    private void dictateUnheardAndFollow(Runnable onceCutOff) {
        Client third = world.clientProcess("third", "south", options -> options.onKernel(6))
                .client();
        Scribe aide = third.await(third.lookup("aide", Scribe.class));
        Cut east = world.isolate("east");
        onceCutOff.run();
        third.await(aide.dictate("after"));
        third.await(aide.diary()).write("last");
        Cut west = world.isolate("west");
        east.mend();
        world.run(A_WHILE);
        west.mend();
        world.run(A_WHILE);
    }

    @Test
    void aCallArrivesOnceIfNothingWasLost() {
        Supplier<String> diary = startDiary(3);
        dictate("before");
        putBack(saveDisks());
        dictateUnheardAndChangeLeader();

        assertThat(diary.get()).isEqualTo("beforeafter");
    }

    @Test
    void linksGoOnAfterOneThatLostNothing() {
        world = World.plan().regions("east").start();
        region = "east";
        Traffic traffic = new Traffic(world);
        world.node("east-2").crash();
        world.node("east-1").crash();
        world.node("east-1").restart();
        world.run(A_WHILE);
        for (int each : world.kernelIds()) {
            kernel = each;
            assertThat(override()).isEqualTo(new AdminReply.Done());
        }
        world.run(A_WHILE);
        world.heal();
        world.injectFaults(EnumSet.of(Fault.WEATHER, Fault.RESET, Fault.CRASH), Duration.ofSeconds(1));
        world.run(A_WHILE);
        world.heal();

        traffic.finish();
    }

    /** Returns what reads the diary, which has had that call. */
    private Supplier<String> giveUpAOneWayCall() {
        Supplier<String> diary = startDiary(3);
        Map<SimulatedNode, Image> old = saveDisks();
        dictate("before");
        putBack(old);
        override();
        return diary;
    }

    /** The same, but the call is lost before the keepers have heard of its commit. */
    private Supplier<String> loseAOneWayCallUnnoticed(int replicas) {
        Supplier<String> diary = startDiary(replicas);
        world.run(A_WHILE);
        awaitCheckIn();
        Map<SimulatedNode, Image> old = saveDisks();
        try (Client client = client()) {
            client.await(client.lookup("aide", Scribe.class).dictate("before"));
        }
        world.run(Duration.ofMillis(200));
        putBack(old);
        assertThat(diary.get()).isEqualTo("before");
        assertThat(serves()).as("nobody has noticed").isTrue();
        return diary;
    }

    private void awaitCheckIn() {
        AtomicBoolean isSent = new AtomicBoolean();
        var leader = world.leaderOf(kernel).host();
        world.network()
                .tap((from, to, packet) -> isSent.compareAndSet(
                        false,
                        from.equals(leader)
                                && !isSent.get()
                                && to.equals(world.node("east-0").host())
                                && PeerMessage.decode(packet) instanceof PeerMessage.CheckIn));
        world.runUntil(isSent::get);
    }

    private void dictateUnheardAndChangeLeader() {
        Cut cut = world.isolate("west");
        dictate("after");
        world.leaderOf(kernel).crash();
        world.run(A_WHILE);
        cut.mend();
        world.run(A_WHILE);
    }

    private Supplier<String> startDiary(int replicas) {
        start(replicas, WESTERN, "west");
        Client reader = world.clientProcess("reader", "east", options -> options.onKernel(0))
                .client();
        Diary diary = reader.await(
                reader.create("fund", Diary.class, Blueprint.of(Book.class).onKernel(0)));
        reader.await(reader.create(
                "aide", Scribe.class, Blueprint.of(Typist.class, diary).onKernel(kernel)));
        world.settle();
        return () -> reader.await(diary.read());
    }

    private void assertArrivedOrStopped(Supplier<String> diary) {
        assertThat(!serves() || diary.get().endsWith("after"))
                .as("the call has arrived, or its kernel has stopped")
                .isTrue();
    }

    private void dictate(String line) {
        try (Client client = client()) {
            client.await(client.lookup("aide", Scribe.class).dictate(line));
        }
        world.run(A_WHILE);
    }

    /** The vat's name is listed by its own kernel, which therefore has no link. */
    private void start(int replicas, int ofKernel, String inRegion) {
        world = World.plan().replicas(replicas).clusterVersion(version).start();
        kernel = ofKernel;
        region = inRegion;
        name = kernel == WESTERN ? "escrow" : "fund";
        try (Client client = client()) {
            client.await(Traffic.create(client, name, kernel).count(1));
        }
        world.settle();
    }

    private void makeCallsToLose() {
        try (Client client = client()) {
            Tally tally = client.lookup(name, Tally.class);
            for (int call = 0; call < LOST_CALLS; call++) {
                client.await(tally.count(2 + call));
            }
        }
        world.run(Duration.ofSeconds(10));
    }

    private AdminReply override() {
        return new Operator(world, region).ask(new AdminRequest.OverrideGate(kernel, OverrideConsent.TO_LOSS));
    }

    private long count(long number) {
        try (Client client = client()) {
            return client.await(client.lookup(name, Tally.class).count(number));
        }
    }

    private Client client() {
        return world.clientProcess("caller-" + clients++, region, options -> options.onKernel(kernel))
                .client();
    }

    private void assertGoesOnServing() {
        world.run(LONG);
        assertThat(serves())
                .as(
                        "it serves, and the problems are %s",
                        new Operator(world, region).health().problems())
                .isTrue();
    }

    private boolean serves() {
        return world.nodes().stream().flatMap(node -> node.drivers().stream()).anyMatch(each -> each.id() == kernel);
    }

    private Map<SimulatedNode, Image> saveDisks() {
        Map<SimulatedNode, Image> disks = new LinkedHashMap<>();
        world.nodesIn(region).forEach(node -> disks.put(node, node.saveDisk()));
        return disks;
    }

    private void putBack(Map<SimulatedNode, Image> disks) {
        disks.forEach(SimulatedNode::restoreDisk);
        world.heal();
        world.run(A_WHILE);
    }
}
