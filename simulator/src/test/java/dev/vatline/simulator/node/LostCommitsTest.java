package dev.vatline.simulator.node;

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
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The faults and commands that still lose confirmed calls. For those that no rule can prevent, see journal/losses-with-no-fix.md. */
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

    @Test
    @ExpectedToFail(value = "the disks look as they do after a power cut", withExceptions = AssertionError.class)
    void foldersThatGoBackAMomentDoNotServeWithoutACall() {
        goBackAMoment(3, () -> add("paid"));

        assertWaitsOrHasEveryCall();
    }

    @Test
    @ExpectedToFail(value = "the disk looks as it does after a power cut", withExceptions = AssertionError.class)
    void foldersThatGoBackAMomentDoNotServeWithoutALoneReplicasCall() {
        goBackAMoment(1, () -> add("paid"));

        assertWaitsOrHasEveryCall();
    }

    @Test
    @ExpectedToFail(value = "the replica that stayed up never had the call", withExceptions = AssertionError.class)
    void foldersThatGoBackAMomentDoNotServeBesideAReplicaThatLags() {
        start(World.plan());
        SimulatedNode lagging = follower();
        Map<SimulatedNode, Image> old = saveDisks(westWithout(lagging));
        Cut cut = cutOff(lagging);
        add("paid");
        old.forEach(SimulatedNode::restoreDisk);
        world.run(A_WHILE);
        cut.mend();
        heal();

        assertWaitsOrHasEveryCall();
    }

    @Test
    void noIdComesAgainFromFoldersThatGoBackAMoment() {
        AtomicLong given = new AtomicLong();
        // It takes more than a new session would skip by chance.
        goBackAMoment(3, () -> given.set(idFrom(idFrom(0) + 1_000_000)));

        assertThat(idFrom(given.get())).isNotEqualTo(given.get());
    }

    @Test
    @ExpectedToFail(value = "only the two lost disks had it", withExceptions = AssertionError.class)
    void aCallOutlivesTwoLostDisks() {
        start(World.plan());
        loseTwoDisksAfter(() -> add("paid"));

        assertThat(entries()).containsAll(confirmed);
    }

    @Test
    @ExpectedToFail(
            value = "nothing says which vats ran in the lost commits, so their whole kernel stops",
            withExceptions = AssertionError.class)
    void anUntouchedVatOutlivesALostCommitThatAnotherKernelSaw() {
        start(World.plan());
        Client peer = clientOn(0, "east");
        Book book = peer.await(peer.lookup(NAME, Book.class));
        Book untouched = create(peer, "untouched", KERNEL);
        peer.await(untouched.add("kept"));
        world.settle();
        loseTwoDisksAfter(() -> peer.await(book.add("paid")));

        var answer = peer.future(untouched.entries());
        world.run(Duration.ofMinutes(1));

        assertThat(answer)
                .as(
                        "its answer, while status says %s",
                        new Operator(world, "east").health().problems())
                .isCompletedWithValue(List.of("kept"));
    }

    @Test
    void oneVoterOfThreeThatIsCutOffConfirmsNothingAfterAnOverride() {
        start(World.plan().spreadReplicas());

        callBothSidesOfACutAfterOverriding(List.of("west"));

        assertThat(confirmed).containsExactly("in the east");
        assertThat(entries()).containsAll(confirmed);
    }

    @Test
    @ExpectedToFail(value = "neither side knows of the other's override", withExceptions = AssertionError.class)
    void anOverrideLosesNothingIfEachSideOfACutGetsOne() {
        start(World.plan().spreadReplicas());
        world.nodesIn("south").forEach(SimulatedNode::crash);
        world.run(A_WHILE);

        callBothSidesOfACutAfterOverriding(List.of("west", "east"));

        assertThat(entries()).containsAll(confirmed);
    }

    @Test
    @ExpectedToFail(value = "an override takes a silent replica for lost", withExceptions = AssertionError.class)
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
            assertThat(world.await(world.operator(side).override(KERNEL)))
                    .asString()
                    .contains("Refused", "answers this command");
        }

        world.nodesIn("west").forEach(SimulatedNode::crash);
        assertThat(world.await(world.operator("east").override(KERNEL))).isEqualTo(new AdminReply.Done());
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
        var _ = world.await(operator.override(KERNEL));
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
    @ExpectedToFail(value = "every copy of it was in that region", withExceptions = AssertionError.class)
    void aSavedSendOutlivesItsRegion() {
        start(World.plan());

        assertThat(arrivalsAfter(() -> world.nodesIn("west").forEach(SimulatedNode::destroy)))
                .containsAll(confirmed);
    }

    @Test
    @ExpectedToFail(value = "that disk had the only copy of it", withExceptions = AssertionError.class)
    void aSavedSendOutlivesALoneReplicasDisk() {
        start(World.plan().replicas(1));

        assertThat(arrivalsAfter(() -> world.leaderOf(KERNEL).destroy())).containsAll(confirmed);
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
        var _ = new Operator(world, "east")
                .ask(new AdminRequest.OverrideGate(KERNEL))
                .expect(AdminReply.Done.class);
        world.run(A_WHILE);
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

    private void assertWaitsOrHasEveryCall() {
        if (world.nodes().stream().flatMap(node -> node.drivers().stream()).anyMatch(each -> each.id() == KERNEL)) {
            assertThat(entries()).containsAll(confirmed);
        }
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
