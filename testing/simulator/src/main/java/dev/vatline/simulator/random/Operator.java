package dev.vatline.simulator.random;

import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.order.Survey;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.admin.UpgradeProgress;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Zones;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.TokenKey;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Does a run's {@link Chore}s, and demands that they all come to an end once the world has healed. */
final class Operator {
    private static final String SECRET = TokenKey.PREFIX + "secret";
    private static final String TOKEN = "doomed";
    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final int STOPS = 3;
    /** Longer than a clean stop can take. */
    private static final Duration STOPPING = Duration.ofSeconds(15);

    private static final Duration DEAD_FOR = Duration.ofSeconds(6);
    private static final Duration MOVING = Duration.ofSeconds(20);
    private static final Duration CALMING = Duration.ofSeconds(30);
    private static final Duration RESTARTING = Duration.ofSeconds(30);

    private static final int LONGEST_LEAD_MILLIS = 2500;
    static final List<Map.Entry<Chore, Function<Scene, Traffic>>> TRAFFIC = List.of(
            Map.entry(Chore.RUN_SHORT, Scarcity::new),
            Map.entry(Chore.CALL_SERVICE, ServiceTraffic::new),
            Map.entry(Chore.POST_WITH_KEYS, KeyedPosts::new),
            Map.entry(Chore.BREAK_LANES, NarrowLanes::new),
            Map.entry(Chore.EMIT, EventTraffic::new),
            Map.entry(Chore.UPGRADE, VersionTraffic::new),
            Map.entry(Chore.SHARE, SharingTraffic::new),
            Map.entry(Chore.BALANCE, HotVats::new));

    /** Where sessions and the {@link Outsider#REGISTRAR} outlive every loss. */
    final int safeKernel;

    private final World world;
    private final Setting setting;
    private final SplittableRandom dice;
    private final List<CompletableFuture<?>> unfinished = new ArrayList<>();
    private final List<Traffic> traffic = new ArrayList<>();
    private @Nullable SimulatedNode returning;
    private CompletableFuture<?> zoned = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> growth = CompletableFuture.completedFuture(null);
    private @Nullable VatMover mover;
    private @Nullable Landlord landlord;
    private @Nullable CompletableFuture<Void> raised;
    private @Nullable RetiringOperator retiring;

    Operator(World world, Setting setting) {
        this.world = world;
        this.setting = setting;
        dice = new SplittableRandom(setting.seed() * 37);
        safeKernel = RetiringOperator.shelter(world.map(), setting);
        if (drainsOnlyNode()) {
            world.startNode("heir", "east");
        }
    }

    /** Comes before the programs start. */
    void prepare() {
        if (has(Chore.MOVE_VATS)) {
            mover = new VatMover(
                    world,
                    world.clientProcess("mover", "east", this::configure).client(),
                    setting.seed(),
                    has(Chore.GO_ON));
        }
        if (has(Chore.GO_ON)) {
            world.await(amend(new MetadataChange.Limit(Landlord.ONE_BOX)));
            List<String> silent = world.await(admin().awaitMap(AdminClient.ELECTION_PATIENCE));
            if (!silent.isEmpty()) {
                throw world.failure("with no fault, " + silent + " did not confirm a quota");
            }
            landlord = new Landlord(
                    world,
                    world.clientProcess("landlord", "east", this::configure).client(),
                    setting.seed());
        }
        Scene scene = new Scene(world, setting, this::configureTraffic, this::amend, this::raised);
        TRAFFIC.stream()
                .filter(kind -> has(kind.getKey()))
                .forEach(kind -> traffic.add(kind.getValue().apply(scene)));
        if (has(Chore.REVOKE)) {
            world.await(
                    amend(new MetadataChange.Issue(new Token(TOKEN, Tokens.digest(SECRET), Grant.everything(TOKEN)))));
            Client client = connect("holder");
            client.kernel();
            unfinished.add(client.ended());
        }
        if (outlives()) {
            SimulatedNode dead = anyFounder();
            dead.losePower();
            world.run(DEAD_FOR);
            returning = dead;
        }
    }

    /** Comes as the faults start. */
    void start(Map<String, Integer> homes) {
        if (mover != null) {
            mover.start(setting.vats(), homes);
        }
        if (landlord != null) {
            landlord.start();
        }
        if (!has(Chore.ABANDON)) {
            startTraffic();
        }
        if (setting.retiresKernels()) {
            retiring = new RetiringOperator(world, admin());
            retiring.start(setting, safeKernel);
        }
        SimulatedNode dead = returning;
        if (dead != null) {
            soon(() -> CompletableFuture.runAsync(dead::restart, Runnable::run));
        }
        if (has(Chore.REVOKE)) {
            soon(() -> amend(new MetadataChange.Revoke(TOKEN)));
        }
        if (has(Chore.CONVERT) && setting.replicas() == 3 && setting.regions() == 3 && setting.nodesPerRegion() >= 3) {
            boolean isSpread =
                    Placement.SPREAD.fits(world.map().kernel(0), world.map().nodes());
            soon(() -> amend(new MetadataChange.Place(isSpread ? Placement.REGION : Placement.SPREAD)));
        }
        if (setting.getsZonesLate()) {
            soon(this::giveZones);
            zoned = unfinished.getLast();
        }
        if (has(Chore.RAISE)) {
            soon(() -> amend(new MetadataChange.Raise(Versions.OF_RELEASE.newest())));
        }
        if (has(Chore.ADD)) {
            soon(() -> add("newcomer", anyFounder()));
        }
        if (has(Chore.DRAIN)) {
            SimulatedNode founder = anyFounder();
            soon(() -> add("heir", founder).thenCompose(_ -> amend(new MetadataChange.Drain(founder.name()))));
        }
        for (int stop = 0; has(Chore.STOP) && stop < STOPS; stop++) {
            soon(() -> stop(anyFounder()));
        }
        int replicas = setting.finalReplicas();
        if (replicas > setting.replicas()) {
            Placement placement = setting.nodesPerRegion() >= replicas ? Placement.REGION : Placement.SPREAD;
            soon(() -> amend(new MetadataChange.Replicate(replicas, Optional.of(placement))));
            growth = unfinished.removeLast();
        }
    }

    /** The programs of a run that abandons last far longer than its traffic, which therefore starts only now. */
    void justBeforeTheLoss() {
        startTraffic();
        if (!traffic.isEmpty()) {
            world.run(Duration.ofMillis(dice.nextInt(LONGEST_LEAD_MILLIS)));
        }
    }

    private void startTraffic() {
        if (has(Chore.PAUSE)) {
            String vats = dice.nextBoolean() ? "v*" : "v" + dice.nextInt(setting.vats());
            String paused = traffic.isEmpty() || dice.nextBoolean() ? vats : "*";
            long pausedMillis = dice.nextLong(3000) * setting.trafficStretch();
            unfinished.add(after(dice.nextLong(300))
                    .thenCompose(_ -> raised())
                    .thenCompose(_ -> amend(new MetadataChange.Pause(paused, true)))
                    .thenCompose(_ -> after(pausedMillis))
                    .thenCompose(_ -> amend(new MetadataChange.Pause(paused, false))));
        }
        traffic.forEach(Traffic::start);
    }

    /** Does in a restored cluster what its operator and the outside would: raises it, resumes its vats and serves its services. */
    void finishIn(World restored) {
        if (has(Chore.RAISE) && !traffic.isEmpty()) {
            AdminClient admin = restored.operator("east");
            var raise = new AdminRequest.Amend(new MetadataChange.Raise(Versions.OF_RELEASE.newest()));
            try (Inspector inspector = new Inspector(restored, "raising", UnaryOperator.identity(), false)) {
                inspector.demand(
                        () -> {
                            var _ = restored.await(admin.ask(raise));
                            return isMigrated(restored.await(admin.ask(new AdminRequest.Status())));
                        },
                        "a restored cluster could not be raised");
            }
        }
        for (String vats : restored.nodes().getFirst().metadata().paused()) {
            var resume = new AdminRequest.Amend(new MetadataChange.Pause(vats, false));
            restored.await(restored.operator("east").ask(resume)).expect(AdminReply.Done.class);
        }
        for (int index = 0; index < traffic.size(); index++) {
            restored.settle();
            try (Inspector inspector = new Inspector(restored, "restored-" + index, UnaryOperator.identity(), false)) {
                traffic.get(index).finishIn(inspector);
            }
        }
    }

    private CompletableFuture<Void> raised() {
        if (raised == null) {
            raised = has(Chore.RAISE) ? onceMigrated(admin()) : CompletableFuture.completedFuture(null);
        }
        return raised;
    }

    private CompletableFuture<Void> onceMigrated(AdminClient admin) {
        return admin.ask(new AdminRequest.Status())
                .thenCompose(reply -> isMigrated(reply)
                        ? CompletableFuture.completedFuture(null)
                        : after(100).thenCompose(_ -> onceMigrated(admin)));
    }

    private static boolean isMigrated(AdminReply reply) {
        return reply instanceof AdminReply.Reports reports
                && reports.clusterVersion() == Versions.OF_RELEASE.newest()
                && new UpgradeProgress(reports).isMigrated();
    }

    /**
     * Comes once lost regions have been abandoned. Fills in each vat's kernel, which is an abandoned one if no survivor
     * has it, and its {@linkplain VatMover#stays stays}.
     */
    void finishMoves(Map<String, Integer> homes, Map<String, Map<Integer, Long>> stays) {
        if (landlord != null) {
            landlord.stop();
        }
        if (mover == null) {
            return;
        }
        mover.finish(this::acceptNewFolders);
        stays.putAll(mover.stays());
        if (retiring != null) {
            retiring.finishAfterLoss();
        }
        world.settle();
        // A region whose kernels had all been retired to another takes none with it.
        if (!world.map().heirs().isEmpty()) {
            int lost = world.map().heirs().getFirst().abandoned();
            homes.replaceAll((_, kernel) -> kernel < 0 ? kernel : lost);
        }
        for (int kernel : world.kernelIds()) {
            for (Fact fact : world.kernel(kernel)
                    .examine(Query.of(Range.all(Space.VATS)))
                    .facts()) {
                if (fact instanceof Fact.Hosted vat && !vat.isSession()) {
                    homes.replace(vat.name(), kernel);
                }
            }
        }
    }

    /** Comes once the world has healed. */
    void finish() {
        if (setting.chores().isEmpty()) {
            ZoneCheck.demand(world, world.map(), world.map().liveKernels());
            return;
        }
        if (has(Chore.STOP)) {
            world.run(STOPPING);
            world.heal();
        }
        traffic.forEach(Traffic::healed);
        if (mover != null) {
            mover.finish(this::acceptNewFolders);
        }
        if (retiring != null) {
            retiring.awaitAnswers();
        }
        unfinished.forEach(world::await);
        traffic.forEach(Traffic::finish);
        awaitHealth();
        if (setting.finalReplicas() > setting.replicas()) {
            awaitGrowth();
        }
        if (has(Chore.RAISE)) {
            awaitMigration();
        }
        if (landlord != null) {
            landlord.check();
        }
        if (has(Chore.REVOKE)) {
            world.await(connect("latecomer").ended());
            for (SimulatedNode node : world.nodes()) {
                if (!node.replicas().isEmpty()
                        && node.metadata().tokens().stream()
                                .anyMatch(token -> token.name().equals(TOKEN))) {
                    throw world.failure(node + " still has a revoked token");
                }
            }
        }
        if (has(Chore.MOVE) && setting.replicas() > 1 && !has(Chore.DRAIN)) {
            moveUnderAimedPartitions();
            awaitHealth();
        }
        if (outlives()) {
            restartBesideADeadNode();
            awaitHealth();
            restartJustAfterADeath();
            awaitHealth();
        }
        if (setting.finalReplicas() == 6 && dice.nextBoolean()) {
            cutPowerAndLeaveTwoDead();
            awaitHealth();
        }
    }

    /** Keeps a client's session out of the kernels that may be lost, and gives it an address that will last. */
    ClientOptions shelter(ClientOptions options) {
        if (drainsOnlyNode()) {
            return withEveryAddress(options);
        }
        return setting.losesPairs() ? options.onKernel(safeKernel) : options;
    }

    /** A client that starts with no address but that of a drained or dead node could never find the cluster. */
    ClientOptions configure(ClientOptions options) {
        return has(Chore.DRAIN) || has(Chore.MOVE) || outlives() ? withEveryAddress(options) : shelter(options);
    }

    /** A client that starts again in a lost region has to find the survivors. */
    private ClientOptions configureTraffic(ClientOptions options) {
        return has(Chore.ABANDON) ? shelter(withEveryAddress(options)) : configure(options);
    }

    /** A client that is cut off meanwhile never hears of the heir, so it must be given that address. */
    private boolean drainsOnlyNode() {
        return has(Chore.DRAIN) && setting.regions() * setting.nodesPerRegion() == 1;
    }

    private ClientOptions withEveryAddress(ClientOptions options) {
        List<Address> all = Stream.concat(options.addresses().stream(), addresses())
                .distinct()
                .toList();
        return ClientOptions.of(all, null, options.token()).inRegion(options.region());
    }

    /** Under faults a backup may fail, and then there is none. */
    Optional<Restore> backUp(Path folder) {
        try {
            Backup.take(admin(), world::await, folder, dice.nextLong(), world.now(), (_, _, _) -> {});
        } catch (BackupException failed) {
            world.trace().note(String.valueOf(failed.getMessage()));
            return Optional.empty();
        }
        return Optional.of(Restore.open(folder));
    }

    private boolean outlives() {
        return has(Chore.OUTLIVE) && setting.replicas() > 1;
    }

    private void moveUnderAimedPartitions() {
        SimulatedNode founder = anyFounder();
        world.injectFaults(Set.of(Fault.PARTITION), PATIENCE).aimAtConsensus(0.3);
        CompletableFuture<?> asked =
                add("heir", founder).thenCompose(_ -> amend(new MetadataChange.Drain(founder.name())));
        world.run(MOVING);
        world.heal();
        world.await(asked);
    }

    private void restartBesideADeadNode() {
        List<SimulatedNode> living = nodesWithReplicas();
        SimulatedNode dead = living.remove(dice.nextInt(living.size()));
        // Elections back off after faults, which would put off the first step.
        world.run(CALMING);
        dead.losePower();
        world.run(DEAD_FOR);
        boolean isReplaced = !dead.equals(world.nodes().getFirst()) && setting.clients() == 0 && dice.nextBoolean();
        if (isReplaced) {
            world.startNode("successor", dead.host().region());
            world.await(amend(new MetadataChange.Replace(dead.name(), "successor", Host.addressOf("successor"))));
        }
        for (int restart = 0; restart < STOPS; restart++) {
            world.run(Duration.ofMillis(dice.nextInt(700)));
            restart(living.get(dice.nextInt(living.size())));
            awaitEveryGroup(List.of(dead));
        }
        dead.restart();
    }

    /** Only a group that is on both nodes may then wait, and an override must end that wait and lose nothing. */
    private void restartJustAfterADeath() {
        List<SimulatedNode> living = nodesWithReplicas();
        SimulatedNode dead = living.remove(dice.nextInt(living.size()));
        SimulatedNode second = living.get(dice.nextInt(living.size()));
        world.run(CALMING);
        List<Integer> bereaved =
                dead.replicas().stream().map(ReplicaReport::group).toList();
        dead.losePower();
        world.run(Duration.ofMillis(dice.nextLong(DEAD_FOR.toMillis())));
        restart(second);
        world.run(DEAD_FOR);
        for (ReplicaReport replica : second.replicas()) {
            if (bereaved.contains(replica.group())
                    && replica.problem().startsWith("it has restarted")
                    && replica.awaited().stream()
                            .map(second.metadata().map()::nameOf)
                            .toList()
                            .equals(List.of(dead.name()))) {
                world.await(admin().ask(losslessOverride(world, replica.group())));
            }
        }
        awaitEveryGroup(List.of(dead));
        dead.restart();
    }

    /** Six replicas need no operator for that, even if a third node comes back on an old disk. */
    private void cutPowerAndLeaveTwoDead() {
        List<SimulatedNode> living = nodesWithReplicas();
        Collections.shuffle(living, dice);
        SimulatedNode forgetful = living.get(2);
        world.run(CALMING);
        var old = forgetful.saveDisk();
        world.run(Duration.ofMillis(dice.nextInt(2000)));
        living.forEach(SimulatedNode::losePower);
        if (dice.nextBoolean()) {
            forgetful.restoreDisk(old);
        }
        living.stream().skip(2).forEach(SimulatedNode::restart);
        awaitEveryGroup(living.subList(0, 2));
        living.stream().limit(2).forEach(SimulatedNode::restart);
    }

    /** It accepts no loss, and vouches only for the empty replicas of a group that is moving. Any other must go on without that. */
    static AdminRequest losslessOverride(World world, int group) {
        List<String> newcomers = world.nodes().stream()
                .filter(node -> node.replicas().stream().anyMatch(replica -> replica.group() == group))
                .filter(node -> {
                    ReplicaSet seat = node.metadata().seat(group);
                    return seat != null && !seat.leaving().isEmpty();
                })
                .map(SimulatedNode::name)
                .filter(name -> world.map().members().stream()
                        .anyMatch(member -> member.name().equals(name)))
                .toList();
        return new AdminRequest.OverrideGate(group, new OverrideConsent(newcomers, false));
    }

    private List<SimulatedNode> nodesWithReplicas() {
        return new ArrayList<>(world.nodes().stream()
                .filter(node -> !node.replicas().isEmpty())
                .toList());
    }

    private void restart(SimulatedNode node) {
        switch (dice.nextInt(3)) {
            case 0 -> node.stop();
            case 1 -> node.crash();
            default -> node.losePower();
        }
        world.runUntil(() -> !node.isUp());
        world.run(Duration.ofMillis(dice.nextInt(2000)));
        node.restart();
    }

    private void awaitEveryGroup(List<SimulatedNode> dead) {
        for (int tenth = 0; tenth < 10 * RESTARTING.toSeconds(); tenth++) {
            world.run(Duration.ofMillis(100));
            Map<Integer, Boolean> isServed = world.nodes().stream()
                    .flatMap(node -> node.replicas().stream())
                    .collect(Collectors.toMap(ReplicaReport::group, ReplicaReport::isServing, Boolean::logicalOr));
            if (!isServed.containsValue(false)) {
                return;
            }
        }
        throw world.failure("a restart needs an operator without " + dead);
    }

    /** Under faults a survey may fail. One that does not must see every count, watcher, seam and charge add up. */
    void survey() {
        try {
            Survey.Findings findings =
                    new SimulatedSalvage(world, "east").start().survey(false);
            if (!findings.isLast() || !findings.repairs().isEmpty()) {
                throw world.failure("nothing was lost, but a survey found " + findings);
            }
        } catch (BackupException failed) {
            world.trace().note(String.valueOf(failed.getMessage()));
        }
    }

    private void awaitMigration() {
        for (long endNanos = world.nowNanos() + PATIENCE.toNanos(); world.nowNanos() < endNanos; ) {
            if (isMigrated(world.await(admin().ask(new AdminRequest.Status())))) {
                return;
            }
            world.run(Duration.ofSeconds(1));
        }
        throw world.failure("the raise was confirmed, but never reached every node and kernel");
    }

    private void awaitHealth() {
        AdminClient admin = admin();
        List<String> problems = List.of();
        for (long endNanos = world.nowNanos() + PATIENCE.toNanos(); world.nowNanos() < endNanos; ) {
            AdminReply reply = world.await(admin.ask(new AdminRequest.Status()));
            problems = reply instanceof AdminReply.Reports reports
                    ? new Health(reports).problems()
                    : List.of(reply.toString());
            if (problems.isEmpty() && reply instanceof AdminReply.Reports reports) {
                ZoneCheck.demand(world, reports.map(), reports.map().liveKernels());
                ZoneCheck.demand(world, reports.map(), List.of(reports.keepers()));
                return;
            }
            NewFolders.accept(world, admin, reply);
            world.run(Duration.ofSeconds(1));
        }
        throw world.failure("the cluster never became healthy: " + problems);
    }

    /** It is refused while a node is on a new folder. */
    private void awaitGrowth() {
        for (long endNanos = world.nowNanos() + PATIENCE.toNanos(); world.nowNanos() < endNanos; ) {
            if (world.await(admin().ask(new AdminRequest.Status())) instanceof AdminReply.Reports reports) {
                var health = new Health(reports);
                if (growth.isDone() && health.hasReplicas(setting.finalReplicas())) {
                    world.await(growth);
                    awaitHealth();
                    return;
                }
                health.nodesOnNewFolders().forEach(node -> world.await(admin().acceptFolder(node)));
            }
            world.run(Duration.ofSeconds(1));
        }
        throw world.failure("some group never had " + setting.finalReplicas() + " replicas");
    }

    private void acceptNewFolders() {
        NewFolders.acceptForWholeMoves(world, admin());
    }

    /** The new node is in the zone of the other, so that it can take its place. */
    private CompletableFuture<?> add(String name, SimulatedNode beside) {
        String region = beside.host().region();
        if (world.nodes().stream().noneMatch(node -> node.name().equals(name))) {
            world.startNode(name, region);
        }
        return zoned.thenCompose(_ -> {
            String zone = zoneOfFounder(world.nodes().indexOf(beside));
            return amend(new MetadataChange.Add(name, region, zone, Host.addressOf(name)));
        });
    }

    /** Where zones come late, neighbours share one, so that replicas have to move if there is anywhere better. */
    private String zoneOfFounder(int node) {
        return Zones.inTurn(
                setting.getsZonesLate() ? (node + 1) / 2 : node % setting.nodesPerRegion(), setting.zones());
    }

    private CompletableFuture<?> giveZones() {
        return amend(new MetadataChange.Zone(IntStream.range(0, setting.regions() * setting.nodesPerRegion())
                .mapToObj(node -> new MetadataChange.Zone.Assignment(
                        world.nodes().get(node).name(), zoneOfFounder(node)))
                .toList()));
    }

    private CompletableFuture<?> stop(SimulatedNode node) {
        node.stop();
        return after(dice.nextInt(3000)).thenRun(node::restart);
    }

    /** A drain, a replacement or a raise is refused while the wrong nodes seem to be down, and then asked for again. */
    private CompletableFuture<Void> amend(MetadataChange amendment) {
        world.trace().note("the operator asks for " + amendment);
        return admin().ask(new AdminRequest.Amend(amendment), PATIENCE).thenCompose(reply -> {
            if (reply instanceof AdminReply.Refused
                    && (amendment instanceof MetadataChange.Drain
                            || amendment instanceof MetadataChange.Replace
                            || amendment instanceof MetadataChange.Raise
                            || amendment instanceof MetadataChange.Replicate
                            || amendment instanceof MetadataChange.Place)) {
                return after(1000).thenCompose(_ -> amend(amendment));
            }
            if (reply instanceof AdminReply.Done) {
                return CompletableFuture.completedFuture(null);
            }
            throw new AssertionError(reply + " is the answer to " + amendment);
        });
    }

    AdminClient admin() {
        return world.operator("east").startingAt(addresses().toList());
    }

    private Stream<Address> addresses() {
        return world.nodes().stream().map(node -> Host.addressOf(node.name()));
    }

    private CompletableFuture<Void> after(long millis) {
        CompletableFuture<Void> due = new CompletableFuture<>();
        world.after(Duration.ofMillis(millis), () -> due.complete(null));
        return due;
    }

    private Client connect(String name) {
        return world.clientProcess(
                        name,
                        anyFounder().host().region(),
                        options -> (drainsOnlyNode() ? withEveryAddress(options) : options).withToken(SECRET))
                .client();
    }

    private void soon(Supplier<CompletableFuture<?>> chore) {
        unfinished.add(
                after(dice.nextLong(setting.temperament().spanMillis() + 200)).thenCompose(_ -> chore.get()));
    }

    private SimulatedNode anyFounder() {
        return world.nodes().get(dice.nextInt(setting.regions() * setting.nodesPerRegion()));
    }

    private boolean has(Chore chore) {
        return setting.chores().contains(chore);
    }
}
