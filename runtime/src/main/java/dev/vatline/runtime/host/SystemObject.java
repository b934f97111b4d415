package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.runtime.program.ProgramCache;
import dev.vatline.runtime.program.Schema;
import dev.vatline.runtime.vat.AdoptedClasses;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.values.RemoteMethod;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.FrontDesk;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/** The program of every kernel's system vat. It has the tables, and each of its methods is in the part that does that job. */
public final class SystemObject extends Durable<HostSteps> implements TurnRunner.InParts {
    private final Table<String, Shard.Listing> vats = table();
    private final Table<SessionNames.Name, Integer> sessions = table();
    private final Table<SessionNames.Name, Long> sessionClaims = table();
    private final Table<String, Integer> sessionsByHolder = table();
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
    private final Table<Long, Tickets.Unused> tickets = table();
    private final Table<ShownReferences.Key, ShownReferences.Kept> shown = table();
    private final Table<String, Set<String>> inheritedDoubts = table();
    private final Table<String, Schema> histories = table();
    private final Table<HostAuditLog.Key, AuditEntry> auditLog = table();
    private final Table<Integer, Instant> lostKeys = table();
    private final Table<String, Long> changesSent = table();
    private final Table<KeyedCalls.Key, Boolean> failuresShown = table();
    private final Table<String, AdoptedClasses> adopters = table();
    private final Table<String, Set<String>> judgedJars = table();
    private final Table<String, Boolean> services = table();

    /** The runtime restores a host from nothing, and never constructs one. */
    private SystemObject() {}

    /** The part that has a method of {@link Host} or of {@link HostSteps}. A client reaches only those of the {@link FrontDesk}. */
    Object partFor(RemoteMethod method, Hosts hosts) {
        Class<?> group = method.executable().getDeclaringClass();
        if (group != FrontDesk.class && hosts.grant() != null) {
            throw new Refusals.NotAllowed("only the cluster's own hosts may call this method");
        }
        for (Object part : parts(hosts)) {
            if (group.isInstance(part)) {
                return part;
            }
        }
        throw new AssertionError(group);
    }

    private List<Object> parts(Hosts hosts) {
        ProgramCache cache = hosts.programs().cache();
        var audit = new HostAuditLog(auditLog);
        var references = new ShownReferences(shown, hosts);
        var unused = new Tickets(tickets, hosts);
        var lost = new LostKeys(lostKeys, hosts);
        var shard = new Shard(vats, queues, moves, ends, neighbours, hosts);
        var loading = new Loading(gates, cache, hosts);
        var builder = new Builder(installed, jars, fetching, loading, hosts);
        var adopting = new Adopting(adopters, builder, hosts);
        var past = new SchemaHistory(programs, schemas, jars, loading, hosts);
        var registry =
                new Registry(programs, schemas, histories, inheritedDoubts, judgedJars, jars, cache, past, hosts);
        return List.of(
                new Reception(installed, changesSent, audit, references, unused, hosts),
                shard,
                builder,
                new KeyedCalls(keyedCalls, failuresShown, lost, references, hosts),
                new SessionNames(sessions, sessionClaims, sessionsByHolder, sessionsCountedSince, lost, hosts),
                new Neighbours(shard),
                new ServiceNames(services, shard),
                new Relocation(shard, hosts),
                new Releases(registry, loading, adopting, hosts),
                new Relisting(vats, services, installed, registry, lost, hosts),
                audit,
                references,
                unused,
                lost,
                loading,
                adopting,
                past,
                registry);
    }
}
