package dev.vatline.runtime.host;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.base.Versions;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.runtime.program.ComponentHistory;
import dev.vatline.runtime.program.Conduct;
import dev.vatline.runtime.program.ConductCheck;
import dev.vatline.runtime.program.Creations;
import dev.vatline.runtime.program.Declarations;
import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.runtime.program.ProgramCache;
import dev.vatline.runtime.program.ProgramRefused;
import dev.vatline.runtime.program.RecordHistory;
import dev.vatline.runtime.program.Schema;
import dev.vatline.runtime.program.Upgrade;
import dev.vatline.runtime.program.Vouches;
import dev.vatline.runtime.vat.AdoptedClasses;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.values.directory.Trial;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The programs whose names hash to one host. It checks each version, and sends it to the kernels that run the program.
 * A change has two rounds: every kernel gets the new version, and only then does any switch to it.
 */
record Registry(
        Table<String, Registration> programs,
        Table<String, Schema> schemas,
        Table<String, Schema> histories,
        Table<String, Set<String>> inheritedDoubts,
        Table<String, Set<String>> judgedJars,
        Table<String, RecordHistory> recordHistories,
        Table<String, Trials> trials,
        Table<String, byte[]> jars,
        ProgramCache cache,
        SchemaHistory past,
        StoredVersions versions,
        Hosts hosts)
        implements Calls.OfRegistry, Steps.OfRegistry {
    /**
     * One program. Versions count from one, and zero is none.
     *
     * @param digests of each version's jar
     * @param changing from the start of a change until every kernel has switched
     */
    record Registration(
            List<String> digests,
            int current,
            int previous,
            int staged,
            boolean changing,
            List<Integer> kernels,
            List<String> reach) {
        boolean has(int version) {
            return version >= 1 && version <= digests.size();
        }

        String digest(int version) {
            return digests.get(version - 1);
        }

        Registration withVersions(int running, int before, int next, boolean isChanging) {
            return new Registration(digests, running, before, next, isChanging, kernels, reach);
        }

        Registration withKernel(int kernel) {
            List<Integer> all = kernels.contains(kernel) ? kernels : append(kernels, kernel);
            return new Registration(digests, current, previous, staged, changing, all, reach);
        }
    }

    /** What a change leads to: the version of all vats but those of the trial. */
    record Goal(int version, Optional<Trial> trial) {
        static Goal all(int version) {
            return new Goal(version, Optional.empty());
        }
    }

    /**
     * How far two nodes' times may differ. A change of records waits so long before its switch and after it, so that no JSON
     * from before the change or after it is dated on the wrong side.
     */
    private static final Duration CLOCKS_APART = Duration.ofSeconds(1);

    private static final int MOST_PROGRAMS_LISTED = 10_000;

    @Override
    public Promise<ProgramInfo> releaseNow(
            String name, byte[] jar, Intent intent, Optional<List<String>> reach, Optional<DeployOptions> given) {
        DeployOptions options = given.orElse(DeployOptions.NONE);
        Optional<Schema> schema = check(name, jar, intent, options);
        Registration before = programs.get(name);
        // Nothing limited the reach of the class path's vats.
        List<String> first = options.adopts() ? List.of("*") : List.of();
        List<String> names = List.copyOf(
                reach.orElse(before == null || (options.adopts() && hosts.adopter() == null) ? first : before.reach()));
        // To deploy the running jar again changes only its reach.
        Optional<Trial> kept = intent == Intent.DEPLOY ? trialsOf(name).now() : Optional.empty();
        return release(name, jar, schema, names, version -> new Goal(version, kept));
    }

    /**
     * Follows a {@link #check}, and takes its result.
     *
     * @param goal is given the jar's version
     */
    Promise<ProgramInfo> release(
            String name, byte[] jar, Optional<Schema> schema, List<String> names, IntFunction<Goal> goal) {
        callers().requireOn(jar);
        String digest = Jar.digest(jar);
        noteJudged(name, Set.of(digest));
        Registration before = programs.get(name);
        if (before != null && schema.isEmpty()) {
            int version = trialOf(name, digest).map(Trial::version).orElse(before.current());
            return change(name, before, before.digests(), goal.apply(version), names);
        }
        schemas.put(name, schema.orElseThrow());
        jars.put(digest, jar);
        if (before == null) {
            programs.put(name, new Registration(List.of(digest), 1, 0, 0, false, List.of(), names));
            return info(name);
        }
        List<String> digests = append(before.digests(), digest);
        Promise<ProgramInfo> changed = change(name, before, digests, goal.apply(digests.size()), names);
        var _ = versions.pruneNow(name, StoredVersions.KEPT);
        return changed;
    }

    @Override
    public Promise<Void> checkReleaseNow(String program, byte[] jar, Intent intent, Optional<DeployOptions> options) {
        check(program, jar, intent, options.orElse(DeployOptions.NONE));
        if (hosts.topology().clusterVersion() < Versions.V6) {
            callers().requireOn(jar);
        }
        return Promise.done();
    }

    CallerSwitch callers() {
        return new CallerSwitch(programs, jars, hosts);
    }

    /** Throws if the jar cannot be released. Returns all that the program could then have saved, or nothing if some vats run that jar. */
    Optional<Schema> check(String name, byte[] jar, Intent intent, DeployOptions options) {
        String digest = Jar.digest(jar);
        Vouches vouches = new Vouches(options.vouched());
        if (intent == Intent.DEPLOY && programs.get(name) == null) {
            LoadedProgram first = cache.get(digest, () -> jar).requireDeployable(() -> jar, vouches);
            return Optional.of(Schema.of(jar, first.durableTypes()));
        }
        Registration before = settled(name);
        if (digest.equals(before.digest(before.current()))) {
            if (!isJudged(name, digest)) {
                var _ = past.loaded(digest).requireDeployable(() -> jar, vouches);
            }
            return Optional.empty();
        } else if (intent == Intent.DEPLOY) {
            throw new Refusals.ProgramExists(name);
        } else if (trialOf(name, digest).isPresent()) {
            return Optional.empty();
        }
        Schema saved = past.saved(name);
        if (!saved.isComplete()) {
            throw new Refusals.UpgradeRefused("the earlier versions of " + name + " have not been read, so repeat it");
        }
        Collection<ObjectType> types = cache.get(digest, () -> jar)
                .requireDeployable(() -> jar, vouches)
                .durableTypes();
        Upgrade upgrade = new Upgrade(saved, Schema.of(jar, types), vouches);
        List<Upgrade.Problem> problems = ConductCheck.problems(
                upgrade,
                past.conduct(newestDigest(name, before)),
                Conduct.of(jar, types),
                intent == Intent.UPGRADE_WITH_REMOVALS);
        boolean mayBeRolledBack = before.current() < before.digests().size() || inheritedDoubts.containsKey(name);
        if (problems.isEmpty() && mayBeRolledBack) {
            problems = upgrade.problemsAfter(
                    past.stored(before.digest(before.current())), intent == Intent.UPGRADE_WITH_REMOVALS);
        }
        if (!problems.isEmpty()) {
            throw new Refusals.UpgradeRefused(
                    problems.stream().map(new Declarations(jar, types)::show).collect(Collectors.joining("\n")));
        }
        if (intent != Intent.UPGRADE_WITH_REMOVALS) {
            requireCreations(name, before, new Creations(jar, cache.get(digest, () -> jar)));
        }
        if (saved.hasLostVersions() && !vouches.has(Vouches.Claim.HISTORY, name)) {
            throw new Refusals.UpgradeRefused(
                    "what the earlier versions of " + name + " could have saved was lost with a kernel, so"
                            + " this upgrade cannot be fully checked: deploy them in order on a local cluster, and try it there; if it passes, use "
                            + Vouches.Claim.HISTORY.option(name));
        }
        return Optional.of(new ComponentHistory(saved).continuedIn(upgrade.merged(), digest));
    }

    /** The newest version has answered for the orders of all before it, but the running one may still send its own. */
    private void requireCreations(String name, Registration at, Creations next) {
        String problems = Stream.of(at.digest(at.current()), newestDigest(name, at))
                .distinct()
                .flatMap(sender -> past.unreadableCreations(sender, next).stream())
                .distinct()
                .map(constructor -> "no constructor takes the arguments of " + constructor
                        + ", and the creation of such a vat may be waiting: keep that constructor, or make new parameters Optional;"
                        + " if you mean it, allow removals")
                .collect(Collectors.joining("\n"));
        if (!problems.isEmpty()) {
            throw new Refusals.UpgradeRefused(problems);
        }
    }

    private Trials trialsOf(String name) {
        return trials.getOrDefault(name, Trials.NONE);
    }

    private Optional<Trial> trialOf(String name, String digest) {
        return trialsOf(name).now().filter(trial -> trial.digest().equals(digest));
    }

    /** A plain rollback ends a trial, and leaves the other vats as they are. */
    private int wayBack(String name, Registration at) {
        return trialsOf(name).now().isPresent() ? at.current() : at.previous();
    }

    /** The jars that {@link #releaseNow} would compare if it ran now. */
    List<byte[]> jarsOfRelease(String name, byte[] jar) {
        Registration at = programs.get(name);
        return at == null ? List.of(jar) : List.of(jar, past.jar(newestDigest(name, at)));
    }

    /** Of the newest version that has not been dropped. */
    private String newestDigest(String name, Registration at) {
        int version = at.digests().size();
        while (!versions.has(name, version)) {
            version--;
        }
        return at.digest(version);
    }

    boolean wouldRevertToTrusted(String name, Optional<Integer> version) {
        Registration at = programs.get(name);
        int target = at == null ? 0 : version.orElse(wayBack(name, at));
        return at != null && at.has(target) && Jar.isTrusted(at.digest(target));
    }

    /** The jars that {@link #revertNow} would compare if it ran now. */
    List<byte[]> jarsOfRollback(String name, Optional<Integer> version) {
        Registration at = programs.get(name);
        if (at == null) {
            return List.of();
        }
        int target = version.orElse(wayBack(name, at));
        return IntStream.of(at.current(), target)
                .distinct()
                .filter(each -> versions.has(name, each))
                .mapToObj(each -> past.jar(at.digest(each)))
                .toList();
    }

    @Override
    public Promise<ProgramInfo> revertNow(String name, Optional<Integer> version) {
        return revert(name, version, false);
    }

    Promise<ProgramInfo> revert(String name, Optional<Integer> version, boolean mayPark) {
        Registration before = settled(name);
        int target = version.orElse(wayBack(name, before));
        if (version.isEmpty() && target > before.current()) {
            throw new Refusals.UpgradeRefused(
                    "%s has already been rolled back from version %d, and runs version %d. To change that, name a version with --to"
                            .formatted(name, target, before.current()));
        }
        if (!before.has(target)) {
            throw new Refusals.UpgradeRefused(name + " has no "
                    + version.map(number -> "version " + number).orElse("earlier version"));
        }
        if (!versions.has(name, target)) {
            throw new Refusals.UpgradeRefused(
                    "version %d of %s has been dropped. To run it again, upgrade to its jar".formatted(target, name));
        }
        String digest = before.digest(target);
        LoadedProgram earlier = past.loaded(digest);
        if (!isJudged(name, digest)) {
            var _ = earlier.requireStillFit(() -> past.jar(digest));
        }
        Map<String, String> moved = past.saved(name)
                .signatures()
                .movedBetween(
                        past.stored(before.digest(before.current())).signatures(),
                        past.stored(digest).signatures());
        if (!moved.isEmpty()) {
            throw new Refusals.UpgradeRefused(String.join("\n", moved.values()) + "\nTo run version " + target
                    + " all the same, upgrade to its jar");
        }
        if (target != before.current()) {
            new RollbackCheck(name, target, digest, past, hosts)
                    .requireSafeAfter(before.digest(before.current()), mayPark);
        }
        return change(name, before, before.digests(), Goal.all(target), before.reach());
    }

    @Override
    public Promise<ProgramInfo> staged(String name, List<Promise<Void>> pushes) {
        Registration at = versions.registration(name);
        Optional<Failure> failure = firstFailure(pushes);
        if (failure.isPresent()) {
            // A kernel lacks the new version, so none may switch to it, or run it for calls that the old cannot read.
            programs.put(name, at.withVersions(at.current(), at.previous(), 0, true));
            trialsOf(name).unstaged().saveIn(trials, name);
            return hosts.after(pushToAll(name, at, false))
                    .unstaged(name, failure.get().getMessage());
        }
        RecordHistory next = historyAfterSwitch(name, at, Long.MAX_VALUE);
        if (next.changesAt(Long.MAX_VALUE)) {
            return hosts.after(CLOCKS_APART).switchRecords(name);
        }
        List<Promise<Void>> switches = switchAll(name, at, next);
        return hosts.after(switches).switched(name, switches);
    }

    @Override
    public Promise<ProgramInfo> switchRecords(String name) {
        Registration at = versions.registration(name);
        List<Promise<Void>> switches =
                switchAll(name, at, historyAfterSwitch(name, at, hosts.now().toEpochMilli()));
        return hosts.after(switches).recordsSwitched(name, switches);
    }

    @Override
    public Promise<ProgramInfo> recordsSwitched(String name, List<Promise<Void>> pushes) {
        return hosts.after(CLOCKS_APART).switched(name, pushes);
    }

    private List<Promise<Void>> switchAll(String name, Registration at, RecordHistory records) {
        if (!records.equals(recordHistories.getOrDefault(name, RecordHistory.NONE))) {
            recordHistories.put(name, records);
        }
        // A trial that ends is what ran before, so a repeated rollback takes no further step back.
        int previous = at.staged() == at.current()
                ? trialsOf(name).ending().map(Trial::version).orElse(at.previous())
                : at.current();
        programs.put(name, at.withVersions(at.staged(), previous, 0, true));
        trialsOf(name).switched().saveIn(trials, name);
        return pushToAll(name, at, false);
    }

    private RecordHistory historyAfterSwitch(String name, Registration at, long timeMillis) {
        RecordHistory before = recordHistories.getOrDefault(name, RecordHistory.NONE);
        if (at.staged() == at.current()) {
            return before;
        }
        try {
            return before.after(
                    past.records(at.digest(at.current())), past.records(at.digest(at.staged())), timeMillis);
        } catch (ProgramRefused _) {
            // This release refuses what an earlier one ran, and an upgrade is the way out.
            return before;
        }
    }

    @Override
    public Promise<ProgramInfo> unstaged(String name, String cause) {
        endChange(name);
        return Promise.failed(
                new Refusals.UpgradeRefused("the change did not reach every kernel, so repeat it: " + cause));
    }

    /** The version has changed even if this fails, so a plain rollback cannot finish the change. */
    @Override
    public Promise<ProgramInfo> switched(String name, List<Promise<Void>> pushes) {
        int version = endChange(name).current();
        Optional<Failure> failure = firstFailure(pushes);
        return failure.isEmpty()
                ? info(name)
                : Promise.failed(new Refusals.UpgradeRefused(
                        "some kernel may not have switched to version %d, so run `vatline rollback %s --to %d`: %s"
                                .formatted(version, name, version, failure.get().getMessage())));
    }

    private Registration endChange(String name) {
        Registration at = versions.registration(name);
        programs.put(name, at.withVersions(at.current(), at.previous(), 0, false));
        return at;
    }

    /** A kernel that has been abandoned runs nothing, so it needs no version. */
    private static Optional<Failure> firstFailure(List<Promise<Void>> pushes) {
        return pushes.stream()
                .flatMap(push -> push.failure().stream())
                .filter(failure -> !failure.type().equals(Errors.outcomeLost().type()))
                .findFirst();
    }

    @Override
    public Promise<Void> subscribeNow(String name, int kernel) {
        Registration at = versions.registration(name);
        if (!at.kernels().contains(kernel)) {
            programs.put(name, at.withKernel(kernel));
        }
        return push(name, kernel, true);
    }

    /**
     * Registers a program whose shard was lost, from a kernel that runs it. Its earlier versions are lost. If kernels
     * differ, a change was under way, and the version that none of them has staged is the older.
     */
    List<String> inherit(String name, int kernel, Installation installation, byte[] jar) {
        String digest = installation.current();
        Registration before = programs.get(name);
        Registration at =
                before != null ? before : new Registration(List.of(), 0, 0, 0, false, List.of(), installation.reach());
        List<String> digests = at.digests();
        int current = at.current();
        List<String> notes = new ArrayList<>();
        if (!digests.contains(digest)) {
            jars.put(digest, jar);
            Schema schema = past.stored(digest);
            Schema all = before == null ? schema : new Upgrade(past.saved(name), schema).merged();
            // The releases that judged no libraries also gave the kernels no history.
            boolean mayLackVersions =
                    schema.parts().isEmpty() || installation.judged().isEmpty();
            boolean isLost = (mayLackVersions && !histories.containsKey(name))
                    || (before != null && past.saved(name).hasLostVersions());
            if (schema.parts().isEmpty()) {
                notes.add("the program " + name + " cannot be loaded, so its next upgrade may need "
                        + Vouches.Claim.HISTORY.option(name));
            }
            schemas.put(name, isLost ? all.withLostVersions() : all);
            digests = append(digests, digest);
            boolean isOlder = before != null && installation.staged().equals(Optional.of(at.digest(current)));
            current = isOlder ? current : digests.size();
        }
        installation
                .doubtful()
                .ifPresent(names ->
                        inheritedDoubts.put(name, union(names, inheritedDoubts.getOrDefault(name, Set.of()))));
        if (!recordHistories.containsKey(name)) {
            installation.records().ifPresent(records -> recordHistories.put(name, records));
        }
        installation.judged().ifPresent(judged -> noteJudged(name, judged));
        List<Integer> kernels = at.withKernel(kernel).kernels();
        programs.put(
                name,
                new Registration(digests, current, at.previous(), at.staged(), at.changing(), kernels, at.reach()));
        if (installation.staged().isPresent()) {
            notes.add("a change to the program " + name + " was under way: repeat it");
        }
        return notes;
    }

    /** Follows {@link #inherit}, with all that the lost versions could have saved. */
    @Override
    public Promise<List<String>> inheritHistory(String name, Schema history) {
        Schema known = schemas.get(name);
        if (known != null) {
            schemas.put(name, known.inheriting(history));
            histories.put(name, history);
            if (history.isComplete()) {
                versions.renumberAfter(name, history.countedVersions());
            }
        }
        return Promise.of(List.of());
    }

    @Override
    public Promise<Void> keepHistory(String program, Schema history) {
        histories.put(program, history);
        return Promise.done();
    }

    AdoptedClasses classesOf(ProgramInfo program) {
        return AdoptedClasses.of(program.name(), past.loaded(program.digest()).durableTypes());
    }

    @Override
    public Promise<List<ProgramInfo>> listProgramsOfShard() {
        return Promise.of(programs.read(programs.all(), MOST_PROGRAMS_LISTED).rows().stream()
                .map(row -> info(row.key()).get())
                .toList());
    }

    private Promise<ProgramInfo> change(
            String name, Registration before, List<String> digests, Goal goal, List<String> reach) {
        trialsOf(name).staging(goal.trial()).saveIn(trials, name);
        programs.put(
                name,
                new Registration(
                        digests, before.current(), before.previous(), goal.version(), true, before.kernels(), reach));
        List<Promise<Void>> pushes = pushToAll(name, before, true);
        return hosts.after(pushes).staged(name, pushes);
    }

    /** Each push is a turn of its own, so that no turn holds a jar for every kernel. */
    private List<Promise<Void>> pushToAll(String name, Registration at, boolean withJars) {
        Host self = hosts.at(hosts.ownKernel());
        return liveKernels(at).map(kernel -> self.push(name, kernel, withJars)).toList();
    }

    @Override
    public Promise<Void> push(String name, int kernel, boolean withJars) {
        Registration at = versions.registration(name);
        String current = at.digest(at.current());
        Optional<String> staged = at.staged() == 0 ? Optional.empty() : Optional.of(at.digest(at.staged()));
        Optional<Set<String>> doubtful = doubtful(name, at);
        Trials tried = trialsOf(name);
        Optional<Set<String>> judged = Optional.of(Stream.of(Stream.of(current), staged.stream(), tried.digests())
                .flatMap(digests -> digests)
                .filter(digest -> isJudged(name, digest))
                .collect(Collectors.toCollection(TreeSet::new)));
        Optional<RecordHistory> records = Optional.ofNullable(recordHistories.get(name));
        Host host = hosts.at(kernel);
        var unstaged = new Installation(current, Optional.empty(), at.reach(), doubtful, judged, records);
        var whole = new Installation(current, staged, at.reach(), doubtful, judged, records);
        if (!withJars) {
            return whole.sendTo(host, name, tried, List.of());
        }
        List<Promise<Void>> sent = new ArrayList<>();
        // A kernel keeps the history for this shard's heir.
        if (at.digests().size() > 1
                || histories.containsKey(name)
                || past.saved(name).hasLostVersions()) {
            sent.add(host.keepHistory(
                    name, past.saved(name).counting(at.digests().size())));
        }
        // Two jars may not fit in one message. No kernel has switched while one is staged, so that one can come second.
        Stream.concat(Stream.of(current), tried.unstaged().digests().distinct())
                .forEach(digest -> sent.add(unstaged.sendTo(host, name, tried.unstaged(), List.of(past.jar(digest)))));
        staged.map(digest -> tried.next().map(Trial::digest).orElse(digest))
                .ifPresent(digest -> sent.add(whole.sendTo(host, name, tried, List.of(past.jar(digest)))));
        return sent.size() == 1 ? sent.getFirst() : hosts.after(sent).allKept(sent);
    }

    private boolean isJudged(String name, String digest) {
        return judgedJars.getOrDefault(name, Set.of()).contains(digest);
    }

    private void noteJudged(String name, Set<String> digests) {
        judgedJars.put(name, union(digests, judgedJars.getOrDefault(name, Set.of())));
    }

    /** See {@link Installation}. */
    private Optional<Set<String>> doubtful(String name, Registration at) {
        Schema saved = past.saved(name);
        boolean runsOnlyNewest =
                at.current() == at.digests().size() && (at.staged() == 0 || at.staged() == at.current());
        Set<String> inherited = inheritedDoubts.get(name);
        if (inherited != null) {
            return Optional.of(union(inherited, saved.componentNames()));
        }
        return runsOnlyNewest && !saved.hasRemovedComponents() ? Optional.empty() : Optional.of(saved.componentNames());
    }

    private Stream<Integer> liveKernels(Registration at) {
        return at.kernels().stream().filter(kernel -> !hosts.topology().isAbandoned(kernel));
    }

    private static Set<String> union(Set<String> some, Set<String> others) {
        return Stream.concat(some.stream(), others.stream()).collect(Collectors.toCollection(TreeSet::new));
    }

    Promise<ProgramInfo> info(String name) {
        Registration at = versions.registration(name);
        return Promise.of(new ProgramInfo(
                name,
                at.current(),
                at.digests().size(),
                at.digest(at.current()),
                Jar.isTrusted(at.digest(at.current())),
                (int) liveKernels(at).count(),
                at.changing(),
                at.reach(),
                trialsOf(name).now()));
    }

    private Registration settled(String name) {
        Registration registration = versions.registration(name);
        if (registration.changing()) {
            throw new Refusals.UpgradeRefused("an earlier change to " + name + " has not yet reached every kernel");
        }
        return registration;
    }

    private static <T> List<T> append(List<T> items, T last) {
        return Stream.concat(items.stream(), Stream.of(last)).toList();
    }
}
