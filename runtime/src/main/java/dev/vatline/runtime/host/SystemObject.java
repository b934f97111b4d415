package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.program.Schema;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The program of every kernel's system vat. It checks who is calling, and hands the work to a {@link Shard}, a {@link
 * Builder} or a {@link Registry}.
 */
public final class SystemObject extends Durable<HostSteps> implements Host, HostSteps {
    private record SessionName(String holder, String name) {}

    private static final int MOST_VATS_LISTED = 1000;
    private static final int MOST_SESSION_NAMES = 100_000;

    private final Table<String, Shard.Listing> vats = table();
    private final Table<SessionName, Integer> sessions = table();
    private final Table<String, Integer> sessionsByHolder = table();
    private final Table<String, Registry.Registration> programs = table();
    private final Table<String, Schema> schemas = table();
    private final Table<String, byte[]> jars = table();
    private final Table<String, Installation> installed = table();
    private final Table<String, Promise<Void>> fetching = table();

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
    public Remote lookup(String name, String caller) {
        Refusals.checkName("vat", name);
        Grant grant = hosts.grant();
        if (grant != null && !grant.mayLookUp(name)) {
            throw new Refusals.NotAllowed("this token may not look up " + name);
        }
        return hosts.shardOf(name).find(name, reachOf(caller));
    }

    @Override
    public Remote create(Order order, boolean mayExist, String caller) {
        requireAdministrator("create vats");
        Refusals.checkName("vat", order.name());
        order.beside().ifPresent(neighbour -> Refusals.checkName("vat", neighbour));
        if (!order.program().isEmpty()) {
            Refusals.checkName("program", order.program());
        }
        Grant grant = hosts.grant();
        if (grant != null && !grant.mayLookUp(order.name())) {
            throw new Refusals.NotAllowed("this token may not look up " + order.name() + ", so it may not create it");
        }
        return hosts.shardOf(order.name()).register(order, mayExist, reachOf(caller));
    }

    @Override
    public Promise<List<Directory.Entry>> list(String prefix, String after, int limit, String caller) {
        requireAdministrator("list vats");
        if (limit < 1 || limit > MOST_VATS_LISTED) {
            throw new Refusal("a list has from 1 to " + MOST_VATS_LISTED + " vats, not " + limit);
        }
        Reach reach = reachOf(caller);
        var parts = hosts.askEveryShard(shard -> shard.listShard(prefix, after, limit, reach));
        return after(parts).mergeEntries(parts, limit);
    }

    @Override
    public Promise<Void> end(String name, String caller) {
        requireAdministrator("end vats");
        Refusals.checkName("vat", name);
        return hosts.shardOf(name).unregister(name, reachOf(caller));
    }

    @Override
    public Promise<Integer> claimSession(String name) {
        Refusals.checkName("session", name);
        String holder = Objects.requireNonNull(hosts.grant(), "only a client has a session")
                .holder();
        return hosts.shardOf(name).holdSession(holder, name, hosts.ownKernel());
    }

    @Override
    public Promise<ProgramInfo> deploy(String program, byte[] jar, Intent intent, Optional<List<String>> reach) {
        requireAdministrator("deploy programs");
        Refusals.checkName("program", program);
        return hosts.shardOf(program).release(program, jar, intent, reach);
    }

    @Override
    public Promise<ProgramInfo> rollBack(String program, Optional<Integer> version) {
        requireAdministrator("roll programs back");
        Refusals.checkName("program", program);
        return hosts.shardOf(program).revert(program, version);
    }

    @Override
    public Promise<List<ProgramInfo>> programs() {
        requireAdministrator("list programs");
        var parts = hosts.askEveryShard(Host::listProgramsOfShard);
        return after(parts).mergePrograms(parts);
    }

    @Override
    public Promise<List<Directory.Entry>> mergeEntries(List<Promise<List<Directory.Entry>>> parts, int limit) {
        // The order of the shards' keys, which differs from String's for characters past U+FFFF.
        Comparator<Directory.Entry> byName =
                Comparator.comparing(entry -> entry.name().getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);
        return Promise.of(parts.stream()
                .flatMap(part -> part.get().stream())
                .sorted(byName)
                .limit(limit)
                .toList());
    }

    @Override
    public Promise<List<ProgramInfo>> mergePrograms(List<Promise<List<ProgramInfo>>> parts) {
        return Promise.of(parts.stream()
                .flatMap(part -> part.get().stream())
                .sorted(Comparator.comparing(ProgramInfo::name))
                .toList());
    }

    @Override
    public Promise<Integer> holdSession(String holder, String name, int kernel) {
        requireHost();
        SessionName session = new SessionName(holder, name);
        if (!sessions.containsKey(session)) {
            int held = sessionsByHolder.getOrDefault(holder, 0);
            if (held >= MOST_SESSION_NAMES) {
                throw new Refusals.NotAllowed(holder + " has used too many session names: reuse one");
            }
            sessionsByHolder.put(holder, held + 1);
            sessions.put(session, kernel);
        }
        return Promise.of(sessions.getOrDefault(session, kernel));
    }

    @Override
    public Promise<Void> install(
            String program, String current, Optional<String> staged, List<String> reach, List<byte[]> sent) {
        builder().install(program, new Installation(current, staged, List.of(), reach), sent);
        kernelPrograms.forget(program);
        return Promise.done();
    }

    @Override
    public Remote find(String name, Reach reach) {
        return shard().find(name, reach);
    }

    @Override
    public Remote register(Order order, boolean mayExist, Reach reach) {
        return shard().register(order, mayExist, reach);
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
        return shard().unregister(name, reach);
    }

    @Override
    public Promise<List<Directory.Entry>> listShard(String prefix, String after, int limit, Reach reach) {
        return Promise.of(shard().list(prefix, after, limit, reach));
    }

    @Override
    public Remote buildBeside(String neighbour, Order order) {
        return shard().buildBeside(neighbour, order);
    }

    @Override
    public Remote neighbourBuilt(String neighbour, Promise<Remote> root, Order order) {
        return shard().neighbourBuilt(neighbour, root, order);
    }

    @Override
    public Remote build(Order order) {
        return builder().build(order);
    }

    @Override
    public Remote fetched(Order order, Promise<Void> program) {
        return builder().fetched(order, program);
    }

    @Override
    public Remote constructed(Remote root, Promise<Remote> construction) {
        return builder().constructed(root, construction);
    }

    @Override
    public Promise<Void> demolish(Remote root) {
        builder().demolish(root);
        return Promise.done();
    }

    @Override
    public Promise<ProgramInfo> release(String program, byte[] jar, Intent intent, Optional<List<String>> reach) {
        return registry().release(program, jar, intent, reach);
    }

    @Override
    public Promise<ProgramInfo> revert(String program, Optional<Integer> version) {
        return registry().revert(program, version);
    }

    @Override
    public Promise<ProgramInfo> staged(String program, List<Promise<Void>> pushes) {
        return registry().staged(program, pushes);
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
        return registry().subscribe(program, kernel);
    }

    @Override
    public Promise<Void> push(String program, int kernel, boolean withJars) {
        return registry().push(program, kernel, withJars);
    }

    private Shard shard() {
        requireHost();
        return new Shard(vats, hosts, this::waitFor);
    }

    private Builder builder() {
        requireHost();
        return new Builder(installed, jars, fetching, hosts, this::waitFor);
    }

    private Registry registry() {
        requireHost();
        return new Registry(programs, schemas, jars, kernelPrograms.cache(), hosts, this::waitFor);
    }

    private HostSteps waitFor(Collection<? extends Remote> promises, @Nullable Duration timeout) {
        return afterSome(promises.size(), promises, timeout);
    }

    private Reach reachOf(String caller) {
        Installation installation = caller.isEmpty() ? null : installed.get(caller);
        return new Reach(caller, installation == null ? List.of() : installation.reach());
    }

    private void requireAdministrator(String what) {
        Grant grant = hosts.grant();
        if (grant != null && !grant.administer()) {
            throw new Refusals.NotAllowed("this token may not " + what + ": that needs the right to administer");
        }
    }

    private void requireHost() {
        if (hosts.grant() != null) {
            throw new Refusals.NotAllowed("only the cluster's own hosts may call this method");
        }
    }
}
