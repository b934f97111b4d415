package dev.vatline.runtime.host;

import dev.vatline.api.Deferred;
import dev.vatline.api.Table;
import java.util.List;

/** The tables and parts by which a host answers at the front desk. */
record ReceptionJob(
        Table<String, Long> changesSent,
        Table<ShownReferences.Key, ShownReferences.Kept> shown,
        Table<Long, Tickets.Unused> tickets,
        Table<Integer, Deferred<Host>> awaitedHeirs) {
    static final List<Parts.Maker<?>> PARTS = List.of(
            new Parts.Maker<>(Reception.class, ReceptionJob::reception),
            new Parts.Maker<>(ShownReferences.class, ReceptionJob::references),
            new Parts.Maker<>(AwaitedShards.class, ReceptionJob::awaited),
            new Parts.Maker<>(Tickets.class, ReceptionJob::unusedTickets));

    private static Reception reception(Parts parts) {
        ReceptionJob job = parts.of(ReceptionJob.class);
        return new Reception(
                parts.of(ProgramsJob.class).installed(),
                job.changesSent,
                AuditJob.log(parts),
                references(parts),
                unusedTickets(parts),
                DirectoryJob.shard(parts),
                KeysJob.calls(parts),
                parts.hosts);
    }

    static ShownReferences references(Parts parts) {
        ReceptionJob job = parts.of(ReceptionJob.class);
        return new ShownReferences(job.shown, parts.hosts);
    }

    static AwaitedShards awaited(Parts parts) {
        return new AwaitedShards(parts.of(ReceptionJob.class).awaitedHeirs, parts.hosts);
    }

    private static Tickets unusedTickets(Parts parts) {
        ReceptionJob job = parts.of(ReceptionJob.class);
        return new Tickets(job.tickets, parts.hosts);
    }
}
