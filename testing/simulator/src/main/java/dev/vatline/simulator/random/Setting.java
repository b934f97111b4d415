package dev.vatline.simulator.random;

import dev.vatline.base.Versions;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.log.LogTuning;
import dev.vatline.node.Tuning;
import dev.vatline.node.peer.Crowding;
import dev.vatline.oracle.program.Temperament;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Everything that decides one random run.
 *
 * @param isTimed whether it has fixed delays and no faults, so that the oracle can also check when each call arrives
 */
public record Setting(
        long seed,
        int regions,
        int nodesPerRegion,
        int replicas,
        int vats,
        int clients,
        Set<Fault> faults,
        Set<Chore> chores,
        Temperament temperament,
        boolean isTimed) {
    static final Duration TIMED_DELAY = Duration.ofMillis(40);
    private static final int TIMED_EVERY = 10;
    private static final int OPERATED_EVERY = 3;
    private static final int ABANDONING_EVERY = 13;
    private static final int SPREAD_LOSS_EVERY = 17;
    private static final Tuning HASTY = new Tuning(Settings.DEFAULT, 200, 1000, 32, true, 100);

    /** Programs this slow are still busy when elections end and damaged nodes come back. */
    private static final int SLOW_PACE_MILLIS = 700;

    /** So many nodes in one region pace their questions about the time. */
    static final int LARGE_REGION = 11;

    private static final long QUICK_TURN_NANOS = 200_000;
    static final long STALL_NANOS = 8_000_000_000L;
    private static final long SLOW_TURN_NANOS = 20_000_000;

    private static final Caps LOW_SOFT_LIMIT = new Caps(1000, Long.MAX_VALUE, Long.MAX_VALUE, 10_000, 100_000);
    private static final Caps LOW_CAPS = new Caps(2000, 4000, Long.MAX_VALUE, 50_000, 100_000);
    private static final List<String> REGIONS = List.of("east", "west", "south");

    /** Without a number of nodes, the seed chooses from two to nine. They fill as many regions as they evenly can. */
    public static Setting of(long seed, OptionalInt nodes) {
        SplittableRandom dice = new SplittableRandom(~seed);
        if (seed % TIMED_EVERY == 0 && nodes.isEmpty()) {
            Temperament calm = Temperament.of(seed).without(Temperament.Habit.FAILURES);
            return new Setting(seed, 3, dice.nextInt(1, 3), 1, dice.nextInt(3, 7), 0, Set.of(), Set.of(), calm, true);
        }
        int count = nodes.orElse(new int[] {2, 3, 3, 3, 3, 3, 4, 6, 6, 9}[dice.nextInt(10)]);
        int replicas = count >= 3 && dice.nextInt(4) > 0 ? 3 : 1;
        int regions = count % 3 == 0 ? 3 : count % 2 == 0 && count != 4 ? 2 : 1;
        if (count == 3 && replicas == 3 && dice.nextBoolean()) {
            regions = 1;
        }
        Set<Fault> faults = EnumSet.allOf(Fault.class);
        int percent = dice.nextBoolean() ? 80 : 30;
        faults.removeIf(_ -> dice.nextInt(100) >= percent);
        Temperament temperament = Temperament.of(seed);
        if (dice.nextInt(4) == 0) {
            temperament = temperament.withPace(temperament.ticks(), SLOW_PACE_MILLIS);
        }
        int vats = Math.max(2, Math.min(count, 3) + dice.nextInt(3) + (count > 9 ? count / 2 : 0));
        int clients = dice.nextInt(3);
        if (seed % ABANDONING_EVERY == 5 && nodes.isEmpty()) {
            if (seed / ABANDONING_EVERY % SPREAD_LOSS_EVERY == 0) {
                return abandoningSpread(seed);
            }
            boolean isReplicated = dice.nextInt(6) == 0;
            return new Setting(
                    seed,
                    3,
                    isReplicated ? 3 : dice.nextInt(1, 3),
                    isReplicated ? 3 : 1,
                    dice.nextInt(4, 8),
                    clients,
                    faults,
                    EnumSet.of(Chore.ABANDON),
                    dice.nextBoolean() ? temperament.withPace(temperament.ticks(), SLOW_PACE_MILLIS) : temperament,
                    false);
        }
        Set<Chore> chores = EnumSet.complementOf(EnumSet.of(
                Chore.ABANDON,
                Chore.ARCHIVE,
                Chore.PAUSE,
                Chore.UPGRADE,
                Chore.GO_ON,
                Chore.GATHER,
                Chore.DISTURB_CLOCKS,
                Chore.CALL_SERVICE,
                Chore.POST_WITH_KEYS,
                Chore.GROW_TO_SIX,
                Chore.EMIT,
                Chore.BREAK_LANES,
                Chore.SHARE,
                Chore.BALANCE,
                Chore.CUT,
                Chore.STAND_BY,
                Chore.RUN_SHORT,
                Chore.WIDEN_MAP));
        boolean isOperated = dice.nextInt(OPERATED_EVERY) == 0;
        chores.removeIf(_ -> !isOperated || dice.nextBoolean());
        if (clients > 0) {
            chores.remove(Chore.BACK_UP); // What a client did is not in a backup.
        }
        return new Setting(seed, regions, count / regions, replicas, vats, clients, faults, chores, temperament, false);
    }

    /** The seed's faults and programs, on three regions that each have one replica of every kernel. */
    public static Setting spread(long seed) {
        int nodesPerRegion = new SplittableRandom(seed * 47).nextInt(1, 3);
        Setting usual = of(seed, OptionalInt.of(3 * nodesPerRegion));
        return new Setting(
                seed,
                3,
                nodesPerRegion,
                3,
                usual.vats,
                usual.clients,
                usual.faults,
                usual.chores,
                usual.temperament,
                false);
    }

    /**
     * The seed's programs, slowed down, in a run that {@linkplain Chore#DISTURB_CLOCKS disturbs clocks}. No other clock is wrong.
     */
    public static Setting disturbingClocks(long seed) {
        if (seed % 8 == 5) {
            return disturbingClocks(seed, seed % 64 == 61 ? 3 * LARGE_REGION : LARGE_REGION);
        }
        return disturbingClocks(seed, seed % 4 == 3 ? 9 : new SplittableRandom(seed * 67).nextInt(2, 7));
    }

    static Setting disturbingClocks(long seed, int nodes) {
        Setting usual = of(seed, OptionalInt.of(nodes));
        Set<Fault> faults = EnumSet.complementOf(EnumSet.of(Fault.CLOCK_JUMP, Fault.WRONG_CLOCK));
        faults.retainAll(usual.faults);
        Temperament slow = usual.temperament.withPace(2 * usual.temperament.ticks(), SLOW_PACE_MILLIS);
        return new Setting(
                seed,
                usual.regions,
                usual.nodesPerRegion,
                usual.replicas,
                usual.vats,
                usual.clients,
                faults,
                Set.of(Chore.DISTURB_CLOCKS),
                slow,
                false);
    }

    /**
     * The seed's faults and programs with six replicas, in three regions or now and then in one. One cluster in four begins with
     * three, and one in four has its vats {@linkplain Chore#GATHER gathered}.
     */
    public static Setting withSixReplicas(long seed) {
        SplittableRandom dice = new SplittableRandom(seed * 83);
        boolean isGathered = dice.nextInt(4) == 0;
        Setting usual = isGathered ? gathered(seed) : of(seed, OptionalInt.of(6));
        int regions = !isGathered && dice.nextInt(5) == 0 ? 1 : 3;
        Set<Chore> chores = EnumSet.complementOf(EnumSet.of(Chore.CONVERT));
        chores.retainAll(usual.chores);
        boolean grows = dice.nextInt(4) == 0;
        if (grows) {
            chores.add(Chore.GROW_TO_SIX);
        }
        // A restore would need the growth in its plan, and only version 6 founds six.
        chores.remove(grows ? Chore.BACK_UP : Chore.RAISE);
        return new Setting(
                seed,
                regions,
                isGathered ? 3 : 6 / regions + dice.nextInt(2),
                grows ? 3 : 6,
                usual.vats,
                usual.clients,
                usual.faults,
                chores,
                usual.temperament,
                false);
    }

    /** As {@link #spread}, with longer programs whose vats are {@linkplain Chore#GATHER gathered}. */
    public static Setting gathered(long seed) {
        Setting usual = spread(seed);
        SplittableRandom dice = new SplittableRandom(seed * 53);
        Set<Chore> chores = EnumSet.of(Chore.GATHER);
        chores.addAll(usual.chores);
        chores.remove(Chore.CONVERT);
        Temperament longer = usual.temperament.withPace(dice.nextInt(10, 25), dice.nextInt(20, 150));
        return new Setting(seed, 3, 3, 3, dice.nextInt(4, 7), usual.clients, usual.faults, chores, longer, false);
    }

    /** The seed's faults and habits, in a run that abandons and {@linkplain Chore#GO_ON goes on}, with programs that last. */
    public static Setting abandoning(long seed) {
        Setting usual = of(seed, OptionalInt.of(6));
        SplittableRandom dice = new SplittableRandom(seed * 61);
        boolean isReplicated = seed % 25 == 0;
        return new Setting(
                seed,
                3,
                isReplicated ? 3 : dice.nextInt(1, 3),
                isReplicated ? 3 : 1,
                dice.nextInt(4, 8),
                usual.clients,
                usual.faults,
                EnumSet.of(Chore.ABANDON, Chore.GO_ON, Chore.MOVE_VATS),
                usual.temperament.withPace(dice.nextInt(10, 25), dice.nextInt(600, 1800)),
                false);
    }

    /** As {@link #abandoning}, with all six replicas of each kernel in its own region. */
    public static Setting abandoningSix(long seed) {
        Setting usual = abandoning(seed);
        return new Setting(
                seed, 3, 6, 6, usual.vats, usual.clients, usual.faults, usual.chores, usual.temperament, false);
    }

    /** As {@link #abandoning}, with spread kernels that are lost while they run ahead. */
    public static Setting abandoningSpread(long seed) {
        Setting usual = of(seed, OptionalInt.of(9));
        SplittableRandom dice = new SplittableRandom(seed * 71);
        Set<Chore> chores = EnumSet.of(Chore.ABANDON, Chore.GATHER);
        if (dice.nextInt(3) == 0) {
            chores.addAll(Set.of(Chore.GO_ON, Chore.MOVE_VATS));
        }
        Temperament lasting = usual.temperament.withPace(dice.nextInt(15, 30), dice.nextInt(600, 1200));
        return new Setting(seed, 3, 3, 3, dice.nextInt(4, 7), usual.clients, usual.faults, chores, lasting, false);
    }

    /** This run, with its vats moving all the time. */
    public Setting withMoves() {
        return withChore(Chore.MOVE_VATS);
    }

    /** This run, with a service and keyed POSTs beside its programs. */
    public Setting withServices() {
        return withChore(Chore.CALL_SERVICE).withChore(Chore.POST_WITH_KEYS);
    }

    /** This run, with lanes that break beside its programs. Where it {@linkplain #withCuts cuts}, only its other services have lanes. */
    public Setting withLanes() {
        return chores.contains(Chore.CUT) ? this : withChore(Chore.BREAK_LANES);
    }

    /** This run, with topics beside its programs. */
    public Setting withEvents() {
        return withChore(Chore.EMIT);
    }

    /** This run, with a program beside its own that is upgraded in stages. */
    public Setting withVersions() {
        return withChore(Chore.UPGRADE);
    }

    /** This run, with a rate, deadlines and a shared service beside its programs. */
    public Setting withSharing() {
        return withChore(Chore.SHARE);
    }

    /** This run, with a map that grows to six as a real cluster's does. The losses of a run that abandons are aimed at a map of three. */
    public Setting withWideningMap() {
        return isTimed || replicas != 3 || chores.contains(Chore.ABANDON) ? this : withChore(Chore.WIDEN_MAP);
    }

    /** This run, with its backup taken from an archive, if it has one and begins at a version that can be archived. */
    public Setting withArchive() {
        return chores.contains(Chore.BACK_UP) && !chores.contains(Chore.RAISE) ? withChore(Chore.ARCHIVE) : this;
    }

    /** This run, with nodes that are short of processor time, bandwidth or quick disks. */
    public Setting withScarcity() {
        return withChore(Chore.RUN_SHORT);
    }

    /** This run, with a pause of some vats. */
    public Setting withPause() {
        return withChore(Chore.PAUSE);
    }

    /** This run, with a restore. What a client did is not in a backup, and a growth would not be in the restore's plan. */
    Setting withBackup() {
        boolean grows = chores.contains(Chore.GROW_TO_SIX);
        Set<Chore> more = EnumSet.of(Chore.BACK_UP);
        more.addAll(chores);
        more.removeAll(grows ? Set.of(Chore.GROW_TO_SIX, Chore.RAISE) : Set.of());
        return new Setting(
                seed, regions, nodesPerRegion, grows ? 6 : replicas, vats, 0, faults, more, temperament, false);
    }

    /** This run, from the oldest version. That cannot found six replicas, so they come after the raise, and with no restore. */
    Setting withRaise() {
        Set<Chore> more = EnumSet.of(Chore.RAISE);
        more.addAll(chores);
        if (replicas == 6) {
            more.add(Chore.GROW_TO_SIX);
            more.remove(Chore.BACK_UP);
        }
        return new Setting(
                seed, regions, nodesPerRegion, Math.min(replicas, 3), vats, clients, faults, more, temperament, false);
    }

    /** This run, with connections that are cut. A cut ends a client, so it has none but its director. */
    Setting withCuts() {
        return with(Math.min(vats, 5), 0, faults, temperament).withChore(Chore.CUT);
    }

    Setting withChore(Chore chore) {
        Set<Chore> more = EnumSet.of(chore);
        more.addAll(chores);
        return new Setting(seed, regions, nodesPerRegion, replicas, vats, clients, faults, more, temperament, false);
    }

    Setting withPace(int ticks, int paceMillis) {
        return with(vats, clients, faults, temperament.withPace(ticks, paceMillis));
    }

    /** Whether it loses {@linkplain DoomedPair pairs of nodes}, since its kernels would outlive a region. */
    boolean losesPairs() {
        return chores.containsAll(Set.of(Chore.ABANDON, Chore.GATHER));
    }

    /** Whether a survivor restarts well after a pair's loss. A bug or a stall meanwhile would be a second failure. */
    boolean restartsAfterALoss() {
        return seed % 3 == 2 && !hasBugs() && !hasSlowTurns();
    }

    boolean retiresKernels() {
        return chores.contains(Chore.MOVE_VATS) && seed % 2 == 1;
    }

    /** A cut ends a client, so such a run has none but its director, and no {@link LaneTraffic}. */
    boolean isCut() {
        return chores.contains(Chore.CUT)
                || (isPaced() && clients == 0 && vats <= 5 && seed % 8 == 0 && !chores.contains(Chore.BREAK_LANES));
    }

    boolean isPaced() {
        return chores.contains(Chore.CUT) || (seed % 4 == 0 && !isTimed);
    }

    /** Whether its programs have {@link Bugs}. */
    boolean hasBugs() {
        return seed % 11 < 3 && !isTimed;
    }

    /** Slow turns end a driver's steps early, and have it put brief work first. */
    boolean hasSlowTurns() {
        return seed % 7 < 2 && !isTimed;
    }

    /** Whether second processes are started under nodes' names. A region that is lost must not live on in one. */
    boolean hasTwins() {
        return seed % 9 == 4 && replicas > 1 && !chores.contains(Chore.ABANDON);
    }

    /** Whether the faults end with a blackout, after which no node's volume is mounted at first. */
    boolean hasUnmountedStart() {
        return faults.contains(Fault.BLACKOUT) && seed % 7 == 3;
    }

    /** Whether the faults end with nodes that start on old folders while the map is down. */
    boolean hasOldStart() {
        return faults.contains(Fault.BLACKOUT) && seed % 7 == 5 && !chores.contains(Chore.ABANDON);
    }

    /** How many replicas the cluster has in the end. An operator gives it any further ones among the faults. */
    int finalReplicas() {
        return chores.contains(Chore.GROW_TO_SIX) ? 6 : growsToThree() ? 3 : replicas;
    }

    /** A restore would need that in its plan. */
    private boolean growsToThree() {
        return replicas == 1
                && (nodesPerRegion >= 3 || regions == 3)
                && seed % 4 < 3
                && !chores.isEmpty()
                && Stream.of(Chore.BACK_UP, Chore.ABANDON, Chore.DISTURB_CLOCKS).noneMatch(chores::contains);
    }

    /** How many zones a region has. Two cannot keep a majority out of both. */
    int zones() {
        return new int[] {0, 0, 0, 2, 3, 3}[new SplittableRandom(seed * 79).nextInt(6)];
    }

    /** Whether the founders get their zones only among the faults. A restore would need them in its plan. */
    boolean getsZonesLate() {
        return zones() > 0
                && seed % 2 == 1
                && !chores.isEmpty()
                && !chores.contains(Chore.BACK_UP)
                && !chores.contains(Chore.ABANDON);
    }

    boolean hasFiniteProcessors() {
        return ((seed % 7 == 1 || seed % 7 == 2) && !isTimed) || chores.contains(Chore.RUN_SHORT);
    }

    /** Whether kernels ask for gaps between their packets, as they otherwise do only under far more load than a run has. */
    boolean hasPacketGaps() {
        return seed % 11 == 5;
    }

    /** Whether turns wait for their rows, as they otherwise do only with more rows than memory. */
    boolean hasColdDisks() {
        return seed % 5 == 2 && !isTimed;
    }

    /** A few stall their loop for longer than an election takes, or than it is excused. A {@link Scarcity} would make that minutes. */
    private long longestTurnNanos(SplittableRandom dice, boolean mayStall) {
        if (seed % 2 == 0 && dice.nextInt(200) == 0 && mayStall && !chores.contains(Chore.RUN_SHORT)) {
            return STALL_NANOS;
        }
        return dice.nextInt(4) == 0 ? SLOW_TURN_NANOS : QUICK_TURN_NANOS;
    }

    boolean hasTraffic() {
        return Operator.TRAFFIC.stream().anyMatch(kind -> chores.contains(kind.getKey()));
    }

    /** How much slower than usual its {@link Traffic} acts, so that some lasts until a loss has been repaired. */
    int trafficStretch() {
        return chores.contains(Chore.ABANDON) ? new int[] {1, 3, 8}[new SplittableRandom(seed * 137).nextInt(3)] : 1;
    }

    Duration faultGap(SplittableRandom dice) {
        return Duration.ofMillis(dice.nextInt(30, 400)).multipliedBy(chores.contains(Chore.GATHER) ? 5 : 1);
    }

    int kernelOf(int vat, int kernels, SplittableRandom dice) {
        if (chores.contains(Chore.GATHER) && vat != 3) {
            return vat % nodesPerRegion + (losesPairs() ? nodesPerRegion : 0);
        }
        return kernels <= 3 ? vat % kernels : dice.nextInt(kernels);
    }

    boolean otherRegionsConfirmTime() {
        return chores.contains(Chore.DISTURB_CLOCKS) && regions > 2 && new SplittableRandom(seed * 79).nextBoolean();
    }

    List<String> regionNames() {
        return REGIONS.subList(0, regions);
    }

    Plan plan(BooleanSupplier mayStall) {
        SplittableRandom dice = new SplittableRandom(seed * 31);
        Plan plan = World.plan()
                .seed(seed)
                .programs(Player.class.getClassLoader())
                .regions(regionNames().toArray(String[]::new))
                .nodesPerRegion(nodesPerRegion)
                .zones(getsZonesLate() ? 0 : zones())
                .replicas(replicas)
                .kernelsPerNode(regions * nodesPerRegion <= 3 && dice.nextInt(5) == 0 ? 2 : 1);
        if (replicas > 1
                && regions == 3
                && (!chores.contains(Chore.ABANDON) || losesPairs())
                && (nodesPerRegion < finalReplicas() || chores.contains(Chore.GATHER) || dice.nextInt(4) == 0)) {
            plan.spreadReplicas().separateFollowers(new SplittableRandom(seed * 97).nextInt(3) == 0);
        }
        if (!chores.contains(Chore.WIDEN_MAP)) {
            plan.mapOfThree();
        }
        if (hasUnmountedStart()) {
            plan.foundedByInit();
        }
        if (chores.contains(Chore.RAISE)) {
            plan.clusterVersion(Versions.OF_RELEASE.oldest());
        }
        if (isTimed) {
            plan.delays(TIMED_DELAY, TIMED_DELAY).instantDisks().kernelsPerNode(1);
        } else if (dice.nextInt(3) > 0) {
            plan.logTuning(chores.contains(Chore.ARCHIVE) ? LogTuning.TINY.retaining(2 << 20) : LogTuning.TINY);
        }
        if (chores.contains(Chore.GATHER) && dice.nextBoolean()) {
            plan.syncTimes(Duration.ofNanos(100_000), Duration.ofMillis(8));
        }
        if (hasSlowTurns() || chores.contains(Chore.BALANCE) || chores.contains(Chore.RUN_SHORT)) {
            SplittableRandom times = new SplittableRandom(seed * 41);
            plan.turnTimes(turn -> switch (turn.vatName()) {
                case String name when name.startsWith(HotVats.PREFIX) -> HotVats.TURN;
                case String name when name.startsWith(Scarcity.PREFIX) -> Scarcity.TURN;
                default ->
                    Duration.ofNanos(
                            hasSlowTurns() ? times.nextLong(longestTurnNanos(times, mayStall.getAsBoolean())) : 0);
            });
        }
        if (hasFiniteProcessors()) {
            plan.costs(Costs.TWO_CORES);
        }
        Tuning tuning = Stream.of(Chore.REBUILD, Chore.ABANDON, Chore.BALANCE).anyMatch(chores::contains)
                ? HASTY
                : Tuning.DEFAULT;
        if (chores.contains(Chore.ABANDON) && seed % 2 == 0) {
            // Copies in escrow save most of the frames whose loss would strand others.
            tuning = new Tuning(Settings.DEFAULT, 200, 1000, 32, false, 100);
        }
        if (!isTimed && regions * nodesPerRegion <= 3 && seed % 7 == 3) {
            tuning = tuning.withKernels(2);
        }
        if (losesPairs() || Stream.of(Chore.REBUILD, Chore.ABANDON).noneMatch(chores::contains)) {
            // Replicas that were rebuilt elsewhere could give a pair the map.
            tuning = tuning.withDeadAfterMillis(Tuning.DEFAULT.deadAfterMillis());
        }
        tuning =
                tuning.withRunningAhead(chores.contains(Chore.GATHER) || new SplittableRandom(seed * 73).nextBoolean());
        tuning = tuning.withSyncGapMillis(isTimed ? 0 : 10 * new SplittableRandom(seed * 89).nextInt(3));
        tuning = tuning.withOtherRegionsConfirmingTime(otherRegionsConfirmTime());
        plan.tuning(!isTimed && seed % 3 == 1 ? tuning.with(Crowding.Threshold.TINY) : tuning);
        Settings usual = Settings.DEFAULT;
        return plan.settings(new Settings(
                        dice.nextBoolean() ? 2 : usual.cachedRows(),
                        usual.lazyMillis(),
                        usual.resendMillis(),
                        usual.sessionMillis(),
                        usual.lastingSessionMillis(),
                        usual.idempotencyMillis())
                .withConvoyMessages(!isTimed && seed % 5 == 1 ? 1 : usual.convoyMessages())
                .withChunkBytes(!isTimed && seed % 3 == 1 ? 128 : usual.chunkBytes())
                .withBlobBytes(seed % 4 == 2 ? 8 : usual.blobBytes())
                .with(isCut() ? LOW_CAPS : isPaced() ? LOW_SOFT_LIMIT : Caps.DEFAULT));
    }

    List<Setting> smaller() {
        List<Setting> settings = new ArrayList<>();
        for (Fault fault : faults) {
            Set<Fault> fewer = EnumSet.copyOf(faults);
            fewer.remove(fault);
            settings.add(with(vats, clients, fewer, temperament));
        }
        for (Chore chore : chores) {
            Set<Chore> fewer = EnumSet.copyOf(chores);
            fewer.remove(chore);
            settings.add(new Setting(
                    seed, regions, nodesPerRegion, replicas, vats, clients, faults, fewer, temperament, isTimed));
        }
        if (clients > 0) {
            settings.add(with(vats, clients - 1, faults, temperament));
        }
        if (vats > 2) {
            settings.add(with(vats - 1, clients, faults, temperament));
        }
        temperament.milder().forEach(milder -> settings.add(with(vats, clients, faults, milder)));
        return settings;
    }

    private Setting with(int newVats, int newClients, Set<Fault> newFaults, Temperament newTemperament) {
        return new Setting(
                seed,
                regions,
                nodesPerRegion,
                replicas,
                newVats,
                newClients,
                newFaults,
                chores,
                newTemperament,
                isTimed);
    }
}
