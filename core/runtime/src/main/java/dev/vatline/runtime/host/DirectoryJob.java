package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.kernel.frame.Stamp;
import java.util.List;
import java.util.Optional;

/** The tables and parts by which a host keeps its shards of the vats' and services' names. */
record DirectoryJob(
        Table<String, Shard.Listing> vats,
        Table<String, Remote> queues,
        Table<String, Promise<Directory.Entry>> moves,
        Table<String, Promise<Void>> ends,
        Table<String, String> neighbours,
        Table<String, Remote> heldRoots,
        Table<String, HeldVats.QueuedEnd> queuedEnds,
        Table<String, Stamp> creationStamps,
        Table<String, Boolean> services,
        Table<String, Optional<Promise<Void>>> oldLanesJob) {
    static final List<Parts.Maker<?>> PARTS = List.of(
            new Parts.Maker<>(Shard.class, DirectoryJob::shard),
            new Parts.Maker<>(HeldVats.class, parts -> shard(parts).held()),
            new Parts.Maker<>(StampedChanges.class, parts -> shard(parts).stamped()),
            new Parts.Maker<>(Whereabouts.class, parts -> new Whereabouts(parts.hosts)),
            new Parts.Maker<>(Neighbours.class, DirectoryJob::neighbourhood),
            new Parts.Maker<>(ServiceNames.class, DirectoryJob::serviceNames),
            new Parts.Maker<>(OldLanes.class, DirectoryJob::oldLanes),
            new Parts.Maker<>(Relocation.class, DirectoryJob::relocation),
            new Parts.Maker<>(Relisting.class, DirectoryJob::relisting));

    static Shard shard(Parts parts) {
        DirectoryJob job = parts.of(DirectoryJob.class);
        return new Shard(
                job.vats,
                job.queues,
                job.moves,
                job.ends,
                job.neighbours,
                job.heldRoots,
                job.queuedEnds,
                job.creationStamps,
                parts.hosts);
    }

    private static Neighbours neighbourhood(Parts parts) {
        return new Neighbours(shard(parts));
    }

    static ServiceNames serviceNames(Parts parts) {
        DirectoryJob job = parts.of(DirectoryJob.class);
        return new ServiceNames(job.services, shard(parts));
    }

    private static OldLanes oldLanes(Parts parts) {
        DirectoryJob job = parts.of(DirectoryJob.class);
        return new OldLanes(job.oldLanesJob, job.vats, parts.hosts);
    }

    private static Relocation relocation(Parts parts) {
        return new Relocation(shard(parts), parts.hosts);
    }

    private static Relisting relisting(Parts parts) {
        DirectoryJob job = parts.of(DirectoryJob.class);
        return new Relisting(
                shard(parts),
                job.services,
                parts.of(ProgramsJob.class).installed(),
                parts.of(ProgramsJob.class).installedTrials(),
                RegistryJob.registry(parts),
                KeysJob.lost(parts),
                TopicsJob.feeder(parts),
                parts.hosts);
    }
}
