package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.runtime.vat.AdoptedClasses;
import java.util.List;

/** The tables and parts by which a host has the programs that its own kernel runs. */
record ProgramsJob(
        Table<String, Installation> installed,
        Table<String, Trials> installedTrials,
        Table<String, byte[]> jars,
        Table<String, Promise<Void>> fetching,
        Table<String, Promise<Void>> gates,
        Table<String, AdoptedClasses> adopters) {
    static final List<Parts.Maker<?>> PARTS = List.of(
            new Parts.Maker<>(Builder.class, ProgramsJob::builder),
            new Parts.Maker<>(Loading.class, ProgramsJob::loading),
            new Parts.Maker<>(Adopting.class, ProgramsJob::adopting));

    private static Builder builder(Parts parts) {
        ProgramsJob job = parts.of(ProgramsJob.class);
        return new Builder(job.installed, job.installedTrials, job.jars, job.fetching, loading(parts), parts.hosts);
    }

    static Loading loading(Parts parts) {
        ProgramsJob job = parts.of(ProgramsJob.class);
        return new Loading(job.gates, parts.hosts.programs().cache(), parts.hosts);
    }

    static Adopting adopting(Parts parts) {
        ProgramsJob job = parts.of(ProgramsJob.class);
        return new Adopting(job.adopters, builder(parts), parts.hosts);
    }
}
