package dev.vatline.runtime.host;

import dev.vatline.api.Durable;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.runtime.vat.TableGroup;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.values.RemoteMethod;
import dev.vatline.values.directory.FrontDesk;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The program of every kernel's system vat. Each of its jobs declares its own tables, and the parts that have its methods. */
public final class SystemObject extends Durable<HostSteps> implements TurnRunner.InParts {
    private record Job(Class<? extends Record> tables, List<Parts.Maker<?>> parts) {}

    private static final List<Job> JOBS = List.of(
            new Job(ReceptionJob.class, ReceptionJob.PARTS),
            new Job(KeysJob.class, KeysJob.PARTS),
            new Job(DirectoryJob.class, DirectoryJob.PARTS),
            new Job(MissesJob.class, MissesJob.PARTS),
            new Job(SessionsJob.class, SessionsJob.PARTS),
            new Job(ProgramsJob.class, ProgramsJob.PARTS),
            new Job(RegistryJob.class, RegistryJob.PARTS),
            new Job(TopicsJob.class, TopicsJob.PARTS),
            new Job(RoundsJob.class, RoundsJob.PARTS),
            new Job(AuditJob.class, AuditJob.PARTS));

    /** By name, which is all that a row's key says of its table. Two tables with one name fail here. */
    private static final Map<String, ObjectType.TableSlot> TABLES = JOBS.stream()
            .flatMap(job -> TableGroup.slotsOf(job.tables).stream())
            .collect(Collectors.toUnmodifiableMap(ObjectType.TableSlot::name, table -> table));

    /** The runtime restores a host from nothing, and never constructs one. */
    private SystemObject() {}

    /** The tables of all jobs. */
    public static Map<String, ObjectType.TableSlot> tables() {
        return TABLES;
    }

    /** The part that has a method of {@link Host} or of {@link HostSteps}. A client reaches only those of the {@link FrontDesk}. */
    static Object partFor(RemoteMethod method, Hosts hosts) {
        Class<?> group = method.executable().getDeclaringClass();
        if (group != FrontDesk.class && hosts.grant() != null) {
            throw new Refusals.NotAllowed("only the cluster's own hosts may call this method");
        }
        for (Job job : JOBS) {
            for (Parts.Maker<?> part : job.parts) {
                if (group.isAssignableFrom(part.type())) {
                    return part.make().apply(new Parts(hosts));
                }
            }
        }
        throw new AssertionError(group);
    }
}
