package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.program.Schema;
import dev.vatline.runtime.vat.AdoptedClasses;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Values;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.Order;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The program of every kernel's system vat. It hands the work of other hosts' calls to a {@link Shard}, a {@link
 * Builder}, a {@link Loading} or a {@link Registry}.
 */
public final class SystemObject extends Reception {
    private record UnusedTicket(String holder, Timer expiry) {}

    private static final Duration SHORTEST_TICKET_LIFETIME = Duration.ofMinutes(1);
    private static final Duration LONGEST_TICKET_LIFETIME = Duration.ofMinutes(10);

    private final Table<String, Shard.Listing> vats = table();
    private final Table<SessionNames.Name, Integer> sessions = table();
    private final Table<SessionNames.Name, Long> sessionClaims = table();
    private final Table<String, Integer> sessionsByHolder = table();

    /** When each of those counts began, unless an earlier version began it. */
    private final Table<String, Instant> sessionsCountedSince = table();

    private final Table<String, Registry.Registration> programs = table();
    private final Table<String, Schema> schemas = table();
    private final Table<String, byte[]> jars = table();
    private final Table<String, Installation> installed = table();
    private final Table<String, Promise<Void>> fetching = table();
    private final Table<String, Promise<Void>> gates = table();

    private final Table<KeyedCalls.Key, KeyedCalls.First> keyedCalls = table();
    private final Table<String, Remote> queues = table();
    private final Table<String, Promise<Directory.Entry>> moves = table();
    private final Table<String, Promise<Void>> ends = table();
    private final Table<String, String> neighbours = table();
    private final Table<Long, UnusedTicket> tickets = table();
    private final Table<ShownReferences.Key, ShownReferences.Kept> shown = table();

    private final Table<String, Set<String>> inheritedDoubts = table();
    private final Table<String, Schema> histories = table();
    private final Table<HostAuditLog.Key, AuditEntry> auditLog = table();
    private final Table<Integer, Instant> lostKeys = table();
    private final Table<String, Long> changesSent = table();

    /** For each key whose call has failed: whether a caller has been given that. */
    private final Table<KeyedCalls.Key, Boolean> failuresShown = table();

    private final Table<String, AdoptedClasses> adopters = table();

    private transient Hosts hosts;
    private transient KernelPrograms kernelPrograms;

    /** The runtime restores a host from nothing, and never constructs one. */
    SystemObject(Hosts hosts, KernelPrograms kernelPrograms) {
        this.hosts = hosts;
        this.kernelPrograms = kernelPrograms;
    }

    void prepare(Hosts turnHosts, KernelPrograms programsOfKernel) {
        hosts = turnHosts;
        kernelPrograms = programsOfKernel;
    }

    @Override
    public Promise<Integer> holdSession(String holder, String name, int kernel) {
        requireHost();
        return sessionNames().claim(new SessionNames.Name(holder, name), kernel, uniqueId(), lostKeys());
    }

    @Override
    public Promise<Void> openSession(String holder, String name, long claim) {
        requireHost();
        Value whenEnded = Values.message("sessionEnded", List.of(holder, name, claim), hosts.scope());
        hosts.scope().add(new Act.OpenSession(holder, name, whenEnded.bytes()), 0);
        return Promise.done();
    }

    @Override
    public void sessionEnded(String holder, String name, long claim) {
        requireHost();
        after(hosts.shardOf(name).freeSession(holder, name, claim)).sessionNoted();
    }

    @Override
    public Promise<Void> freeSession(String holder, String name, long claim) {
        requireHost();
        sessionNames().free(new SessionNames.Name(holder, name), claim);
        return Promise.done();
    }

    @Override
    public void sessionNoted() {}

    private SessionNames sessionNames() {
        return new SessionNames(
                sessions, sessionClaims, sessionsByHolder, sessionsCountedSince, hosts, this::waitFor, now());
    }

    @Override
    public Promise<Keyed> callUnlessKnown(
            KeyedCalls.Key key, String fingerprint, Remote target, List<Packed> messages) {
        requireHost();
        boolean isNew = !keyedCalls.containsKey(key);
        Refusal refusal = isNew ? lostKeys().refusalOfKey(key.key()) : null;
        if (refusal != null) {
            return Promise.failed(refusal);
        }
        KeyedCalls calls = new KeyedCalls(keyedCalls, hosts.scope());
        Keyed keyed = calls.call(key, fingerprint, target, messages);
        if (isNew) {
            after(keyed.last()).keyAnswered(key);
            return Promise.of(keyed);
        }
        after(target).lookedUpAgain();
        Value grown = calls.grown(keyed.last());
        return Promise.of(grown == null ? keyed : withoutReferences(key, grown, calls.lotsOf(grown)));
    }

    /** A caller with no session is only shown the names of a result's references, so its node need not be given them. */
    private Keyed withoutReferences(KeyedCalls.Key key, Value result, List<Map<String, Remote>> lots) {
        List<Promise<Map<String, Long>>> parts = lots.stream()
                .flatMap(lot -> keepAtShards(key.holder(), lot).stream())
                .toList();
        NameHandle kept = References.exported(after(parts).joinMarks(parts), hosts.scope());
        List<Long> names = Arrays.stream(result.references()).boxed().toList();
        return new Keyed(
                Optional.empty(),
                References.promise(kept, Object.class),
                Optional.of(new Unheld(result.bytes(), names)));
    }

    @Override
    public void lookedUpAgain() {}

    @Override
    public Promise<Keyed> refuseKey(KeyedCalls.Key key, String vat) {
        requireHost();
        Refusal refusal = keyedCalls.containsKey(key)
                ? new Refusals.NoLongerAllowed(vat)
                : lostKeys().refusalOfKey(key.key());
        return Promise.failed(refusal == null ? new Refusals.NotAllowed("this token may not look up " + vat) : refusal);
    }

    @Override
    public Promise<Boolean> mayHaveHad(KeyedCalls.Key key) {
        requireHost();
        return Promise.of(keyedCalls.containsKey(key) || lostKeys().refusalOfKey(key.key()) != null);
    }

    @Override
    public Promise<Boolean> keepsUnknown(KeyedCalls.Key key, String failureType) {
        requireHost();
        KeyedCalls.First first = keyedCalls.get(key);
        return Promise.of(first != null && first.hasEndedUnknown(failureType));
    }

    @Override
    public void keyAnswered(KeyedCalls.Key key) {
        KeyedCalls.First first = keyedCalls.get(key);
        if (first != null && !first.result().succeeded() && !failuresShown.containsKey(key)) {
            failuresShown.put(key, false);
        }
        after(hosts.keyLifetime()).forgetKey(key);
    }

    @Override
    public void noteFailureShown(KeyedCalls.Key key) {
        requireHost();
        if (keyedCalls.containsKey(key)) {
            failuresShown.put(key, true);
        }
    }

    /** Nobody holds this step's result, so its failure goes to the operator's list. */
    @Override
    public Promise<Void> reportUnshown(KeyedCalls.Key key, Promise<Object> result) {
        return Promise.failed(KeyedCalls.unshown(key, result.failure().orElseThrow()));
    }

    @Override
    public Promise<Void> forgetLostKeysOfShard() {
        requireHost();
        lostKeys().forget();
        return Promise.done();
    }

    @Override
    public Promise<Void> holdOwnLostKeys(boolean isHeld) {
        requireHost();
        lostKeys().hold(isHeld);
        return Promise.done();
    }

    @Override
    public Promise<Void> holdOwnLostSessions(boolean isHeld) {
        requireHost();
        lostKeys().holdSessions(isHeld);
        return Promise.done();
    }

    @Override
    public Promise<Ticket> newTicket() {
        long number = uniqueId();
        // A ticket stands in for a key, so it stays no longer than one, unless an upload would then have too little
        // time.
        Duration lifetime = Duration.ofMillis(Math.clamp(
                hosts.keyLifetime().toMillis(),
                SHORTEST_TICKET_LIFETIME.toMillis(),
                LONGEST_TICKET_LIFETIME.toMillis()));
        tickets.put(number, new UnusedTicket(holder(), schedule(lifetime, steps -> steps.forgetTicket(number))));
        return Promise.of(new Ticket(hosts.ownKernel(), number));
    }

    @Override
    public Promise<Boolean> takeTicket(String holder, long number) {
        requireHost();
        UnusedTicket ticket = tickets.get(number);
        if (ticket == null || !ticket.holder.equals(holder)) {
            return Promise.of(false);
        }
        ticket.expiry.cancel();
        tickets.remove(number);
        return Promise.of(true);
    }

    @Override
    public void forgetTicket(long number) {
        tickets.remove(number);
    }

    @Override
    public Promise<Map<String, Long>> keepShownOfShard(String holder, Map<String, Remote> references) {
        requireHost();
        long newMark = hosts.scope().delivery().idPrefix();
        Map<String, Long> marks = new LinkedHashMap<>();
        references.forEach((name, reference) -> {
            var key = new ShownReferences.Key(holder, name);
            Timer expiry = schedule(hosts.keyLifetime(), steps -> steps.forgetShown(key));
            marks.put(name, new ShownReferences(shown).keep(key, reference, expiry, newMark));
        });
        return Promise.of(marks);
    }

    @Override
    public Remote findShown(ShownReferences.Key key) {
        requireHost();
        return new ShownReferences(shown).find(key);
    }

    @Override
    public void forgetShown(ShownReferences.Key key) {
        shown.remove(key);
    }

    @Override
    public void forgetKey(KeyedCalls.Key key) {
        KeyedCalls.First first = keyedCalls.get(key);
        if (first != null && !first.result().isSettled()) {
            // Formats 1 and 2 set this timer when the request came.
            after(first.result()).keyAnswered(key);
        } else {
            if (first != null && !failuresShown.getOrDefault(key, true)) {
                var _ = later().reportUnshown(key, first.result());
            }
            keyedCalls.remove(key);
            failuresShown.remove(key);
        }
    }

    @Override
    public Promise<Void> install(
            String program,
            String current,
            Optional<String> staged,
            List<String> reach,
            List<byte[]> sent,
            Optional<Set<String>> doubtful) {
        builder().install(program, new Installation(current, staged, reach, doubtful), sent);
        kernelPrograms.forget(program);
        adopting().retryParked(program);
        return sent.isEmpty() ? Promise.done() : loading().start(sent, List.of());
    }

    @Override
    public Remote find(String name, Reach reach) {
        return shard().find(name, reach);
    }

    @Override
    public Remote findNow(String name, Reach reach) {
        return shard().findNow(name, reach);
    }

    @Override
    public Remote register(Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside) {
        return shard().register(order, mayExist, reach, beside);
    }

    @Override
    public Remote registerNow(Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside) {
        return shard().registerNow(order, mayExist, reach, beside);
    }

    @Override
    public Remote registered(String name, Promise<Remote> built) {
        return shard().registered(name, built);
    }

    @Override
    public Promise<Void> unregister(String name, Reach reach) {
        return shard().unregister(name, reach);
    }

    @Override
    public Promise<Void> unregisterBuilt(String name, Reach reach) {
        return shard().unregisterBuilt(name, reach);
    }

    @Override
    public Promise<Void> unregistered(String name, Promise<Void> demolished) {
        return shard().unregistered(name, demolished);
    }

    @Override
    public Promise<List<Directory.Entry>> describeNow(String name) {
        return shard().describeNow(name);
    }

    @Override
    public void leftQueue(String name) {
        shard().leftQueue(name);
    }

    @Override
    public Promise<List<Directory.Entry>> listShard(String prefix, String after, int limit, Reach reach) {
        requireHost();
        return goOnListing(ShardListing.start(prefix, after, limit, reach));
    }

    @Override
    public Promise<List<Directory.Entry>> goOnListing(ShardListing listing) {
        return listing.finish(shard());
    }

    @Override
    public Promise<Integer> locate(String name) {
        return shard().locate(name);
    }

    @Override
    public Promise<Integer> located(Promise<List<Directory.Entry>> entry) {
        return shard().located(entry);
    }

    @Override
    public Promise<Directory.Entry> relocate(Move move, Reach reach) {
        return relocation().request(move, reach);
    }

    @Override
    public void rebalance(String name, int kernel) {
        requireHost();
        after(move(Move.to(name, kernel, Move.Authority.BALANCING))).rebalanced();
    }

    @Override
    public void rebalanced() {}

    @Override
    public void audit(String who, String action, String subject, String detail) {
        requireHost();
        var entry = new AuditEntry(now().toEpochMilli(), who, action, subject, detail, AuditEntry.DONE);
        var _ = auditLog().add(entry, uniqueId());
    }

    @Override
    public Promise<Directory.Entry> startMove(Move move, Promise<Remote> root) {
        return relocation().start(move, root);
    }

    @Override
    public Promise<Void> prepareFor(String program) {
        return builder().prepareFor(program);
    }

    @Override
    public Promise<Void> prepared(String program, Promise<Void> fetch) {
        return builder().prepared(program, fetch);
    }

    @Override
    public Promise<Directory.Entry> sendVat(String name, int target, Promise<Void> prepared) {
        return relocation().send(name, target, prepared);
    }

    @Override
    public Promise<Void> dispatch(Remote root, int kernel) {
        return builder().dispatch(root, kernel);
    }

    @Override
    public Promise<Directory.Entry> finishMove(String name, int target, Promise<Void> moved) {
        return relocation().finish(name, target, moved);
    }

    @Override
    public Remote lookForNeighbour(Promise<Integer> kernel, Order order, Optional<Promise<Boolean>> isInRing) {
        return new Neighbours(shard()).look(kernel, order, isInRing);
    }

    @Override
    public Promise<Boolean> leadsTo(String origin, String name, String passed, int hops) {
        return new Neighbours(shard()).leadsTo(origin, name, passed, hops);
    }

    @Override
    public Remote build(Order order) {
        return builder().build(order);
    }

    @Override
    public Remote constructedAs(String name, Remote root, Promise<Remote> construction) {
        return builder().constructedAs(name, root, construction);
    }

    @Override
    public Remote fetchedFor(Order order, Promise<Void> program, int asker) {
        return builder().fetchedFor(order, program, asker);
    }

    @Override
    public Remote fetchedForAnother(Order order, int asker) {
        return builder().fetchedForAnother(order, asker);
    }

    @Override
    public Promise<Void> demolish(Remote root) {
        return builder().demolish(root);
    }

    @Override
    public Promise<ProgramInfo> release(
            String program, byte[] jar, Intent intent, Optional<List<String>> reach, Optional<DeployOptions> options) {
        byte[] stored = toStore(program, jar, options.orElse(DeployOptions.NONE));
        Promise<ProgramInfo> released =
                whenReady(program, stored, steps -> steps.releaseNow(program, stored, intent, reach, options));
        return options.orElse(DeployOptions.NONE).adopts() ? after(released).adoptReleased(released) : released;
    }

    @Override
    public Promise<Void> checkRelease(String program, byte[] jar, Intent intent, Optional<DeployOptions> options) {
        byte[] stored = toStore(program, jar, options.orElse(DeployOptions.NONE));
        return whenReady(program, stored, steps -> steps.checkReleaseNow(program, stored, intent, options));
    }

    @Override
    public Promise<Void> checkReleaseNow(String program, byte[] jar, Intent intent, Optional<DeployOptions> options) {
        registry().check(program, jar, intent, options.orElse(DeployOptions.NONE));
        return Promise.done();
    }

    @Override
    public Promise<ProgramInfo> releaseNow(
            String program, byte[] jar, Intent intent, Optional<List<String>> reach, Optional<DeployOptions> options) {
        return registry().release(program, jar, intent, reach, options.orElse(DeployOptions.NONE));
    }

    @Override
    public Promise<ProgramInfo> adoptReleased(Promise<ProgramInfo> released) {
        return released.succeeded() ? adopting().start(registry().classesOf(released.get()), released.get()) : released;
    }

    @Override
    public Promise<ProgramInfo> adoptEverywhere(Promise<AdoptedClasses> agreed, ProgramInfo program) {
        return adopting().everywhere(agreed.get(), program);
    }

    @Override
    public Promise<ProgramInfo> adoptedEverywhere(List<Promise<AdoptedClasses>> parts, ProgramInfo program) {
        parts.forEach(Promise::get);
        return Promise.of(program);
    }

    @Override
    public Promise<AdoptedClasses> adopt(AdoptedClasses classes) {
        Promise<Void> fetch = builder().prepareFor(classes.program());
        return after(fetch).adoptFetched(classes, fetch);
    }

    @Override
    public Promise<AdoptedClasses> adoptFetched(AdoptedClasses classes, Promise<Void> fetch) {
        fetch.get();
        return Promise.of(adopting().keep(classes));
    }

    @Override
    public Promise<Void> prepareForAdopted(AdoptedClasses classes) {
        Promise<AdoptedClasses> adopted = adopt(classes);
        return after(adopted).preparedForAdopted(adopted);
    }

    @Override
    public Promise<Void> preparedForAdopted(Promise<AdoptedClasses> adopted) {
        adopted.get();
        return Promise.done();
    }

    @Override
    public Remote registerAdopted(Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside) {
        requireHost();
        if (hosts.adopter() == null && !vats.containsKey(order.name())) {
            throw new Refusal("the blueprint names no program: deploy its class, and choose that with fromProgram");
        }
        return register(order, mayExist, reach, beside);
    }

    @Override
    public Promise<ProgramInfo> revert(String program, Optional<Integer> version) {
        return loading()
                .whenLoaded(
                        program,
                        registry().jarsOfRollback(program, version),
                        List.of(),
                        steps -> steps.revertNow(program, version));
    }

    @Override
    public Promise<ProgramInfo> revertNow(String program, Optional<Integer> version) {
        return registry().revert(program, version);
    }

    @Override
    public Promise<ProgramInfo> staged(String program, List<Promise<Void>> pushes) {
        return registry().staged(program, pushes);
    }

    @Override
    public Promise<ProgramInfo> unstaged(String program, String cause) {
        return registry().unstaged(program, cause);
    }

    @Override
    public Promise<ProgramInfo> switched(String program, List<Promise<Void>> pushes) {
        return registry().switched(program, pushes);
    }

    @Override
    public Promise<List<ProgramInfo>> listProgramsOfShard() {
        return Promise.of(registry().list());
    }

    @Override
    public Promise<Void> subscribe(String program, int kernel) {
        return loading()
                .inTurn(program, () -> subscribeNow(program, kernel), steps -> steps.subscribeNow(program, kernel));
    }

    @Override
    public Promise<Void> subscribeNow(String program, int kernel) {
        return registry().subscribe(program, kernel);
    }

    @Override
    public Promise<Void> push(String program, int kernel, boolean withJars) {
        return registry().push(program, kernel, withJars);
    }

    @Override
    public Promise<Void> awaitLoaded(List<String> digests) {
        return loading().awaitLoaded(digests);
    }

    @Override
    public Promise<Void> addVersion(String program, int version, Schema earlier) {
        return past().addVersion(program, version, earlier);
    }

    @Override
    public void passedGate(String program) {
        loading().passedGate(program);
    }

    @Override
    public Promise<List<String>> relistOwn(List<Integer> heirs) {
        requireHost();
        lostKeys().start();
        return relisting().own(heirs);
    }

    @Override
    public Promise<List<String>> relistVats(List<Integer> heirs, long afterId) {
        requireHost();
        return relisting().vats(heirs, afterId);
    }

    @Override
    public Promise<List<String>> relistProgram(String program, int heir) {
        requireHost();
        return relisting().program(program, heir);
    }

    @Override
    public Promise<List<String>> unlistLost(String from) {
        requireHost();
        return relisting().unlistLost(from);
    }

    @Override
    public Promise<List<String>> endLostChanges(List<Integer> heirs) {
        requireHost();
        return relisting().endLostChanges(heirs);
    }

    @Override
    public Promise<List<String>> inheritVat(String name, Remote root, String program, String className, int kernel) {
        requireHost();
        return relisting()
                .inheritVat(
                        name,
                        new Shard.Listing(
                                root, program, className, Optional.of(Relocation.Tie.UNKNOWN), Optional.of(kernel)));
    }

    @Override
    public Promise<List<String>> inheritSession(String holder, String name, int kernel) {
        requireHost();
        var _ = sessionNames().list(new SessionNames.Name(holder, name), kernel, uniqueId());
        return Promise.of(List.of());
    }

    @Override
    public Promise<List<String>> inheritProgram(String program, int kernel, Installation installation, byte[] jar) {
        List<String> notes = registry().inherit(program, kernel, installation, jar);
        List<String> reach = Objects.requireNonNull(programs.get(program)).reach();
        return relisting().alignReach(program, kernel, installation, reach, notes);
    }

    @Override
    public Promise<List<String>> inheritHistory(String program, Schema history) {
        registry().inheritHistory(program, history);
        return Promise.of(List.of());
    }

    @Override
    public Promise<Void> keepHistory(String program, Schema history) {
        requireHost();
        histories.put(program, history);
        return Promise.done();
    }

    @Override
    Relisting relisting() {
        return new Relisting(vats, installed, jars, histories, hosts, this::waitFor);
    }

    @Override
    HostAuditLog auditLog() {
        return new HostAuditLog(auditLog);
    }

    @Override
    Hosts hosts() {
        return hosts;
    }

    @Override
    Reach reachOf(String caller) {
        Installation installation = caller.isEmpty() ? null : installed.get(caller);
        return new Reach(caller, installation == null ? List.of() : installation.reach());
    }

    @Override
    Table<String, Long> changesSent() {
        return changesSent;
    }

    private LostKeys lostKeys() {
        return new LostKeys(lostKeys, hosts, now());
    }

    private Shard shard() {
        requireHost();
        return new Shard(vats, queues, moves, ends, neighbours, hosts, this::waitFor);
    }

    private Relocation relocation() {
        return new Relocation(shard(), hosts, this::waitFor);
    }

    private byte[] toStore(String program, byte[] jar, DeployOptions options) {
        requireHost();
        if (options.adopts()) {
            adopting().requireNoRival(program);
        }
        return Jar.toStore(jar, options.trusted());
    }

    private Adopting adopting() {
        return new Adopting(adopters, hosts, this::waitFor);
    }

    private Builder builder() {
        requireHost();
        return new Builder(installed, jars, fetching, hosts, this::waitFor);
    }

    private Registry registry() {
        requireHost();
        return new Registry(
                programs,
                schemas,
                histories,
                inheritedDoubts,
                jars,
                kernelPrograms.cache(),
                past(),
                hosts,
                this::waitFor);
    }

    private SchemaHistory past() {
        return new SchemaHistory(programs, schemas, jars, kernelPrograms.cache(), loading(), this::waitFor);
    }

    /** Saves a step that runs once a jar can be checked. */
    private <T> T whenReady(String program, byte[] jar, Function<HostSteps, T> step) {
        requireHost();
        kernelPrograms.cache().checkAhead(jar);
        return loading().whenLoaded(program, List.of(jar), past().complete(program), step);
    }

    private Loading loading() {
        requireHost();
        return new Loading(gates, kernelPrograms.cache(), this::waitFor);
    }

    private HostSteps waitFor(Collection<? extends Remote> promises, @Nullable Duration timeout) {
        return promises.isEmpty() && timeout != null ? after(timeout) : afterSome(promises.size(), promises, timeout);
    }

    private void requireHost() {
        if (hosts.grant() != null) {
            throw new Refusals.NotAllowed("only the cluster's own hosts may call this method");
        }
    }
}
