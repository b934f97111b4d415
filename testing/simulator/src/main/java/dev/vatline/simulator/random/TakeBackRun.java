package dev.vatline.simulator.random;

import dev.vatline.api.Blueprint;
import dev.vatline.base.Decoder;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Settings;
import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.FaultSchedule;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.SimulationFailure;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A short run in which the kernels of the west run ahead, and lose batches that their neighbours have stored work on. Other
 * faults follow during the recovery. Logs are tiny, so checkpoints and snapshots meet the undecided batches, and some runs raise
 * the cluster's version meanwhile. In a {@linkplain #starved starved} run, the first fault is a {@link Starvation}.
 *
 * <p>At the end each region leads every kernel in turn, so that all replicas' rows are {@linkplain DigestedRows checked}. Each
 * courier must have had exactly the stamps that the others kept sending, and must have kept those that a client was shown.
 */
public final class TakeBackRun {
    /** What a run is meant to meet. */
    public enum Event {
        VOID,
        SNAPSHOT,
        RAISE
    }

    /** What a run met, and what went wrong in it. */
    public record Outcome(long seed, Set<Event> events, boolean hasRelievedLeader, Optional<String> failure) {}

    private static final String AHEAD = "west";

    /** With so many, and many calls, some packets wait for their commits and are taken along by early ones. */
    private static final int BUSY_KERNELS = 5;

    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int LAST_STOP_MILLIS = 250;
    private static final Duration UNTIL_STEADY = Duration.ofSeconds(11);
    private static final Duration POLL = Duration.ofMillis(100);

    /** Only a lost disk is left to {@link #prepareSnapshot}, since two at once would be more than the log survives. */
    private static final Set<Fault> SECOND_FAULTS =
            EnumSet.of(Fault.PARTITION, Fault.CRASH, Fault.POWER_LOSS, Fault.PAUSE, Fault.SLOW_DISK, Fault.FAILED_SYNC);

    private final SplittableRandom dice;
    private final Set<Event> events = EnumSet.noneOf(Event.class);
    private final boolean beginsOld;
    private final boolean isBusy;
    private final World world;
    private final Client client;
    private final List<Courier> couriers = new ArrayList<>();
    private final List<CompletableFuture<Long>> answers = new ArrayList<>();
    private final List<Cut> cuts = new ArrayList<>();
    private final Map<Integer, NavigableSet<Long>> tentativeIndexes = new HashMap<>();
    private boolean hasRelievedLeader;

    private TakeBackRun(long seed, boolean isStarved) {
        dice = new SplittableRandom(seed * 83);
        beginsOld = dice.nextInt(4) == 0;
        isBusy = !isStarved && seed % 8 == 5;
        Plan plan = World.plan()
                .seed(seed)
                .programs(Stamper.class.getClassLoader())
                .nodesPerRegion(isBusy ? BUSY_KERNELS : dice.nextInt(4) == 0 ? 3 : 2)
                .replicas(!beginsOld && seed % (isStarved ? 4 : 16) == 0 ? 6 : 3)
                .spreadReplicas()
                .separateFollowers(isStarved || new SplittableRandom(seed * 97).nextInt(3) == 0)
                .logTuning(LogTuning.TINY)
                .syncTimes(Duration.ofNanos(100_000), Duration.ofMillis(dice.nextBoolean() ? 1 : 8))
                .tuning(new Tuning(Settings.DEFAULT, 300, 60_000, 32, true, 100)
                        .withSyncGapMillis(10L * new SplittableRandom(seed * 89).nextInt(3))
                        .withRunningAhead(true))
                .clusterVersion(beginsOld ? Versions.V5 : Versions.V7)
                .wrapKernels((id, rows, programs, settings) -> {
                    CheckedRows checked = new CheckedRows(id, new DigestedRows(id, rows));
                    return checked.around(Kernel.open(id, checked, programs, settings));
                });
        world = (isStarved ? Starvation.prepare(plan) : plan).start();
        client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
    }

    public static Outcome of(long seed) {
        return of(seed, false);
    }

    /** It takes far longer than the others. */
    public static Outcome starved(long seed) {
        return of(seed, true);
    }

    private static Outcome of(long seed, boolean isStarved) {
        try {
            TakeBackRun run = new TakeBackRun(seed, isStarved);
            ScopedValue.where(Stamper.STAMPS, run.dice.split()).run(isStarved ? run::playStarved : run::play);
            return new Outcome(seed, run.events, run.hasRelievedLeader, Optional.empty());
        } catch (RuntimeException | AssertionError error) {
            StringWriter trace = new StringWriter();
            error.printStackTrace(new PrintWriter(trace));
            return new Outcome(seed, Set.of(), false, Optional.of(trace.toString()));
        }
    }

    private void play() {
        createCouriers();
        world.network().tap((_, _, packet) -> watch(packet));
        FaultSchedule faults = world.injectFaults(SECOND_FAULTS, Duration.ofSeconds(dice.nextBoolean() ? 2 : 60));
        faults.aimAtConsensus(dice.nextBoolean() ? 0 : 0.05);
        if (beginsOld && dice.nextInt(5) > 0) {
            raiseSoon();
        }
        load(dice.nextInt(350, 600));
        if (dice.nextInt(4) == 0) {
            prepareSnapshot();
        }
        strike();
        load(dice.nextInt(50, 400));
        world.run(Duration.ofMillis(dice.nextInt(LAST_STOP_MILLIS, 1500)));
        cuts.forEach(Cut::mend);
        world.heal();
        await("every answer", answers);
        checkEveryReplica();
        checkBooks();
    }

    private void playStarved() {
        createCouriers();
        Starvation starvation =
                new Starvation(world, dice.split(), world.nodesIn(AHEAD).size());
        world.network().tap((_, _, packet) -> watch(packet));
        world.run(UNTIL_STEADY);
        starvation.start();
        load(dice.nextInt(1500, 4000));
        world.injectFaults(SECOND_FAULTS, Duration.ofSeconds(dice.nextBoolean() ? 2 : 60))
                .aimAtConsensus(dice.nextBoolean() ? 0 : 0.05);
        if (beginsOld && dice.nextBoolean()) {
            raiseSoon();
        }
        load(dice.nextInt(3000, 8000));
        starvation.stop();
        world.heal();
        load(dice.nextInt(50, 1000));
        await("every answer", answers);
        starvation.check(PATIENCE);
        checkEveryReplica();
        checkBooks();
        hasRelievedLeader = starvation.hasHandedOver();
    }

    /** One on each kernel of the west, and a last one in the east. */
    private void createCouriers() {
        int regionNodes = world.nodesIn(AHEAD).size();
        for (int self = 0; self <= regionNodes; self++) {
            int kernel = self < regionNodes ? regionNodes + self : 1;
            couriers.add(client.create(
                    "courier-" + self,
                    Courier.class,
                    Blueprint.of(Stamper.class, self).onKernel(kernel)));
        }
        couriers.replaceAll(client::await);
        couriers.forEach(courier -> courier.meet(couriers));
        client.await(couriers.getFirst().books());
    }

    private void watch(byte[] packet) {
        if (!PeerMessage.isDatagram(packet) || !(PeerMessage.decode(packet) instanceof PeerMessage.Replication sent)) {
            return;
        }
        switch (Packets.decode(sent.packet())) {
            case Message.SnapshotPart _ -> events.add(Event.SNAPSHOT);
            case Message.Append append -> append.entries().forEach(entry -> watch(sent.group(), entry));
            default -> {}
        }
    }

    private void watch(int kernel, LogEntry entry) {
        if (entry.kind().compareTo(LogEntry.Kind.MEMBERS) > 0 && !isRaised()) {
            throw new AssertionError("kernel " + kernel + " has logged an entry that release 0.5.0 cannot read");
        }
        NavigableSet<Long> indexes = tentativeIndexes.computeIfAbsent(kernel, _ -> new TreeSet<>());
        if (entry.kind() == LogEntry.Kind.TENTATIVE) {
            indexes.add(entry.index());
        } else {
            indexes.remove(entry.index());
        }
        if (entry.kind() == LogEntry.Kind.DECISION
                && Objects.requireNonNullElse(indexes.lower(entry.index()), 0L)
                        > Decoder.whole(entry.payload(), Decoder::amount)) {
            events.add(Event.VOID);
        }
    }

    private boolean isRaised() {
        return !beginsOld
                || world.nodes().stream()
                        .anyMatch(node -> node.isUp() && node.metadata().clusterVersion() == Versions.V7);
    }

    private void raiseSoon() {
        AdminClient operator = world.operator("east");
        world.after(Duration.ofMillis(dice.nextInt(400)), () -> {
            var _ = operator.ask(new AdminRequest.Amend(new MetadataChange.Raise(Versions.V7)));
        });
    }

    private void load(int millis) {
        for (int passed = 0, gap; passed < millis; passed += gap) {
            int first = dice.nextInt(couriers.size() - 1);
            List<Integer> route = new ArrayList<>();
            for (int hops = dice.nextInt(1, 4), at = first; hops > 0; hops--) {
                int from = at;
                int stops = couriers.size() - (dice.nextInt(6) == 0 ? 0 : 1);
                at = (from + dice.nextInt(1, stops)) % stops;
                route.add(at == from ? (at + 1) % stops : at);
                at = route.getLast();
            }
            answers.add(client.future(couriers.get(first).carry(first, 0, route)));
            gap = dice.nextInt(1, isBusy ? 8 : 90);
            world.run(Duration.ofMillis(gap));
        }
    }

    /** A follower loses its disk, and so is sent a snapshot while its kernel has undecided batches. */
    private void prepareSnapshot() {
        SimulatedNode follower = world.nodesIn("south").getLast();
        follower.destroy();
        world.after(Duration.ofMillis(dice.nextInt(300)), follower::restart);
    }

    /** A leader's next batches reach only its neighbours, or the whole region stops with some of its batches on their way. */
    private void strike() {
        List<SimulatedNode> region = world.nodesIn(AHEAD);
        SimulatedNode victim = region.get(dice.nextInt(region.size()));
        List<Host> elsewhere = world.hosts().stream()
                .filter(host -> !host.region().equals(AHEAD))
                .toList();
        cuts.add(world.network().block(List.of(victim.host()), elsewhere));
        List<SimulatedNode> stopped = switch (dice.nextInt(4)) {
            case 0 -> List.of();
            case 1 -> List.of(victim);
            default -> region;
        };
        for (SimulatedNode node : stopped) {
            world.after(
                    Duration.ofMillis(dice.nextInt(20, LAST_STOP_MILLIS)),
                    dice.nextBoolean() ? node::crash : node::losePower);
        }
    }

    /** A node that has handed over leads no more, so the last region is left with every kernel. */
    private void checkEveryReplica() {
        poll("every replica to catch up", () -> world.nodes().stream().allMatch(SimulatedNode::hasCaughtUp));
        List<SimulatedNode> rest = new ArrayList<>(world.nodes());
        for (String region : List.of(AHEAD, "east")) {
            world.nodesIn(region).forEach(SimulatedNode::handOver);
            rest.removeAll(world.nodesIn(region));
            poll(
                    "the kernels to leave " + region,
                    () -> rest.stream().mapToInt(node -> node.drivers().size()).sum()
                            == world.nodes().size());
        }
    }

    private void poll(String what, BooleanSupplier condition) {
        for (long polls = PATIENCE.dividedBy(POLL); !condition.getAsBoolean(); polls--) {
            if (polls == 0) {
                throw inVain(what);
            }
            world.run(POLL);
        }
    }

    private void checkBooks() {
        List<Courier.Books> books = await(
                "the books",
                couriers.stream().map(courier -> client.future(courier.books())).toList());
        for (int from = 0; from < books.size(); from++) {
            for (int to = 0; to < books.size(); to++) {
                if (!books.get(from)
                        .sent()
                        .get(to)
                        .equals(books.get(to).received().get(from))) {
                    throw world.failure("courier %d has had other stamps than courier %d sent".formatted(to, from));
                }
            }
        }
        List<Long> kept =
                books.stream().flatMap(each -> each.shown().stream()).sorted().toList();
        if (!kept.equals(answers.stream().map(CompletableFuture::join).sorted().toList())) {
            throw world.failure("the client was shown other stamps than the couriers kept");
        }
        if (beginsOld && isRaised()) {
            events.add(Event.RAISE);
        }
    }

    private <T> List<T> await(String what, List<CompletableFuture<T>> futures) {
        CompletableFuture<Void> all = CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
        if (!world.runUntil(all::isDone, PATIENCE)) {
            throw inVain(what);
        }
        return futures.stream().map(CompletableFuture::join).toList();
    }

    private SimulationFailure inVain(String what) {
        StringBuilder text = new StringBuilder("waited in vain for " + what);
        for (SimulatedNode node : world.nodes()) {
            node.replicas().stream()
                    .filter(replica -> !replica.unreadiness().isEmpty())
                    .forEach(replica -> text.append("\n  %s, %s".formatted(node, replica)));
        }
        return world.failure(text.toString());
    }
}
