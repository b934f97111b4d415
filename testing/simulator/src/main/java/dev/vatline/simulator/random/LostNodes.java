package dev.vatline.simulator.random;

import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.VatContents;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Zones;
import dev.vatline.oracle.Event;
import dev.vatline.platform.wire.ClusterMap.Standing;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Plays each {@link Loss} of a random run, and abandons its kernels. The lost nodes may come back as soon as the map has given
 * them up.
 */
final class LostNodes {
    private static final List<String> CAUSES = List.of("abandoned", "resolver was let go");
    private static final String REFUSAL = "was lost, and an operator has abandoned it";
    private static final String SURVIVOR = "east";
    private static final int MOST_ATTEMPTS = 120;
    private static final int MOST_OVERRIDES = 3;

    private final World world;
    private final Setting setting;
    private final Bugs bugs;
    private final SplittableRandom dice;
    private final SimulatedSalvage tools;
    private final @Nullable PromiseBreaker breaker;
    private final List<String> regions;
    private final int shelter;
    private final boolean goesOn;
    private final List<Event> repairedSpans = new ArrayList<>();
    private long firstAskedMillis = Long.MAX_VALUE;
    private long repairedMillis = Long.MAX_VALUE;
    private boolean mayKeepUnsureCalls;
    private boolean needsCalm;

    /** The map's only replica is in the first region. Three replicas outlive one region at a time. */
    LostNodes(World world, Setting setting, Recorder recorder, int shelter) {
        this.shelter = shelter;
        this.world = world;
        this.setting = setting;
        bugs = recorder.bugs;
        goesOn = setting.chores().contains(Chore.GO_ON);
        dice = new SplittableRandom(setting.seed() * 43);
        breaker = goesOn && setting.seed() % 3 == 0 ? new PromiseBreaker(world, recorder, setting.seed()) : null;
        tools = new SimulatedSalvage(world, SURVIVOR);
        List<String> others = dice.nextBoolean() ? List.of("west", "south") : List.of("south", "west");
        regions = others.subList(0, setting.replicas() == 1 && dice.nextInt(goesOn ? 2 : 4) == 0 ? 2 : 1);
    }

    /** Replicas may have moved among the faults, so a pair that now has the shelter's is passed over. */
    private Loss lossOf(String region) {
        if (!setting.losesPairs()) {
            return new DoomedRegion(world, region, dice, goesOn);
        }
        int rank = region.equals("west") ? 1 : 2;
        boolean hasShelter = world.map().kernel(shelter).holders().stream()
                .map(world.map()::nameOf)
                .toList()
                .containsAll(List.of("west-" + rank, "south-" + rank));
        return new DoomedPair(world, hasShelter ? 3 - rank : rank, dice, setting.restartsAfterALoss());
    }

    /** Comes among the faults, and ends them. It runs {@code justBefore} before the first loss. */
    void play(Runnable justBefore) {
        for (String region : regions) {
            awaitSoundReplicas();
            if (region.equals(regions.getFirst())) {
                justBefore.run();
            }
            Loss loss = lossOf(region);
            abandon(loss);
            breakSome();
            if (goesOn && dice.nextInt(3) == 0) {
                stopHalfWay();
                breakSome();
            }
            for (int attempt = dice.nextInt(3); attempt > 0; attempt--) {
                world.injectFaults(setting.faults(), Duration.ofMillis(dice.nextInt(300, 4000)));
                salvage();
                heal(loss);
            }
            if (goesOn && dice.nextInt(4) > 0) {
                finishRepairs();
                goOn(loss);
            }
        }
        finishRepairs();
        if (goesOn) {
            // A region that heard only of the first loss would wait for its repairs for ever.
            world.heal();
        }
    }

    /** The times in which no kernel awaited repairs. */
    List<Event> repairedSpans() {
        endRepairedSpan(Long.MAX_VALUE);
        return repairedSpans;
    }

    /**
     * What the oracle must know, given each vat's {@linkplain VatMover#stays stays}. After any move, a vat's answers go by way of
     * its birth kernel, so it depends on that one until the repair. One that survived had left by then, even if its mover never heard so.
     */
    List<Event> describe(
            Map<String, Map<Integer, Long>> stays, Map<String, Integer> births, Map<String, Integer> homes) {
        Map<String, Long> leftMillis = new TreeMap<>();
        births.forEach((vat, kernel) -> {
            if (kernel >= 0 && world.map().isAbandoned(kernel)) {
                leftMillis.put(vat, repairedMillis);
            }
        });
        stays.forEach((vat, kernels) -> kernels.forEach((kernel, millis) -> {
            if (kernel >= 0 && world.map().isAbandoned(kernel)) {
                leftMillis.merge(vat, millis, Math::max);
            }
        }));
        homes.forEach((vat, kernel) -> {
            if (kernel >= 0 && !world.map().isAbandoned(kernel)) {
                leftMillis.computeIfPresent(vat, (_, millis) -> Math.min(millis, repairedMillis));
            }
        });
        List<Event> events = new ArrayList<>();
        events.add(new Event.MayBeLost(leftMillis.keySet(), firstAskedMillis, CAUSES));
        leftMillis.forEach((vat, millis) -> {
            if (millis < Long.MAX_VALUE) {
                events.add(new Event.Escaped(vat, millis));
            }
        });
        return events;
    }

    /** Comes at rest. Every surviving vat must have its name, and after a renewal nothing may be left of the loss. */
    void check(Set<String> survivors) {
        tools.assertFinished(false);
        tools.start().run(true);
        tools.assertFinished(true);
        tools.start().run(true);
        world.assertTablesEmpty();
        if (!tools.start().survey(true).repairs().isEmpty()) {
            throw world.failure("repairs never end: " + tools.start().survey(true));
        }
        Client client = world.client(SURVIVOR);
        for (String vat : survivors) {
            var _ = client.await(client.lookup(vat, Performer.class));
        }
        if (goesOn) {
            world.kernelIds().forEach(kernel -> visit(kernel, survivors));
        }
        diagnose(survivors);
    }

    /** An operator's questions are answered, though ids may name lost kernels. */
    private void diagnose(Set<String> survivors) {
        Probe probe = new Probe(world.operator(SURVIVOR), world::await, (_, _) -> {});
        var _ = Cycles.find(probe, new Cycles.Search(dice.nextLong(), Long.MAX_VALUE), 1);
        for (String vat : survivors) {
            var _ = VatContents.of(probe, vat, new VatContents.Selection(1, Names.NONE, Names.NONE));
        }
    }

    /** Each kernel has its own idea of where a vat is. */
    private void visit(int kernel, Set<String> survivors) {
        try (Client visitor = world.clientProcess("visitor-" + kernel, SURVIVOR, options -> options.onKernel(kernel))
                .client()) {
            for (String vat : survivors) {
                visitor.await(
                        visitor.await(visitor.lookup(vat, Performer.class)).knock());
            }
        }
    }

    private void breakSome() {
        if (breaker != null) {
            breaker.breakSome();
        }
    }

    private void stopHalfWay() {
        try {
            tools.runFirstRepairs();
        } catch (BackupException failed) {
            world.trace().note(String.valueOf(failed.getMessage()));
        }
        world.run(Duration.ofMillis(dice.nextInt(5000)));
    }

    private void finishRepairs() {
        for (int attempt = 0; !salvage(); attempt++) {
            if (mayKeepUnsureCalls && attempt == MOST_ATTEMPTS / 2) {
                // The map has in fact lost nothing, so every check still holds.
                var keep = new AdminRequest.Amend(new MetadataChange.Abandon(List.of(), "", Optional.of(true)));
                insist(_ -> world.await(world.operator(SURVIVOR).ask(keep)));
            }
            pause(attempt, "the abandoned kernels were never repaired");
        }
    }

    private void goOn(Loss loss) {
        if (dice.nextBoolean()) {
            String name = "after-" + loss.name();
            world.startNode(name, SURVIVOR);
            MetadataChange add = new MetadataChange.Add(
                    name, SURVIVOR, Zones.inTurn(world.nodes().size(), setting.zones()), Host.addressOf(name));
            insist(_ -> world.await(world.operator(SURVIVOR).ask(new AdminRequest.Amend(add))));
        }
        if (dice.nextBoolean()) {
            world.injectFaults(setting.faults(), Duration.ofMillis(dice.nextInt(300, 4000)));
        }
        world.run(Duration.ofMillis(dice.nextInt(1000, 8000)));
        breakSome();
        heal(loss);
    }

    private void endRepairedSpan(long untilMillis) {
        if (repairedMillis < untilMillis) {
            repairedSpans.add(new Event.Repaired(repairedMillis, untilMillis, REFUSAL));
        }
        repairedMillis = Long.MAX_VALUE;
    }

    private void awaitSoundReplicas() {
        if (setting.replicas() > 1) {
            // The map outlives a region only if its other two replicas are sound.
            world.heal();
            boolean hasBugs = bugs.areActive();
            for (int attempt = 0; !isEveryReplicaSound(); attempt++) {
                if (attempt == MOST_ATTEMPTS / 2) {
                    // In a busy run, failed reads or stalls can stop one replica after another.
                    needsCalm = true;
                    bugs.setActive(false);
                    NewFolders.acceptForWholeMoves(world, world.operator(SURVIVOR));
                }
                pause(attempt, "some replicas never caught up");
            }
            bugs.setActive(hasBugs);
            needsCalm = false;
        }
    }

    /** Whether it has waited long for sound replicas, before a loss. */
    boolean needsCalm() {
        return needsCalm;
    }

    private void abandon(Loss loss) {
        loss.strike();
        endRepairedSpan(world.now().toEpochMilli());
        firstAskedMillis = Math.min(firstAskedMillis, world.now().toEpochMilli());
        insist(attempt -> {
            overrideLongWaits(loss, attempt);
            return tools.abandon(loss::abandonment);
        });
        mayKeepUnsureCalls |= loss instanceof DoomedPair pair && pair.followsRestartOfMap();
        heal(loss);
        for (int attempt = 0;
                setting.replicas() > 1
                        && world.map().nodes().stream().anyMatch(node -> node.standing() == Standing.DRAINING);
                attempt++) {
            overrideLongWaits(loss, attempt);
            pause(
                    attempt,
                    "the lost nodes were never removed: "
                            + world.nodes().getFirst().metadata().seats());
        }
    }

    /** A surviving group is overridden only if the {@link DoomedPair} explains its wait. Any other wait fails the run. */
    private void overrideLongWaits(Loss loss, int attempt) {
        if (attempt != MOST_ATTEMPTS / 2 || !(loss instanceof DoomedPair pair)) {
            return;
        }
        AdminClient operator = world.operator(SURVIVOR);
        if (world.await(operator.ask(new AdminRequest.Status())) instanceof AdminReply.Reports reports) {
            List<Integer> doomed = pair.abandonment(new Health(reports)).kernels();
            for (int group : pair.groupsThatMustWait(reports)) {
                if (!doomed.contains(group)) {
                    override(operator, group);
                }
            }
        }
    }

    /** A node that stalls twice in a few seconds seems to be cut off, so a refused operator repeats the command. */
    private void override(AdminClient operator, int group) {
        for (int left = MOST_OVERRIDES; left > 0; left--) {
            if (!(world.await(operator.ask(Operator.losslessOverride(world, group))) instanceof AdminReply.Refused)) {
                return;
            }
        }
    }

    /** A replica may not have heard that it has lost its vote, so its leader is asked too. */
    private boolean isEveryReplicaSound() {
        return world.nodes().stream().allMatch(SimulatedNode::hasCaughtUp)
                && world.nodes().stream()
                        .flatMap(node -> node.replicas().stream())
                        .allMatch(replica ->
                                replica.knowsLeader() && replica.lagging().isEmpty());
    }

    private void heal(Loss loss) {
        world.heal();
        if (dice.nextBoolean()) {
            loss.isolate();
        }
    }

    private boolean salvage() {
        try {
            tools.start().run(false);
            repairedMillis = Math.min(repairedMillis, world.now().toEpochMilli());
            return true;
        } catch (BackupException failed) {
            world.trace().note(String.valueOf(failed.getMessage()));
            return false;
        }
    }

    private void pause(int attempt, String problem) {
        if (attempt == MOST_ATTEMPTS) {
            throw world.failure(problem + ". These wait: "
                    + world.nodes().stream()
                            .flatMap(node -> node.replicas().stream()
                                    .filter(replica -> !replica.awaited().isEmpty())
                                    .map(replica -> replica.group() + " on " + node + ": " + replica.problem()))
                            .toList());
        }
        world.run(Duration.ofMillis(500));
    }

    private void insist(IntFunction<AdminReply> request) {
        for (int attempt = 0; ; attempt++) {
            AdminReply reply = request.apply(attempt);
            if (reply instanceof AdminReply.Done) {
                return;
            }
            pause(attempt, "the map never agreed: " + reply);
        }
    }
}
