package dev.vatline.simulator.random;

import dev.vatline.api.Blueprint;
import dev.vatline.base.RowFetcher;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.TimeWitness;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.backup.Restore;
import dev.vatline.oracle.Bursts;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Oracle;
import dev.vatline.oracle.Punctuality;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Step;
import dev.vatline.oracle.Story;
import dev.vatline.oracle.Violation;
import dev.vatline.oracle.program.Actor;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.FaultSchedule;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.Trace;
import dev.vatline.simulator.World;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Random programs on a whole simulated cluster, under faults. Then everything heals, and the oracle judges. */
public final class RandomRun {
    /** Longer than any timer of a program, even one that was set while a clock was wrong. */
    private static final Duration LONGEST_TIMER = Duration.ofSeconds(70);

    private static final int MOST_ROUNDS = 60;
    private static final Duration UNMOUNTED_FOR = Duration.ofSeconds(5);

    /** Clocks agree within a second, and a reading of one can take three. */
    static final Duration CLOCK_SLACK = Duration.ofSeconds(4);

    /** A link sends its largest grant, of 6 MiB, in four fifths of a round trip. */
    private static final double LINK_BYTES_PER_MILLI = (6 << 20) / (0.8 * 2 * Setting.TIMED_DELAY.toMillis());

    private final Bursts bursts = new Bursts(LINK_BYTES_PER_MILLI);
    private final Setting setting;
    private final Recorder recorder;
    private final PunctualWitness witness = new PunctualWitness();
    private final List<Outsider> outsiders = new ArrayList<>();
    private final Map<String, Integer> homes = new HashMap<>(Map.of("director", -1));
    private final List<Trace> traces = new ArrayList<>();
    private List<Step> history = List.of();
    private long faults;
    private boolean isRestored;
    private @Nullable LostNodes loss;
    private final Set<String> survivors = new TreeSet<>();
    private boolean areFaultsOn;
    private boolean areStallsOff;

    private RandomRun(Setting setting) {
        this.setting = setting;
        recorder = new Recorder(new Bugs(setting.seed()), setting.losesPairs());
    }

    public static Verdict of(Setting setting) {
        RandomRun run = new RandomRun(setting);
        String failure;
        try {
            List<Violation> violations = run.play();
            failure = violations.isEmpty() ? null : Story.explain(violations.getFirst(), run.history);
            if (failure == null && KeyedRun.isPartOf(setting)) {
                failure = KeyedRun.play(setting).orElse(null);
            }
            if (failure == null && setting.chores().contains(Chore.STAND_BY)) {
                BystanderRun.play(setting.seed());
            }
        } catch (RuntimeException | AssertionError error) {
            StringWriter trace = new StringWriter();
            error.printStackTrace(new PrintWriter(trace));
            failure = trace.toString();
        }
        long deliveries = run.history.stream()
                .flatMap(step -> step.events().stream())
                .filter(Event.Delivered.class::isInstance)
                .count();
        return new Verdict(
                setting,
                deliveries,
                run.faults,
                run.isRestored,
                failure,
                run.history,
                run.traces.stream().map(Trace::fingerprint).toList());
    }

    private List<Violation> play() {
        World world = start(setting.plan(this::mayStall));
        SplittableRandom dice = world.random();
        Operator operator = new Operator(world, setting);
        Archiving archiving = setting.chores().contains(Chore.ARCHIVE) ? new Archiving(world, operator.admin()) : null;
        Outsider director = setUp(world, dice, operator);
        if (setting.isCut()) {
            recorder.add(new Step("operator", 0, new Event.MayBeCut("was cut")));
        }
        if (setting.isPaced()) {
            recorder.add(new Step("operator", 0, new Event.MayBePaced()));
        }

        long spanMillis = setting.temperament().spanMillis();
        CompletableFuture<?> started = director.client.saved();
        FaultSchedule schedule = world.injectFaults(setting.faults(), setting.faultGap(dice));
        schedule.aimAtConsensus();
        if (setting.hasTwins()) {
            schedule.startTwins();
        }
        areFaultsOn = true;
        operator.start(homes);
        if (setting.hasBugs()) {
            recorder.bugs.setActive(true);
            recorder.bugs.attend(world);
        }
        Consumer<Duration> run = archiving == null ? world::run : archiving::run;
        run.accept(Duration.ofMillis(
                dice.nextLong(setting.chores().contains(Chore.ABANDON) ? spanMillis / 2 + 100 : spanMillis + 200)));
        if (setting.chores().contains(Chore.DISTURB_CLOCKS)) {
            new ClockDisturbance(world, setting, recorder, director.client).play();
        }
        int doomed = dice.nextInt(setting.vats());
        if (!isSturdy(doomed)) {
            recorder.add(new Step("director", 0, new Event.Ended("v" + doomed)));
            var _ = director.client.end("v" + doomed);
        }
        if (setting.chores().contains(Chore.BACK_UP) && started.isDone()) {
            List<Violation> violations =
                    playOnFromBackup(world, operator, archiving == null ? operator::backUp : archiving::backUp);
            if (!violations.isEmpty()) {
                return violations;
            }
        }
        if (setting.chores().contains(Chore.SURVEY)) {
            operator.survey();
        }
        CompletableFuture<?> takeover = setting.clients() > 0 && dice.nextInt(3) == 0
                ? outsiders.getLast().die(world)
                : CompletableFuture.completedFuture(null);
        if (setting.chores().contains(Chore.ABANDON)) {
            loseNodes(world, operator, "v" + doomed);
        }
        run.accept(Duration.ofMillis(spanMillis + dice.nextInt(3000)));
        faults = schedule.count();

        recorder.bugs.setActive(false);
        world.heal();
        areFaultsOn = false;
        if (archiving != null && started.isDone()) {
            // Few cuts can be made among the faults, and this one builds on the batches of all that time.
            List<Violation> violations = playOnFromBackup(world, operator, archiving::backUp);
            recorder.bugs.setActive(false);
            if (!violations.isEmpty()) {
                return violations;
            }
        }
        if (setting.otherRegionsConfirmTime()) {
            new ClockDisturbance(world, setting, recorder, director.client).suspendARegionWithNoSign();
        }
        if (setting.hasUnmountedStart()) {
            startUnmounted(world);
        }
        operator.finish();
        if (setting.hasOldStart()) {
            new OldFolders(world, schedule).play();
        }
        world.await(takeover);
        world.run(Duration.ofMillis(1));
        outsiders.forEach(Outsider::awaitSession);
        return judge(world, outsiders);
    }

    /** Every node starts on an empty folder, and then gets its own back. */
    private static void startUnmounted(World world) {
        world.losePower();
        List<SimulatedNode> nodes = List.copyOf(world.nodes());
        var disks = nodes.stream().map(SimulatedNode::saveDisk).toList().iterator();
        nodes.forEach(SimulatedNode::destroy);
        world.heal();
        if (world.runUntil(() -> nodes.stream().anyMatch(node -> !node.drivers().isEmpty()), UNMOUNTED_FOR)) {
            throw world.failure("nodes on empty folders founded the cluster again");
        }
        nodes.forEach(node -> node.restoreDisk(disks.next()));
        world.heal();
    }

    /** A node that stalls beside a dead one is a second failure, and until it ends the dead one cannot lose its vote. */
    private boolean mayStall() {
        return !areStallsOff
                && (loss == null || !loss.needsCalm())
                && (areFaultsOn || !setting.chores().contains(Chore.OUTLIVE));
    }

    /** A client hangs up on a stalled node. If the time then jumped by an hour, its session would rightly expire. */
    private void skipWithoutStalls(World world, Duration time) {
        withoutStalls(world, () -> world.skip(time));
    }

    private void withoutStalls(World world, Runnable task) {
        areStallsOff = true;
        if (setting.hasSlowTurns()) {
            world.run(Duration.ofNanos(2 * Setting.STALL_NANOS));
        }
        task.run();
        areStallsOff = false;
    }

    private void loseNodes(World world, Operator operator, String mayHaveEnded) {
        loss = new LostNodes(world, setting, recorder, operator.safeKernel);
        loss.play(operator::justBeforeTheLoss);
        survivors.add(Outsider.REGISTRAR);
        Map<String, Map<Integer, Long>> stays = new HashMap<>();
        Map<String, Integer> births = Map.copyOf(homes);
        operator.finishMoves(homes, stays);
        homes.forEach((vat, kernel) ->
                stays.computeIfAbsent(vat, _ -> new HashMap<>()).put(kernel, Long.MAX_VALUE));
        recorder.add(new Step("operator", 0, loss.describe(stays, births, homes)));
        loss.repairedSpans().forEach(span -> recorder.add(new Step("operator", 0, span)));
        homes.forEach((vat, kernel) -> {
            if (kernel >= 0 && world.map().isAbandoned(kernel)) {
                recorder.add(new Step("operator", 0, new Event.Ended(vat)));
            } else if (kernel >= 0 && !vat.equals(mayHaveEnded)) {
                survivors.add(vat);
            }
        });
    }

    /** Small jumps can hit a majority of the clocks, and then kernels follow them. */
    private World start(Plan plan) {
        Duration slack = CLOCK_SLACK.plusMillis(
                setting.faults().contains(Fault.CLOCK_JUMP) || setting.chores().contains(Chore.DISTURB_CLOCKS)
                        ? FaultSchedule.MAX_CLOCK_JUMP_MILLIS
                        : 0);
        AtomicReference<@Nullable World> started = new AtomicReference<>();
        Supplier<Optional<Event>> trueTime = () -> Optional.ofNullable(started.get())
                .map(world -> new Event.Timed(
                        world.now().toEpochMilli(), world.hasMisledOnlyNode() ? Long.MAX_VALUE : slack.toMillis()));
        LongSupplier trueMillis = () -> Optional.ofNullable(started.get())
                .map(world -> world.now().toEpochMilli())
                .orElse(0L);
        World world = plan.wrapKernels((id, rows, programs, settings) -> {
                    BusyKernel busy = new BusyKernel(id, bursts, trueMillis);
                    Programs counted = setting.isTimed() ? busy.counting(programs) : programs;
                    Kernel kernel = recorder.open(id, new DigestedRows(id, rows), counted, settings, trueTime);
                    if (setting.isTimed()) {
                        kernel = told(
                                witness.hearingClients(busy.around(kernel)),
                                "timeWitness",
                                real -> witness.around((TimeWitness) real));
                    } else if (setting.hasPacketGaps()) {
                        kernel = told(kernel, "packetGapMillis", _ -> id % 3 * 15);
                    }
                    if (setting.hasColdDisks()) {
                        kernel = told(
                                kernel, "rowFetcher", real -> new ColdDisk((RowFetcher) real, setting.seed() + id));
                    }
                    return setting.isCut() ? new CutWatch(recorder).around(kernel) : kernel;
                })
                .start();
        started.set(world);
        traces.add(world.trace());
        return world;
    }

    /** Gives a kernel another answer to one of its questions about {@link Pressure}. */
    private static Kernel told(Kernel kernel, String question, UnaryOperator<Object> answer) {
        return Interposed.around(Kernel.class, kernel, "heed", heeded -> new Object[] {
            Proxy.newProxyInstance(
                    Pressure.class.getClassLoader(),
                    new Class<?>[] {Pressure.class},
                    (_, method, arguments) -> method.getName().equals(question)
                            ? answer.apply(method.invoke(heeded[0], arguments))
                            : method.invoke(heeded[0], arguments))
        });
    }

    /** The turns before the cut and those of the restored cluster must make one right history. */
    private List<Violation> playOnFromBackup(World world, Operator operator, Function<Path, Optional<Restore>> backUp) {
        try (Scratch scratch = Scratch.create()) {
            return backUp.apply(scratch.folder())
                    .map(backup -> {
                        isRestored = true;
                        recorder.bugs.setActive(false);
                        Plan plan = setting.plan(this::mayStall)
                                .startingAt(world.now())
                                .restoring(backup);
                        var restore = new Step(
                                "operator",
                                0,
                                new Event.Restored(
                                        world.now().toEpochMilli(),
                                        Errors.resolverDropped().message()));
                        List<Violation> violations = recorder.aside(() -> {
                            World restored = start(plan);
                            operator.finishIn(restored);
                            return judge(restored, List.of(), restore);
                        });
                        recorder.bugs.setActive(setting.hasBugs());
                        return violations;
                    })
                    .orElse(List.of());
        }
    }

    private List<Violation> judge(World world, List<Outsider> clients, Step... premises) {
        if (setting.chores().contains(Chore.EMIT)) {
            skipWithoutStalls(world, EventTraffic.UNTIL_SWEPT);
        } else if (setting.hasTraffic()) {
            // Clients that were lost, cut or killed keep their promises until their sessions expire.
            skipWithoutStalls(world, Duration.ofMillis(2 * Settings.DEFAULT.sessionMillis()));
        }
        comeToRest(world, clients);
        history = recorder.history(
                world.kernelIds().stream().map(world::rows).toList(),
                world.map().kernels().stream()
                        .filter(ClusterMap.ReplicaSet::isGone)
                        .map(ClusterMap.ReplicaSet::kernel)
                        .toList());
        history = Stream.concat(Stream.of(premises), history.stream()).toList();
        List<Violation> violations = Oracle.check(history);
        if (violations.isEmpty() && setting.isTimed()) {
            violations = Punctuality.check(history, homes, Setting.TIMED_DELAY.toMillis(), bursts)
                    .violations();
        }
        if (violations.isEmpty()) {

            if (!clients.isEmpty()) {
                new Departures(world)
                        .closeAll(clients.stream().map(Outsider::latestClient).toList());
                // Closing lists the failures that the clients never looked at.
                comeToRest(world, List.of());
            }
            // A stalled node seems to be at rest, whatever it has left to do.
            LostNodes lost = loss;
            withoutStalls(world, lost == null ? world::assertTablesEmpty : () -> lost.check(survivors));
        }
        return violations;
    }

    /** Makes the vats and the clients, and starts their programs. */
    private Outsider setUp(World world, SplittableRandom dice, Operator operator) {
        SimulatedClient process = world.clientProcess("director", "east", operator::shelter);
        Client client = process.client();
        List<Performer> made = new ArrayList<>();
        for (int vat = 0; vat < setting.vats(); vat++) {
            String state =
                    Actor.firstState(setting.temperament(), isSturdy(vat)).text();
            int kernel = setting.kernelOf(vat, world.kernelIds().size(), dice);
            homes.put("v" + vat, kernel);
            made.add(client.create(
                    "v" + vat,
                    Performer.class,
                    Blueprint.of(Player.class, state).onKernel(kernel)));
        }
        List<Performer> vats = made.stream().map(client::await).toList();
        if (setting.isTimed()) {
            vats.forEach(vat -> vat.greet(vats));
            world.settle();
        }
        if (setting.chores().contains(Chore.ABANDON)) {
            String state = Actor.firstState(setting.temperament(), true).text();
            client.await(client.create(
                    Outsider.REGISTRAR,
                    Performer.class,
                    Blueprint.of(Player.class, state).onKernel(operator.safeKernel)));
        }
        operator.prepare();
        Outsider director = new Outsider(recorder, process, false, vats.getFirst());
        outsiders.add(director);
        List<Ref> roots = new ArrayList<>();
        for (Performer vat : vats) {
            roots.add(director.learn(vat));
            recorder.add(new Step("v" + (roots.size() - 1), 0, new Event.Created(roots.getLast())));
        }
        for (int i = 0; i < setting.clients(); i++) {
            String name = "c" + i;
            String region = setting.regionNames()
                    .get(dice.nextInt(setting.chores().contains(Chore.ABANDON) ? 1 : setting.regions()));
            outsiders.add(Outsider.join(
                    recorder,
                    world.clientProcess(
                            name, region, options -> operator.configure(options).named(name)),
                    dice.nextBoolean(),
                    setting));
        }
        witness.programsStart(world);
        List<Event> starts = new ArrayList<>();
        for (Ref root : roots) {
            director.tell(root, Actor.start("m" + recorder.fresh(), root, roots, starts::add));
        }
        // A client is one hop further from every vat than its session is.
        recorder.add(new Step("director", world.now().plus(Setting.TIMED_DELAY).toEpochMilli(), starts));
        return director;
    }

    private boolean isSturdy(int vat) {
        return vat % 2 == 0 || setting.seed() % 3 != 0 || setting.isTimed();
    }

    /** A failure that nobody observed keeps its message, and so may keep a resolver that someone is waiting for. */
    private void comeToRest(World world, List<Outsider> clients) {
        AdminClient operator = world.operator("east");
        for (int round = 0; round < MOST_ROUNDS; round++) {
            long dials = dials(clients);
            world.settle();
            Census census = world.census();
            if (census.parkedTurns() > 0) {
                // Every kernel is read before any time passes, since a leader may then be handing over.
                List<Runnable> decisions = new ArrayList<>();
                for (int kernel : world.kernelIds()) {
                    world.kernel(kernel)
                            .parkedTurns()
                            .forEach(turn ->
                                    decisions.add(() -> world.await(recorder.bugs.decide(operator, kernel, turn))));
                }
                decisions.forEach(Runnable::run);
            } else if (census.failures() > 0) {
                List<CompletableFuture<?>> dismissals = new ArrayList<>();
                for (int kernel : world.kernelIds()) {
                    for (Unobserved failure : world.kernel(kernel).failures()) {
                        dismissals.add(
                                operator.ask(recorder.bugs.decision(kernel, Decide.Action.DISMISS, failure.id())));
                    }
                }
                dismissals.forEach(world::await);
            } else if (clients.stream().anyMatch(Outsider::releaseDroppedResolvers)) {
                world.settle();
            } else if (census.continuations() > 0 || clients.stream().anyMatch(Outsider::isWaiting)) {
                world.skip(LONGEST_TIMER);
            } else if (dials == dials(clients) && clients.stream().noneMatch(Outsider::isBetweenConnections)) {
                // Until a client has kept one connection through a quiet time, its kernel may hold calls for it.
                return;
            }
        }
    }

    private static long dials(List<Outsider> clients) {
        return clients.stream().mapToLong(Outsider::dials).sum();
    }
}
