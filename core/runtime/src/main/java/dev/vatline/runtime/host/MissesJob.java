package dev.vatline.runtime.host;

import dev.vatline.api.Table;
import java.util.List;

/** The tables and parts by which a request for a free name waits for the creations that were sent before it. */
record MissesJob(
        Table<String, Misses.Line> missLines,
        Table<Long, CreationSearch.Batch> missBatches,
        Table<Integer, Boolean> silentKernels,
        Table<Integer, Long> unconfirmedCreations,
        Table<String, Integer> expectedCreations) {
    static final List<Parts.Maker<?>> PARTS = List.of(
            new Parts.Maker<>(Misses.class, MissesJob::misses),
            new Parts.Maker<>(CreationSearch.class, MissesJob::search),
            new Parts.Maker<>(CreationsUnderWay.class, MissesJob::creations),
            new Parts.Maker<>(Patience.class, parts -> new Patience(parts.hosts)));

    static CreationsUnderWay creations(Parts parts) {
        MissesJob job = parts.of(MissesJob.class);
        return new CreationsUnderWay(job.unconfirmedCreations, job.expectedCreations, parts.hosts);
    }

    private static Misses misses(Parts parts) {
        return new Misses(
                parts.of(MissesJob.class).missLines,
                DirectoryJob.shard(parts),
                DirectoryJob.serviceNames(parts),
                search(parts),
                parts.hosts);
    }

    private static CreationSearch search(Parts parts) {
        MissesJob job = parts.of(MissesJob.class);
        return new CreationSearch(job.missBatches, job.silentKernels, parts.hosts);
    }
}
