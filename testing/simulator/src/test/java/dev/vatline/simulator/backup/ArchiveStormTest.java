package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.archive.ArchiveNames.Cut;
import dev.vatline.node.archive.Archiver;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedArchive;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever fails in the cluster and the store, each cut that an archive has restores with all the money. */
class ArchiveStormTest {
    /** Short enough for full copies and pruning, in small segments. */
    private static final Archiver.Schedule HASTY =
            new Archiver.Schedule(Duration.ofMillis(700), Duration.ofSeconds(5), Duration.ofSeconds(9), 16 << 10);

    @TempDir
    Path folder;

    /** {@code -Dseeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 5));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyCutAmongFaultsRestoresWithAllTheMoney(long seed) {
        World world = plan(seed).start();
        new Market(world);
        SimulatedArchive archive = new SimulatedArchive(world);
        AdminClient operator = world.operator("east");
        SplittableRandom random = world.random();
        for (SimulatedNode node : world.nodes()) {
            // With even delays, the request to cut would always outrun the packets of kernels that have cut.
            world.network()
                    .setDelay(world.network().host("operator-0"), node.host(), Duration.ofMillis(random.nextInt(60)));
        }
        try (Archiver archiver = archive.archiver(operator, HASTY)) {
            archive.follow(archiver, Duration.ofSeconds(2));
            assertThat(archive.failures).isEmpty();
            archive.setFailingShare(0.02);
            world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(1500));
            archive.follow(archiver, Duration.ofSeconds(6));
            world.heal();
            archive.setFailingShare(0);
            Instant healed = world.now();
            for (int i = 0; i < 60 && !archive.cuts().getLast().time().isAfter(healed); i++) {
                archive.follow(archiver, Duration.ofSeconds(1));
            }
            assertThat(archive.cuts().getLast().time())
                    .as("%s", archive.failures)
                    .isAfter(healed);
        }
        for (Cut cut : archive.cuts()) {
            Market.audit(plan(seed)
                    .restoring(archive.unpack(
                            cut, folder.resolve("at-" + cut.time().toEpochMilli())))
                    .start());
        }
    }

    /** Its logs have checkpoints often, and are mostly kept long enough for an archiver. */
    private static Plan plan(long seed) {
        var tuning = LogTuning.TINY.retaining(seed % 3 == 0 ? 256 << 10 : 8 << 20);
        Plan plan = World.plan().seed(seed).logTuning(tuning);
        return switch ((int) (seed % 5)) {
            case 0 -> plan.nodesPerRegion(1).replicas(1);
            case 1 -> plan.regions("east", "west");
            case 2 -> plan.nodesPerRegion(1).spreadReplicas();
            case 3 -> plan.nodesPerRegion(2).spreadReplicas().tuning(Tuning.DEFAULT.withRunningAhead(true));
            default -> plan.regions("east").nodesPerRegion(4).kernelsPerNode(2);
        };
    }
}
