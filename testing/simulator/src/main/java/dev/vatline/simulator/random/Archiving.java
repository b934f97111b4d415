package dev.vatline.simulator.random;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.archive.Archiver;
import dev.vatline.node.backup.Restore;
import dev.vatline.simulator.SimulatedArchive;
import dev.vatline.simulator.World;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Archives a run from before its programs start until after its faults, to a store that fails now and then. */
final class Archiving {
    private static final Archiver.Schedule HASTY =
            new Archiver.Schedule(Duration.ofMillis(200), Duration.ofSeconds(3), Duration.ofSeconds(3), 4 << 10);

    /** Faults may allow no cut for longer. */
    private static final int MOST_SECONDS = 8;

    private static final double FAILING_SHARE = 0.02;

    private final World world;
    private final SimulatedArchive archive;
    private final Archiver archiver;

    /** Makes the first full copy. */
    Archiving(World world, AdminClient admin) {
        this.world = world;
        archive = new SimulatedArchive(world);
        archiver = archive.archiver(admin, HASTY);
        var _ = archiver.step();
        archive.setFailingShare(FAILING_SHARE);
    }

    void run(Duration time) {
        archive.follow(archiver, time);
    }

    /** The next cut, if one can be made. Such a cut must unpack, whatever has failed. */
    Optional<Restore> backUp(Path folder) {
        Instant now = world.now();
        int stored = archive.storedCuts();
        while (archive.storedCuts() == stored && world.now().isBefore(now.plusSeconds(MOST_SECONDS))) {
            run(Duration.ofMillis(1));
        }
        archive.setFailingShare(0);
        Optional<Restore> backup = Optional.of(archive.cuts())
                .filter(_ -> archive.storedCuts() > stored)
                .map(cuts -> archive.unpack(cuts.getLast(), folder));
        archive.setFailingShare(FAILING_SHARE);
        return backup;
    }
}
