package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.runtime.program.ProgramCache;
import dev.vatline.runtime.program.RecordHistory;
import dev.vatline.runtime.program.Schema;
import dev.vatline.runtime.vat.AdoptedClasses;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.values.RemoteMethod;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import dev.vatline.values.directory.FrontDesk;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/** The program of every kernel's system vat. It has the tables, and each of its methods is in the part that does that job. */
public final class SystemObject extends Durable<HostSteps> implements TurnRunner.InParts {
    // These are not final, since each turn would then have to set them by reflection.
    private Table<String, Shard.Listing> vats = table();
    private Table<SessionNames.Name, Integer> sessions = table();
    private Table<SessionNames.Name, Long> sessionClaims = table();
    private Table<String, Integer> sessionsByHolder = table();
    private Table<String, Instant> sessionsCountedSince = table();
    private Table<String, Registry.Registration> programs = table();
    private Table<String, Schema> schemas = table();
    private Table<String, byte[]> jars = table();
    private Table<String, Installation> installed = table();
    private Table<String, Promise<Void>> fetching = table();
    private Table<String, Promise<Void>> gates = table();
    private Table<KeyedCalls.Key, KeyedCalls.First> keyedCalls = table();
    private Table<String, Remote> queues = table();
    private Table<String, Promise<Directory.Entry>> moves = table();
    private Table<String, Promise<Void>> ends = table();
    private Table<String, String> neighbours = table();
    private Table<Long, Tickets.Unused> tickets = table();
    private Table<ShownReferences.Key, ShownReferences.Kept> shown = table();
    private Table<String, Set<String>> inheritedDoubts = table();
    private Table<String, Schema> histories = table();
    private Table<AuditRetention.Key, AuditEntry> auditLog = table();
    private Table<Integer, Instant> lostKeys = table();
    private Table<String, Long> changesSent = table();
    private Table<KeyedCalls.Key, Boolean> failuresShown = table();
    private Table<String, AdoptedClasses> adopters = table();
    private Table<KeyedCalls.Key, byte[]> keys = table();
    private Table<String, Set<String>> judgedJars = table();
    private Table<String, Boolean> services = table();
    private Table<String, Set<Integer>> droppedVersions = table();
    private Table<String, AuditRetention.Share> auditShares = table();
    private Table<String, RecordHistory> recordHistories = table();
    private Table<AuditRetention.Key, AuditEntry> auditCopies = table();
    private Table<String, AuditRetention.Share> auditCopyShares = table();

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
        var audit = new HostAuditLog(auditLog, auditShares);
        var references = new ShownReferences(shown, hosts);
        var unused = new Tickets(tickets, hosts);
        var answered = new AnsweredKeys(keys, hosts);
        var lost = new LostKeys(lostKeys, hosts);
        var shard = new Shard(vats, queues, moves, ends, neighbours, hosts);
        var keyed = new KeyedCalls(keyedCalls, failuresShown, answered, lost, references, hosts);
        var loading = new Loading(gates, cache, hosts);
        var builder = new Builder(installed, jars, fetching, loading, hosts);
        var adopting = new Adopting(adopters, builder, hosts);
        var past = new SchemaHistory(programs, schemas, jars, loading, hosts);
        var versions = new StoredVersions(programs, droppedVersions, installed, past, hosts);
        var registry = new Registry(
                programs,
                schemas,
                histories,
                inheritedDoubts,
                judgedJars,
                recordHistories,
                jars,
                cache,
                past,
                versions,
                hosts);
        return List.of(
                new Reception(installed, changesSent, audit, references, unused, shard, keyed, hosts),
                shard,
                builder,
                keyed,
                new SessionNames(sessions, sessionClaims, sessionsByHolder, sessionsCountedSince, lost, hosts),
                new Neighbours(shard),
                new ServiceNames(services, shard),
                new Relocation(shard, hosts),
                new Releases(registry, loading, adopting, hosts),
                new Relisting(vats, services, installed, registry, lost, hosts),
                new AuditOutcomes(audit, hosts),
                references,
                unused,
                lost,
                loading,
                adopting,
                past,
                registry,
                versions,
                answered,
                new AuditCopies(new HostAuditLog(auditCopies, auditCopyShares)));
    }
}
