package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Failure;
import dev.vatline.log.LogTail;
import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.store.FinalBatches;
import dev.vatline.node.Tuning;
import dev.vatline.node.archive.ArchiveNames.Cut;
import dev.vatline.node.archive.Archiver;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.backup.Capture;
import dev.vatline.oracle.Ablation;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedArchive;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.SimulationFailure;
import dev.vatline.simulator.World;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Leaders that run ahead crash among frequent cuts, so the logs that an archive reads have void batches. */
class ArchiveVoidsTest {
    private static final Duration DAY = Duration.ofDays(1);
    private static final Archiver.Schedule ONE_FULL_COPY =
            new Archiver.Schedule(Duration.ofMillis(900), DAY, DAY, 16 << 10);
    private static final int MOST_SEEDS_TO_CATCH = 8;
    private static final int LOST_LEADERS = 2;

    @TempDir
    Path folder;

    /** Archives a seed inside a copy of the project. The result restores it in a folder, and says what was wrong. */
    public static final class Run implements LongFunction<Function<Path, String>> {
        @Override
        public Function<Path, String> apply(long seed) {
            SimulatedArchive archive = archive(seed);
            return folder -> {
                try {
                    restoreEachCut(seed, archive, folder);
                    return "";
                } catch (SimulationFailure | BackupException | Failure e) {
                    return e.toString();
                }
            };
        }

        /** What an archiver would see if it took every committed batch for final. */
        public static LogEntry withNothingVoid(LogEntry entry) {
            return entry.kind() == LogEntry.Kind.DECISION
                    ? new LogEntry(entry.index(), entry.term(), entry.kind(), FinalBatches.decision(entry.index()))
                    : entry;
        }
    }

    /** {@code -Dseeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyCutRestoresWithAllTheMoney(long seed) {
        restoreEachCut(seed, archive(seed), folder);
    }

    @Test
    void aRestoreIsWrongIfVoidBatchesAreArchived() throws ReflectiveOperationException {
        ClassDesc entry = ClassDesc.of(LogEntry.class.getName());
        assertCaught(new Ablation(
                LogTail.Entry.class.getName(),
                "toLogEntry",
                code -> code.aload(0)
                        .invokevirtual(
                                ClassDesc.of(LogTail.Entry.class.getName()),
                                Ablation.ORIGINAL,
                                MethodTypeDesc.of(entry))
                        .invokestatic(
                                ClassDesc.of(Run.class.getName()), "withNothingVoid", MethodTypeDesc.of(entry, entry))
                        .areturn()));
    }

    @Test
    void aRestoreIsWrongIfPacketsHaveNoStamps() throws ReflectiveOperationException {
        assertCaught(new Ablation(
                Capture.class.getName(), "stamp", code -> code.lconst_0().lreturn()));
    }

    private void assertCaught(Ablation ablation) throws ReflectiveOperationException {
        LongFunction<Function<Path, String>> without = ablation.copyOf(Run.class);
        assertThat(LongStream.rangeClosed(1, MOST_SEEDS_TO_CATCH)
                        .mapToObj(seed -> without.apply(seed).apply(folder.resolve("seed-" + seed)))
                        .filter(symptom -> !symptom.isEmpty())
                        .findFirst())
                .isPresent();
    }

    private static SimulatedArchive archive(long seed) {
        World world = plan(seed).start();
        List<Integer> kernels = kernelsInTheEast(world);
        new Market(world, kernels);
        SimulatedArchive archive = new SimulatedArchive(world);
        SplittableRandom random = world.random();
        try (Archiver archiver = archive.archiver(world.operator("east"), ONE_FULL_COPY)) {
            for (SimulatedNode node : world.nodes()) {
                // With even delays, the request to cut would always outrun the packets of kernels that have cut.
                world.network()
                        .setDelay(
                                world.network().host("operator-0"), node.host(), Duration.ofMillis(random.nextInt(60)));
            }
            for (int i = 0; i < LOST_LEADERS; i++) {
                awaitCut(archive, archiver);
                archive.follow(archiver, Duration.ofSeconds(1));
                int kernel = kernels.get(random.nextInt(kernels.size()));
                world.after(Duration.ofMillis(random.nextInt(900)), () -> cutOff(world, kernel));
                world.after(Duration.ofSeconds(2), world::heal);
                archive.follow(archiver, Duration.ofSeconds(2));
            }
            awaitCut(archive, archiver);
        }
        List<Cut> cuts = archive.cuts();
        assertThat(cuts).extracting(Cut::full).containsOnly(cuts.getFirst().full());
        return archive;
    }

    private static void restoreEachCut(long seed, SimulatedArchive archive, Path folder) {
        for (Cut cut : archive.cuts()) {
            Market.audit(plan(seed)
                    .restoring(archive.unpack(
                            cut, folder.resolve("at-" + cut.time().toEpochMilli())))
                    .start());
        }
    }

    /** Only a neighbour that has no replica of its kernel still hears the leader, and so runs ahead of batches that are lost. */
    private static void cutOff(World world, int kernel) {
        SimulatedNode victim = world.leaderOf(kernel);
        ClusterMap map = world.map();
        world.network()
                .partition(
                        List.of(victim.host()),
                        map.kernels().get(kernel).holders().stream()
                                .map(holder -> world.node(map.node(holder).name()))
                                .filter(node -> !node.equals(victim))
                                .map(SimulatedNode::host)
                                .toList());
        world.after(Duration.ofMillis(150), victim::crash);
    }

    private static List<Integer> kernelsInTheEast(World world) {
        return world.kernelIds().stream()
                .filter(kernel -> world.nodesIn("east").contains(world.leaderOf(kernel)))
                .toList();
    }

    private static void awaitCut(SimulatedArchive archive, Archiver archiver) {
        int before = archive.storedCuts();
        for (int i = 0; i < 600 && archive.storedCuts() == before; i++) {
            archive.follow(archiver, Duration.ofMillis(50));
        }
        assertThat(archive.storedCuts()).as("%s", archive.failures).isGreaterThan(before);
    }

    private static Plan plan(long seed) {
        return World.plan()
                .seed(seed)
                .programs(Market.class.getClassLoader())
                .nodesPerRegion(3)
                .spreadReplicas()
                .replicas(seed % 2 == 0 ? 6 : 3)
                .tuning(Tuning.DEFAULT.withRunningAhead(true))
                .logTuning(LogTuning.TINY.retaining(32 << 20));
    }
}
