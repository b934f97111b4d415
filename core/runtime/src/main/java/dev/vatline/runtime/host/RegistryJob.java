package dev.vatline.runtime.host;

import dev.vatline.api.Table;
import dev.vatline.runtime.program.RecordHistory;
import dev.vatline.runtime.program.Schema;
import java.util.List;
import java.util.Set;

/** The tables and parts by which a host keeps the versions of the programs whose names are in its shards. */
record RegistryJob(
        Table<String, Registry.Registration> programs,
        Table<String, Schema> schemas,
        Table<String, Schema> histories,
        Table<String, Set<String>> inheritedDoubts,
        Table<String, Set<String>> judgedJars,
        Table<String, RecordHistory> recordHistories,
        Table<String, Trials> trials,
        Table<String, Set<Integer>> droppedVersions) {
    static final List<Parts.Maker<?>> PARTS = List.of(
            new Parts.Maker<>(Registry.class, RegistryJob::registry),
            new Parts.Maker<>(Releases.class, RegistryJob::releases),
            new Parts.Maker<>(
                    TrialReleases.class, parts -> new TrialReleases(registry(parts), releases(parts), parts.hosts)),
            new Parts.Maker<>(CallerSwitch.class, parts -> registry(parts).callers()),
            new Parts.Maker<>(SchemaHistory.class, RegistryJob::past),
            new Parts.Maker<>(StoredVersions.class, RegistryJob::versions));

    static Registry registry(Parts parts) {
        RegistryJob job = parts.of(RegistryJob.class);
        return new Registry(
                job.programs,
                job.schemas,
                job.histories,
                job.inheritedDoubts,
                job.judgedJars,
                job.recordHistories,
                job.trials,
                parts.of(ProgramsJob.class).jars(),
                parts.hosts.programs().cache(),
                past(parts),
                versions(parts),
                parts.hosts);
    }

    private static Releases releases(Parts parts) {
        return new Releases(registry(parts), ProgramsJob.loading(parts), ProgramsJob.adopting(parts), parts.hosts);
    }

    private static SchemaHistory past(Parts parts) {
        RegistryJob job = parts.of(RegistryJob.class);
        return new SchemaHistory(
                job.programs, job.schemas, parts.of(ProgramsJob.class).jars(), ProgramsJob.loading(parts), parts.hosts);
    }

    private static StoredVersions versions(Parts parts) {
        RegistryJob job = parts.of(RegistryJob.class);
        return new StoredVersions(
                job.programs,
                job.droppedVersions,
                job.trials,
                parts.of(ProgramsJob.class).installed(),
                parts.of(ProgramsJob.class).installedTrials(),
                past(parts),
                parts.hosts);
    }
}
