package dev.vatline.kernel.rig;

import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.oracle.Bursts;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Oracle;
import dev.vatline.oracle.Punctuality;
import dev.vatline.oracle.Shrinker;
import dev.vatline.oracle.Step;
import dev.vatline.oracle.Story;
import dev.vatline.oracle.Violation;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Random programs on bare kernels in bad weather, and then the oracle's verdict. */
public final class RandomRun {
    private static final long HOUR_MILLIS = 3_600_000;

    /** Table entries that one open promise may need: its places, and a handle and a ticket for each holder. */
    private static final int ENTRIES_PER_PROMISE = 25;

    /** A link sends its largest grant, of 6 MiB, in four fifths of a round trip. */
    private static final double LINK_BYTES_PER_MILLI = (6 << 20) / (0.8 * 2 * Network.DELAY_MILLIS);

    private final Bursts bursts = new Bursts(LINK_BYTES_PER_MILLI);
    private final Plan plan;
    private final Journal journal = new Journal();
    private final Rig rig;
    private final Director director;
    private String failure;

    private Punctuality.Report punctuality;

    private RandomRun(Plan plan, int cachedRows) {
        this.plan = plan;
        Settings settings = Settings.DEFAULT;
        settings = new Settings(
                cachedRows, settings.lazyMillis(), settings.resendMillis(), HOUR_MILLIS, 2 * HOUR_MILLIS, HOUR_MILLIS);
        if (plan.weather().contains(Weather.CUTS)) {
            settings = settings.with(new Caps(500, 1500, plan.seed() % 2 == 0 ? 1500 : Long.MAX_VALUE, 20_000, 1000));
            journal.add("operator", 0, List.of(new Event.MayBePaced(), new Event.MayBeCut("was cut")));
        } else if (plan.weather().contains(Weather.PACING)) {
            settings = settings.with(new Caps(300, Long.MAX_VALUE, Long.MAX_VALUE, 5000, 1000));
            journal.add("operator", 0, List.of(new Event.MayBePaced()));
        }
        if (!plan.weather().isEmpty() && plan.seed() % 5 < 2) {
            settings = settings.withConvoyMessages(1 + (int) (plan.seed() % 5));
        }
        if (!plan.weather().isEmpty() && plan.seed() % 3 == 1) {
            settings = settings.withChunkBytes(plan.seed() % 2 == 0 ? 64 : 512);
        }
        if (plan.seed() % 4 == 2) {
            settings = settings.withBlobBytes(1);
        }
        rig = new Rig(
                plan.seed(),
                plan.kernels(),
                plan.weather(),
                settings,
                Versions.OF_RELEASE.oldest(),
                machine -> delivery -> run(machine, delivery));
        rig.whenCut = vat -> journal.add("operator", 0, List.of(new Event.Cut(vat)));
        if (plan.isTimed()) {
            rig.network.bursts = bursts;
        }
        director = new Director(rig, journal, plan);
    }

    public static RandomRun of(Plan plan) {
        return of(plan, plan.weather().contains(Weather.TINY_CACHES) ? (int) (plan.seed() % 3) : 1000);
    }

    public static RandomRun of(Plan plan, int cachedRows) {
        return played(new RandomRun(plan, cachedRows));
    }

    public static RandomRun atNewestVersion(Plan plan) {
        return atNewestVersion(plan, plan.seed() % 2 == 0 ? 0 : 1000);
    }

    public static RandomRun atNewestVersion(Plan plan, int cachedRows) {
        RandomRun run = new RandomRun(plan, cachedRows);
        run.rig.raiseVersion();
        return played(run);
    }

    private static RandomRun played(RandomRun run) {
        try {
            run.play();
        } catch (Verdict verdict) {
            run.failure = verdict.getMessage();
        } catch (RuntimeException | AssertionError | StackOverflowError error) {
            StringWriter trace = new StringWriter();
            error.printStackTrace(new PrintWriter(trace));
            run.failure = String.join(
                    "\n",
                    trace.toString()
                            .lines()
                            .filter(line -> !line.contains("kernel.rig.") && !line.contains("java.base/"))
                            .limit(20)
                            .toList());
        }
        return run;
    }

    public List<Step> history() {
        return journal.steps;
    }

    /** Null unless the run was in fine weather. */
    public Punctuality.Report punctuality() {
        return punctuality;
    }

    public Optional<String> failure() {
        return Optional.ofNullable(failure);
    }

    /** The smallest run like this one that fails in the same way. */
    public RandomRun shrunk(Function<Plan, RandomRun> runner) {
        return of(Shrinker.shrink(
                plan, Plan::smaller, smaller -> runner.apply(smaller).symptom().equals(symptom())));
    }

    /** The failure without its names and numbers. */
    public String symptom() {
        return failure == null ? "" : failure.lines().findFirst().orElse("").replaceAll("[-\\w#.]*\\d[-\\w#.]*", "_");
    }

    @Override
    public String toString() {
        return plan + "\n" + failure().orElse("passed");
    }

    private Turn run(Machine machine, Delivery delivery) {
        return Names.isHost(delivery.object()) ? Registry.run(delivery) : VatTurn.run(rig, journal, machine, delivery);
    }

    private void play() {
        director.setUp();
        int lullAt = rig.dice.nextInt(2 * plan.temperament().ticks() + 2);
        for (int round = 0; round < 2 * plan.temperament().ticks() + 10; round++) {
            rig.clock.runFor(rig.dice.nextInt(plan.temperament().paceMillis() + 10));
            if (plan.weather().isEmpty() && round % 50 == 49) {
                countUnderLoad();
            }
            if (round % 8 == 7 && !Deadlocks.find(rig).isEmpty()) {
                throw new AssertionError("these programs always end, but a search found " + Deadlocks.find(rig));
            }
            strike();
            // A lull stops the wall clock, and so the alarms of work that waits for memory.
            if (round == lullAt
                    && !plan.weather().isEmpty()
                    && !rig.has(Weather.SCARCE_HEAP)
                    && !rig.has(Weather.SLOW_DISK)) {
                checkLull();
            }
        }
        rig.setCalm(true);
        do {
            rig.clock.runToRest();
        } while (rig.machines.stream().filter(this::unpark).count() > 0 || dealWithFailures());
        judge();
        director.forgetAnswers();
        rig.clock.runFor(2 * HOUR_MILLIS);
        Leftovers.demandOnlyRoots(rig, plan.vats() + plan.clients());
        director.clearUp();
        rig.clock.runFor(5 * HOUR_MILLIS);
        Leftovers.demandNone(rig);
        judge();
    }

    private void strike() {
        int one = rig.dice.nextInt(plan.kernels());
        if (rig.strikes(Weather.FREEZES, 30)) {
            rig.network.freeze(
                    one,
                    rig.dice.nextInt(plan.kernels()),
                    rig.dice.nextLong(plan.temperament().spanMillis() + 500));
        }
        if (rig.strikes(Weather.CRASHES, 20)) {
            rig.machines.get(one).crash(rig.dice.nextInt(200));
        }
        if (rig.strikes(Weather.BUGS, 60)) {
            unpark(rig.machines.get(one));
        }
        for (Line line : director.lines()) {
            if (rig.strikes(Weather.DISCONNECTS, 15)) {
                line.dropConnection();
            }
        }
        if (plan.clients() > 0 && rig.strikes(Weather.TAKEOVERS, 8)) {
            director.replaceClient();
        }
        if (rig.strikes(Weather.ENDED_VATS, 12)) {
            director.endVat();
        }
    }

    /** While programs still hold all sorts of things, the counts must be right and the tables no larger than they need. */
    private void checkLull() {
        rig.lull();
        if (Leftovers.isAnyonePaced(rig)) {
            return; // Pacing goes by the wall clock, so its calls are still on their way.
        }
        Leftovers.recount(rig);
        if (rig.total(Census::stalledTurns) > 0) {
            return; // The oracle does not count a stalled call as open.
        }
        long limit = ENTRIES_PER_PROMISE * Oracle.openPromises(journal.steps);
        Event count = new Event.Counted("the promise tables", rig.total(Census::promiseEntries), limit);
        journal.add("the cluster", rig.clock.wallMillis(), List.of(count));
    }

    /** With no pause, promises must still leave the tables within a second of their resolution. */
    private void countUnderLoad() {
        long nowMillis = rig.clock.wallMillis();
        List<Step> earlier = journal.steps.stream()
                .filter(step -> step.timeMillis() < nowMillis - 1000)
                .toList();
        long recent = (long) journal.steps.size() - earlier.size();
        long entries = rig.total(Census::promiseEntries);
        long limit = Oracle.openPromises(earlier) * 2 + recent * 3;
        journal.add("the cluster", nowMillis, List.of(new Event.Counted("the promise tables", entries, limit)));
    }

    /** Retries or fails a kernel's parked turns, and returns whether it had any. */
    private boolean unpark(Machine machine) {
        List<ParkedTurn> parked = machine.isUp() ? machine.kernel().parkedTurns() : List.of();
        for (ParkedTurn turn : parked) {
            boolean givesUp = turn.failure().type().equals(VatTurn.HOPELESS) && rig.dice.nextBoolean();
            machine.use(kernel -> {
                var _ = givesUp ? kernel.fail(turn.id(), "given up") : kernel.retry(turn.id());
            });
        }
        return !parked.isEmpty();
    }

    /** A failure that nobody observed keeps its message, and so may keep a resolver that someone is waiting for. */
    private boolean dealWithFailures() {
        boolean any = false;
        for (Machine machine : rig.machines) {
            for (Unobserved unobserved : machine.kernel().failures()) {
                any = true;
                machine.use(kernel -> {
                    boolean retried = rig.dice.nextInt(4) == 0 && kernel.retry(unobserved.id());
                    if (!retried && !kernel.dismiss(unobserved.id())) {
                        throw new AssertionError("a listed failure cannot be dismissed");
                    }
                });
            }
        }
        return any;
    }

    private void judge() {
        List<Violation> violations = Oracle.check(journal.steps);
        if (violations.isEmpty() && plan.isTimed()) {
            punctuality = Punctuality.check(journal.steps, director.homes, Network.DELAY_MILLIS, bursts);
            violations = punctuality.violations();
        }
        if (!violations.isEmpty()) {
            throw new Verdict(Story.explain(violations.getFirst(), journal.steps));
        }
    }

    private static final class Verdict extends RuntimeException {
        Verdict(String story) {
            super(story, null, false, false);
        }
    }
}
