package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The losses that no rule can prevent are loud where they can be, and do not spread. See journal/design/losses-with-no-fix.md. */
class LostCommitsTest {
    interface Book extends Remote {
        Promise<Boolean> add(String entry);

        /** Takes unique ids until one is at least this, and returns that one. */
        Promise<Long> idFrom(long least);

        /** Returns once the call to the other book is saved. */
        Promise<Boolean> send(String entry, Book to);

        Promise<List<String>> entries();
    }

    static final class Ledger extends Durable<Void> implements Book {
        private final List<String> entries = new ArrayList<>();

        @Override
        public Promise<Boolean> add(String entry) {
            return Promise.of(entries.add(entry));
        }

        @Override
        public Promise<Long> idFrom(long least) {
            long id = uniqueId();
            while (id < least) {
                id = uniqueId();
            }
            return Promise.of(id);
        }

        @Override
        public Promise<Boolean> send(String entry, Book to) {
            var _ = to.add(entry);
            return Promise.of(true);
        }

        @Override
        public Promise<List<String>> entries() {
            return Promise.of(List.copyOf(entries));
        }
    }

    private static final int KERNEL = 3;
    private static final Duration A_WHILE = Duration.ofSeconds(20);

    /** It is listed by that same kernel, so no other hears of its commits. */
    private static final String NAME = "escrow";

    private final List<String> confirmed = new ArrayList<>();
    private World world;
    private int clients;

    /** The disks look as they do after a power cut, so this cannot be loud. */
    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {1, 3})
    void foldersThatGoBackAMomentLoseOnlyThatMomentsCalls(int replicas) {
        goBackAMoment(replicas, () -> add("paid"));
        add("later");

        assertThat(entries()).containsExactly("earlier", "later");
    }

    /** The replica that stayed up never had the call. */
    @Test
    void twoFoldersThatGoBackAMomentBesideAReplicaThatLagsLoseOnlyThatMomentsCalls() {
        start(World.plan());
        add("earlier");
        world.run(A_WHILE);
        SimulatedNode lagging = follower();
        Map<SimulatedNode, Image> old = saveDisks(westWithout(lagging));
        Cut cut = cutOff(lagging);
        add("paid");
        old.forEach(SimulatedNode::restoreDisk);
        world.run(A_WHILE);
        cut.mend();
        heal();
        add("later");

        assertThat(entries()).containsExactly("earlier", "later");
    }

    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {1, 3})
    void foldersThatGoBackFurtherThanTheMapsLastNewsStopTheirKernelAndSaySo(int replicas) {
        start(World.plan().replicas(replicas));
        Map<SimulatedNode, Image> old = saveDisks(world.nodesIn("west"));
        add("paid");
        world.run(Duration.ofSeconds(4));
        old.forEach(SimulatedNode::restoreDisk);
        heal();

        assertStoppedAndNamed();
        assertThat(override(OverrideConsent.NONE)).asString().contains("Refused", "kernel 3 will lose");
    }

    @Test
    void noIdComesAgainFromFoldersThatGoBackAMoment() {
        AtomicLong given = new AtomicLong();
        // It takes more than a new session would skip by chance.
        goBackAMoment(3, () -> given.set(idFrom(idFrom(0) + 1_000_000)));

        assertThat(idFrom(given.get())).isNotEqualTo(given.get());
    }

    @Test
    void aCallOnTwoLostDisksIsGivenUpOnlyWithConsentAndTakesNoOtherWithIt() {
        start(World.plan());
        add("earlier");
        world.run(A_WHILE);
        loseTwoDisksAfter(() -> add("paid"));
        add("later");

        assertThat(entries()).containsExactly("earlier", "later");
    }

    /** Nothing says which vats ran in the lost commits, so their whole kernel stops. */
    @Test
    void aLostCommitThatAnotherKernelSawStopsItsOwnKernelAndNoOther() {
        start(World.plan());
        Client peer = clientOn(0, "east");
        Book book = peer.await(peer.lookup(NAME, Book.class));
        Book untouched = create(peer, "untouched", KERNEL);
        Book elsewhere = create(peer, "elsewhere", 1);
        peer.await(untouched.add("kept"));
        world.settle();
        loseTwoDisksAfter(() -> peer.await(book.add("paid")));

        var answer = peer.future(untouched.entries());
        world.run(Duration.ofMinutes(1));

        assertThat(answer).isNotDone();
        assertStoppedAndNamed();
        assertThat(peer.await(elsewhere.add("still served"))).isTrue();
    }

    @Test
    void aWipedKernelThatAnIdlePeerRemembersStopsAtItsOverrideAndNotAtItsNextCall() {
        start(World.plan().replicas(1));
        try (Client peer = clientOn(0, "east")) {
            peer.await(peer.lookup(NAME, Book.class).add("paid"));
        }
        world.run(Duration.ofMinutes(2));
        world.leaderOf(KERNEL).destroy();
        heal();

        assertThat(override(OverrideConsent.TO_LOSS)).isEqualTo(new AdminReply.Done());
        world.run(Duration.ofSeconds(5));

        assertStoppedAndNamed();
    }

    @Test
    void oneVoterOfThreeThatIsCutOffConfirmsNothingAfterAnOverride() {
        start(World.plan().spreadReplicas());

        callBothSidesOfACutAfterOverriding(List.of("west"));

        assertThat(confirmed).containsExactly("in the east");
        assertThat(entries()).containsAll(confirmed);
    }

    @Test
    void anOverrideLosesNothingIfEachSideOfACutGetsOne() {
        start(World.plan().spreadReplicas());
        world.nodesIn("south").forEach(SimulatedNode::crash);
        world.run(A_WHILE);

        callBothSidesOfACutAfterOverriding(List.of("west", "east"));

        assertThat(entries()).containsAll(confirmed);
    }

    @Test
    void anOverrideLosesNothingIfTheNodeWithACallsLastCopyIsOnlyCutOff() {
        start(World.plan());
        SimulatedNode behind = follower();
        List<SimulatedNode> current = westWithout(behind);
        AdminClient operator = world.operator("east");
        behind.crash();
        add("paid");
        Cut cut = cutOff(current.getFirst());
        current.getLast().destroy();
        List.of(behind, current.getLast()).forEach(SimulatedNode::restart);
        world.run(A_WHILE);

        var _ = world.await(operator.ask(new AdminRequest.OverrideGate(KERNEL)));
        world.run(A_WHILE);
        cut.mend();
        heal();

        assertThat(entries()).containsAll(confirmed);
    }

    @Test
    void anOperatorWhoReachesBothSidesOfACutCanOverrideNeither() {
        start(World.plan().spreadReplicas());
        world.nodesIn("south").forEach(SimulatedNode::crash);
        world.run(A_WHILE);
        var _ = world.isolate("west");
        world.run(A_WHILE);

        for (String side : List.of("west", "east")) {
            assertThat(world.await(world.operator(side).override(KERNEL, OverrideConsent.NONE)))
                    .asString()
                    .contains("Refused", "answers this command");
        }

        world.nodesIn("west").forEach(SimulatedNode::crash);
        world.nodesIn("south").forEach(SimulatedNode::restart);
        world.run(A_WHILE);
        assertThat(world.await(world.operator("east").override(KERNEL, OverrideConsent.NONE)))
                .isEqualTo(new AdminReply.Done());
    }

    @Test
    void anOverrideIsRefusedIfAnyOtherNodeReachesTheOneWithACallsLastCopy() {
        start(World.plan().tuning(Tuning.DEFAULT.withoutDiversions()));
        SimulatedNode behind = follower();
        List<SimulatedNode> current = westWithout(behind);
        AdminClient operator = world.operator("east");
        behind.crash();
        add("paid");
        Cut cut = cutOff(current.getFirst(), world.node("south-2"));
        current.getLast().destroy();
        List.of(behind, current.getLast()).forEach(SimulatedNode::restart);
        world.run(A_WHILE);

        assertThat(world.await(operator.ask(new AdminRequest.OverrideGate(KERNEL))))
                .asString()
                .contains("Refused", "answers other nodes");

        cut.mend();
        heal();
        var _ = world.await(operator.override(KERNEL, OverrideConsent.NONE));
        assertThat(entries()).containsExactly("paid");
    }

    @Test
    void aCutWithNoOverrideLosesNothing() {
        start(World.plan().spreadReplicas());

        callBothSidesOfACutAfterOverriding(List.of());

        assertThat(confirmed).containsExactly("in the east");
        assertThat(entries()).containsAll(confirmed);
    }

    @Test
    void aRegionThatIsDestroyedWithASavedSendIsNamedAndStopsNoOther() {
        start(World.plan());

        assertThat(arrivalsAfter(() -> world.nodesIn("west").forEach(SimulatedNode::destroy)))
                .isEmpty();
        assertThat(confirmed).containsExactly("paid");
        assertStoppedAndNamed();
    }

    @Test
    void aSavedSendOutlivesItsRegionIfReplicasAreSpread() {
        start(World.plan().spreadReplicas());
        Client eastern = clientOn(0, "east");
        Book payee = create(eastern, "payee", 0);
        Client western = clientOn(KERNEL, "west");
        Book to = western.await(western.lookup("payee", Book.class));

        western.await(western.lookup(NAME, Book.class).send("paid", to));
        world.nodesIn("west").forEach(SimulatedNode::destroy);
        world.run(A_WHILE);

        assertThat(eastern.await(payee.entries())).containsExactly("paid");
    }

    @Test
    void aLoneReplicasDiskThatIsLostWithASavedSendIsNamedAndStopsNoOtherKernel() {
        start(World.plan().replicas(1));

        assertThat(arrivalsAfter(() -> world.leaderOf(KERNEL).destroy())).isEmpty();
        assertThat(confirmed).containsExactly("paid");
        assertStoppedAndNamed();
    }

    @Test
    void aRegionsPowerCutLosesNoSavedSend() {
        start(World.plan());

        assertThat(arrivalsAfter(() -> world.nodesIn("west").forEach(SimulatedNode::losePower)))
                .containsExactly("paid")
                .isEqualTo(confirmed);
    }

    private void start(Plan plan) {
        world = plan.start();
        try (Client client = clientOn(KERNEL, "west")) {
            var _ = create(client, NAME, KERNEL);
        }
        world.run(A_WHILE);
    }

    /** Only the kernel's own nodes go back, before any of them has told the map of the call. */
    private void goBackAMoment(int replicas, Runnable call) {
        start(World.plan().replicas(replicas));
        add("earlier");
        world.run(A_WHILE);
        Map<SimulatedNode, Image> old = saveDisks(world.nodesIn("west"));
        Cut cut = world.isolate("west");
        call.run();
        old.forEach(SimulatedNode::restoreDisk);
        world.run(A_WHILE);
        cut.mend();
        heal();
    }

    /** The third replica is down during the call. The operator then does what the status advises. */
    private void loseTwoDisksAfter(Runnable call) {
        SimulatedNode survivor = follower();
        survivor.crash();
        call.run();
        westWithout(survivor).forEach(SimulatedNode::destroy);
        heal();
        List<String> destroyed =
                westWithout(survivor).stream().map(SimulatedNode::name).toList();
        assertThat(override(new OverrideConsent(destroyed, false)))
                .asString()
                .contains("Refused", "lose the calls", "--accept-data-loss");
        assertThat(override(OverrideConsent.TO_LOSS)).isEqualTo(new AdminReply.Done());
        world.run(A_WHILE);
    }

    private AdminReply override(OverrideConsent consent) {
        return world.await(world.operator("east").override(KERNEL, consent));
    }

    /** It would be right to refuse an override, and to leave a call unanswered. */
    private void callBothSidesOfACutAfterOverriding(List<String> sides) {
        // A cut parts only the hosts that there are when it is made.
        List<AdminClient> operators = sides.stream().map(world::operator).toList();
        Client western = clientOn(KERNEL, "west");
        Client eastern = clientOn(KERNEL, "east");
        Cut cut = world.isolate("west");
        world.run(A_WHILE);
        operators.forEach(operator -> world.await(operator.ask(new AdminRequest.OverrideGate(KERNEL))));
        world.run(A_WHILE);
        add("in the west", western);
        add("in the east", eastern);
        cut.mend();
        heal();
    }

    /** The west saves a send to the east, and meets the fault before that has left. */
    private List<String> arrivalsAfter(Runnable fault) {
        Client eastern = clientOn(0, "east");
        Book payee = create(eastern, "payee", 0);
        Client western = clientOn(KERNEL, "west");
        Book to = western.await(western.lookup("payee", Book.class));
        Cut cut = world.isolate("west");
        if (world.runUntil(western.lookup(NAME, Book.class).send("paid", to)::succeeded, A_WHILE)) {
            confirmed.add("paid");
        }
        fault.run();
        world.run(A_WHILE);
        cut.mend();
        heal();
        return eastern.await(payee.entries());
    }

    private void add(String entry) {
        add(entry, clientOn(KERNEL, "west"));
    }

    /** The client leaves, so that it is no witness. */
    private void add(String entry, Client client) {
        if (world.runUntil(client.lookup(NAME, Book.class).add(entry)::succeeded, A_WHILE)) {
            confirmed.add(entry);
            client.close();
        }
    }

    private long idFrom(long least) {
        try (Client client = clientOn(KERNEL, "west")) {
            return client.await(client.lookup(NAME, Book.class).idFrom(least));
        }
    }

    private List<String> entries() {
        try (Client client = clientOn(KERNEL, "west")) {
            return client.await(client.lookup(NAME, Book.class).entries());
        }
    }

    private void assertStoppedAndNamed() {
        Health health = new Operator(world, "east").health();
        assertThat(health.lead(KERNEL)).isNull();
        assertThat(health.problems()).anyMatch(problem -> problem.matches("kernel 3 .*has lost history.*"));
        assertThat(health.lead(0)).isNotNull();
    }

    private void heal() {
        world.heal();
        world.run(A_WHILE);
    }

    private Cut cutOff(SimulatedNode node) {
        return cutOff(node, node);
    }

    private Cut cutOff(SimulatedNode node, SimulatedNode stillReached) {
        return world.network()
                .partition(
                        List.of(node.host()),
                        world.hosts().stream()
                                .filter(host -> host != node.host() && host != stillReached.host())
                                .toList());
    }

    private SimulatedNode follower() {
        return westWithout(world.leaderOf(KERNEL)).getLast();
    }

    private List<SimulatedNode> westWithout(SimulatedNode one) {
        return world.nodesIn("west").stream().filter(node -> node != one).toList();
    }

    private Client clientOn(int kernel, String region) {
        return world.clientProcess("caller-" + clients++, region, options -> options.onKernel(kernel))
                .client();
    }

    private static Book create(Client client, String name, int kernel) {
        return client.await(
                client.create(name, Book.class, Blueprint.of(Ledger.class).onKernel(kernel)));
    }

    private static Map<SimulatedNode, Image> saveDisks(List<SimulatedNode> nodes) {
        Map<SimulatedNode, Image> disks = new LinkedHashMap<>();
        nodes.forEach(node -> disks.put(node, node.saveDisk()));
        return disks;
    }
}
