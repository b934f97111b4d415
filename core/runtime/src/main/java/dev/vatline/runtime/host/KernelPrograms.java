package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.NameChange;
import dev.vatline.kernel.turn.NameUse;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.kernel.turn.Unanswered;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.program.ComponentHistory;
import dev.vatline.runtime.program.LaterCalls;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.runtime.program.ProgramCache;
import dev.vatline.runtime.program.ProgramRefused;
import dev.vatline.runtime.program.RecordHistory;
import dev.vatline.runtime.program.Schema;
import dev.vatline.runtime.service.ServiceProgram;
import dev.vatline.runtime.vat.AdoptedClasses;
import dev.vatline.runtime.vat.Code;
import dev.vatline.runtime.vat.MigrationWalk;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.runtime.vat.RowTable;
import dev.vatline.runtime.vat.SavedState;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.NamesOnly;
import dev.vatline.values.OtherVersions;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.directory.HostDirectory;
import dev.vatline.values.directory.Order;
import dev.vatline.values.directory.Trial;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the turns of one open kernel: finds each vat's code, which is its program's current or staged version. */
public final class KernelPrograms implements Programs, Surroundings {
    /** The hosts' methods that make no call of a program's, though a chain may go on from their results. */
    private static final Set<String> LOOKUPS =
            Set.of("lookup", "lookupUnordered", "service", "find", "findFor", "findHere");

    /** A program as this kernel has it, with those of its jars that have been needed, by digest. */
    private record Installed(
            Installation installation,
            Trials trials,
            Map<String, Version> versions,
            Map<String, LaterCalls> laterCalls) {}

    private record Version(LoadedProgram jar, OtherVersions others) {}

    private static final Code HOST_CODE = Code.of(SystemObject.class.getClassLoader());

    private final Topology topology;
    private final @Nullable Code classPath;
    private final ProgramCache cache;
    private final Duration keyLifetime;
    private final LongSupplier secrets;
    final ServiceProgram services;
    private final Function<TurnScope, Directory> directories = this::directory;

    /** A copy of the host's rows, which it has this forget when it changes one. */
    private final Map<String, Installed> installed = new HashMap<>();

    /** The digests that each program has had loaded ahead. That is tried once, so no vat waits for ever. */
    private final Map<String, List<String>> wanted = new HashMap<>();

    private @Nullable AdoptedClasses adopter;

    public KernelPrograms(
            Topology topology,
            @Nullable Code classPath,
            ProgramCache cache,
            Duration keyLifetime,
            LongSupplier secrets,
            ServiceProgram services) {
        this.services = services;
        this.secrets = secrets;

        this.topology = topology;
        this.classPath = classPath;
        this.cache = cache;
        this.keyLifetime = keyLifetime;
    }

    @Override
    public Turn run(Delivery delivery) {
        if (Names.isHost(delivery.object())) {
            TurnScope scope = new TurnScope(delivery);
            return new TurnRunner(scope, HOST_CODE)
                    .runHost(
                            SystemObject.class,
                            Host.class,
                            (host, method) ->
                                    SystemObject.partFor(method, new Hosts(host, scope, topology, keyLifetime, this)),
                            directories);
        }
        if (ServiceProgram.isNamed(delivery.program())) {
            return services.run(delivery, directories);
        }
        if (classPath != null && delivery.program().isEmpty()) {
            return new TurnRunner(new TurnScope(delivery).atClusterVersion(topology.clusterVersion()), classPath)
                    .run(directories);
        }
        try {
            return runDeployed(delivery);
        } catch (ProgramRefused error) {
            // Nothing has adopted the vat, or this node refuses a jar that passed where it was deployed.
            Outcome.Failure why = Outcomes.notRun(error, "vat " + delivery.vatName());
            TurnScope scope = new TurnScope(delivery);
            return programOf(delivery).isEmpty() ? TurnRunner.parked(scope, why) : TurnRunner.unreadable(scope, why);
        }
    }

    @Override
    public Surroundings surroundings() {
        return this;
    }

    @Override
    public boolean isRetiring(int kernel) {
        return topology.isRetiring(kernel);
    }

    @Override
    public boolean isPaused(String vat) {
        return topology.isPaused(vat);
    }

    @Override
    public List<String> pauses() {
        return topology.pauses();
    }

    @Override
    public long quotaBytes(String vat, int kernel) {
        return topology.quotaBytes(vat, kernel);
    }

    @Override
    public boolean carriesCaller(String holder) {
        return Grant.matches(topology.callers().holders(), holder);
    }

    @Override
    public boolean needsCaller(Value message, boolean isForHost) {
        String method = Values.methodOf(message);
        return isForHost
                ? !LOOKUPS.contains(method)
                : method.equals(Order.CONSTRUCTOR)
                        || method.equals(MigrationWalk.METHOD)
                        || topology.callers().has(method);
    }

    @Override
    public boolean hasDirectory() {
        return true;
    }

    @Override
    public boolean isKernel(int kernel) {
        return kernel < topology.regions().size();
    }

    @Override
    public boolean isReady(Delivery vat) {
        return programOf(vat).isEmpty()
                || ServiceProgram.isNamed(vat.program())
                || installed.containsKey(programOf(vat))
                || wanted.computeIfAbsent(programOf(vat), _ -> startLoading(vat)).stream()
                        .noneMatch(cache::isLoading);
    }

    @Override
    public boolean hasLoaded(String program) {
        return installed.containsKey(program);
    }

    @Override
    public String versionOf(Delivery vat) {
        try {
            return isBehind(vat)
                    ? vat.earlierVersion()
                    : trials(vat).digestNow(vat.vatName(), installation(vat).current());
        } catch (ProgramRefused _) {
            return "";
        }
    }

    @Override
    public boolean stillRuns(Delivery turn, String digest) {
        Installed program = installed.get(programOf(turn));
        if (program == null) {
            // It has been installed again since the turn ran.
            return false;
        }
        Installation installation = program.installation();
        return program.trials()
                        .digestNow(turn.vatName(), installation.current())
                        .equals(digest)
                || installation
                        .staged()
                        .map(staged -> program.trials().digestNext(turn.vatName(), staged))
                        .equals(Optional.of(digest));
    }

    @Override
    public boolean isBehind(Delivery vat) {
        try {
            return isBehind(installation(vat), trials(vat), vat);
        } catch (ProgramRefused _) {
            return false;
        }
    }

    @Override
    public Value requestToMove(Delivery vat, int kernel) {
        return Values.message("rebalance", List.of(vat.vatName(), kernel), new TurnScope(vat));
    }

    @Override
    public Value requestToAudit(Delivery host, List<Object> entry, boolean isCopy) {
        return Values.message(isCopy ? "auditCopy" : "audit", entry, new TurnScope(host));
    }

    @Override
    public Value requestToOffer(String topic) {
        return Values.message("offerEntries", List.of(topic), NamesOnly.SCOPE);
    }

    @Override
    public boolean isRestored() {
        return topology.isRestored();
    }

    @Override
    public Value requestToFinishRaise() {
        return Values.message("finishRaise", List.of(), NamesOnly.SCOPE);
    }

    @Override
    public List<NameUse> namesIn(Value request) {
        return RequestNames.in(request);
    }

    @Override
    public NameChange changeIn(Value request) {
        return RequestNames.changeIn(request);
    }

    @Override
    public List<Unanswered> unanswered(long nowMillis, LongPredicate isHere) {
        return services.unanswered(nowMillis, isHere);
    }

    @Override
    public long newSecret() {
        return secrets.getAsLong();
    }

    boolean hasClassPath() {
        return classPath != null;
    }

    /** Null until a program has adopted the vats that name none. It never changes after that. */
    @Nullable
    AdoptedClasses adopter(Delivery delivery) {
        if (adopter == null && classPath == null) {
            adopter = (AdoptedClasses) findHostRow("adopters", Adopting.NO_PROGRAM, delivery);
        }
        return adopter;
    }

    String programOf(String madeWith, Delivery delivery) {
        AdoptedClasses classes = madeWith.isEmpty() ? adopter(delivery) : null;
        return classes == null ? madeWith : classes.program();
    }

    private String programOf(Delivery vat) {
        return programOf(vat.program(), vat);
    }

    ProgramCache cache() {
        return cache;
    }

    void forget(String program) {
        installed.remove(program);
        wanted.remove(program);
    }

    /** Returns the jars' digests. What goes wrong is left for the turn to meet and report. */
    private List<String> startLoading(Delivery vat) {
        try {
            Installation installation = installation(vat);
            List<String> digests = Stream.concat(
                            Stream.of(installation.current()), trials(vat).now().map(Trial::digest).stream())
                    .toList();
            for (String digest : digests) {
                if (installation.isJudged(digest)) {
                    cache.loadAhead(digest, () -> jar(digest, vat));
                } else {
                    cache.checkAhead(jar(digest, vat));
                }
            }
            return digests;
        } catch (ProgramRefused _) {
            return List.of();
        }
    }

    private Turn runDeployed(Delivery delivery) {
        Installed program = installed(delivery);
        Installation installation = program.installation();
        Trials trials = program.trials();
        boolean isBehind = isBehind(installation, trials, delivery);
        String digest =
                isBehind ? delivery.earlierVersion() : trials.digestNow(delivery.vatName(), installation.current());
        TurnRunner first = runner(delivery, program, digest);
        Turn turn = first.run(directories);
        if (first.progress() == TurnRunner.Progress.CALL_UNREADABLE) {
            turn = unread(turn, delivery, program, digest);
        }
        if (first.progress() == TurnRunner.Progress.STARTED
                || isBehind
                || installation.staged().isEmpty()) {
            return turn;
        }
        // A kernel that has switched may call a method that only the staged version has, which then saves in its own
        // way.
        TurnRunner next = runner(
                delivery,
                program,
                trials.digestNext(delivery.vatName(), installation.staged().get()));
        Turn attempt = next.run(directories);
        return next.progress() == TurnRunner.Progress.CALL_UNREADABLE ? turn : attempt;
    }

    /** After a rollback, a call that a later version's vat may have sent waits for that version. */
    private Turn unread(Turn turn, Delivery call, Installed program, String digest) {
        if (program.installation().doubtful().isEmpty()
                || call.isContinuation()
                || !(turn.outcome() instanceof Outcome.Failure why)
                || why.certainty() != Outcome.Certainty.NOT_RUN) {
            return turn;
        }
        LaterCalls later = program.laterCalls()
                .computeIfAbsent(
                        digest,
                        _ -> findHostRow("histories", programOf(call), call) instanceof Schema history
                                ? LaterCalls.of(history, jar(digest, call), load(program.installation(), digest, call))
                                : LaterCalls.NONE);
        return later.includes(SavedState.className(Objects.requireNonNull(call.state())), call.message())
                ? Turn.parked(why)
                : turn;
    }

    /** Whether a vat has come from a kernel that has switched, as this one is about to. */
    private static boolean isBehind(Installation installation, Trials trials, Delivery vat) {
        return installation.staged().isPresent()
                && trials.digestNext(vat.vatName(), installation.staged().get()).equals(vat.earlierVersion())
                && !trials.digestNow(vat.vatName(), installation.current()).equals(vat.earlierVersion());
    }

    private TurnRunner runner(Delivery delivery, Installed program, String digest) {
        delivery.noteJar(digest);
        Installation installation = program.installation();
        Version version = program.versions().get(digest);
        if (version == null) {
            version = version(installation, digest, delivery);
            program.versions().put(digest, version);
        }
        return new TurnRunner(
                new TurnScope(delivery)
                        .adoptedBy(delivery.program().isEmpty() ? adopter(delivery) : null)
                        .atClusterVersion(topology.clusterVersion())
                        .recalling(installation.records().orElse(RecordHistory.NONE)::of)
                        .beside(version.others()),
                version.jar().codeOf(programOf(delivery)));
    }

    private Installed installed(Delivery delivery) {
        Installed program = installed.get(programOf(delivery));
        if (program == null) {
            Installation installation = installation(delivery);
            Version current = version(installation, installation.current(), delivery);
            program = new Installed(
                    installation,
                    trials(delivery),
                    new HashMap<>(Map.of(installation.current(), current)),
                    new HashMap<>());
            installed.put(programOf(delivery), program);
        }
        if (program.installation().staged().isEmpty()) {
            requireNoOutdatedValues(program, delivery);
        }
        return program;
    }

    /** Only an earlier release could roll back to a version that reads a removed component. */
    private void requireNoOutdatedValues(Installed program, Delivery delivery) {
        Installation installation = program.installation();
        Set<String> dropped = Objects.requireNonNull(program.versions().get(installation.current()))
                .others()
                .dropped();
        if (!dropped.isEmpty()
                && !Collections.disjoint(
                        dropped,
                        installation.records().orElse(RecordHistory.NONE).lapsed())) {
            throw new ProgramRefused(("the program %s was rolled back across the removal of a component, and would"
                            + " read outdated values: go forward with `vatline rollback %<s --to VERSION`")
                    .formatted(programOf(delivery)));
        }
    }

    /** A kernel gets the program's history before each change. */
    private Version version(Installation installation, String digest, Delivery delivery) {
        LoadedProgram jar = load(installation, digest, delivery);
        if (installation.doubtful().isEmpty()) {
            return new Version(jar, OtherVersions.NONE);
        }
        Set<String> names = installation.doubtful().get();
        return new Version(
                jar,
                findHostRow("histories", programOf(delivery), delivery) instanceof Schema history
                        ? new ComponentHistory(history).seenBy(jar(digest, delivery), jar, names)
                        : OtherVersions.withNoHistory(names));
    }

    /** A jar that an earlier release deployed runs only if this one would deploy it. */
    private LoadedProgram load(Installation installation, String digest, Delivery delivery) {
        Supplier<byte[]> jar = () -> jar(digest, delivery);
        LoadedProgram program = cache.get(digest, jar);
        try {
            return installation.isJudged(digest) ? program : program.requireStillFit(jar);
        } catch (ProgramRefused why) {
            throw new ProgramRefused("the program %s waits for `vatline upgrade`, since this release refuses it: %s"
                    .formatted(programOf(delivery), why.getMessage()));
        }
    }

    private Installation installation(Delivery delivery) {
        if (programOf(delivery).isEmpty()) {
            throw new ProgramRefused(
                    "nodes no longer run vats from their class path: run `vatline deploy --trusted --adopt JAR`");
        }
        return (Installation) hostRow("installed", programOf(delivery), delivery);
    }

    private Trials trials(Delivery delivery) {
        return findHostRow("installedTrials", programOf(delivery), delivery) instanceof Trials found
                ? found
                : Trials.NONE;
    }

    private byte[] jar(String digest, Delivery delivery) {
        return (byte[]) hostRow("jars", digest, delivery);
    }

    private Object hostRow(String table, String key, Delivery delivery) {
        Object row = findHostRow(table, key, delivery);
        if (row == null) {
            throw new ProgramRefused("this kernel does not have the program " + programOf(delivery));
        }
        return row;
    }

    private static @Nullable Object findHostRow(String table, String key, Delivery delivery) {
        ObjectType.TableSlot slot = Objects.requireNonNull(SystemObject.tables().get(table));
        Scope scope = new TurnScope(delivery);
        Value row = delivery.hostRow(RowTable.wholeKey(slot, key, scope, new ArrayList<>()));
        return row == null ? null : Values.decode(row, slot.values(), scope);
    }

    private Directory directory(TurnScope scope) {
        return new HostDirectory(scope, scope.delivery().birthKernel(), programOf(scope.delivery()), name -> {
            if (NameRequests.missesWait(topology)) {
                CreationsUnderWay.noteSent(name, scope);
            }
        });
    }
}
