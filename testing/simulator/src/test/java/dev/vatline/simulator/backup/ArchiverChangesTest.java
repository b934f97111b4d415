package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.archive.Archiver;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedArchive;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An archiver outlives changes to its cluster. */
class ArchiverChangesTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Duration DAY = Duration.ofDays(1);
    private static final Archiver.Schedule EVERY_SECOND = new Archiver.Schedule(SECOND, DAY, DAY, 16 << 10);

    private final World world = plan().start();
    private final AdminClient operator = world.operator("east");
    private final SimulatedArchive archive = new SimulatedArchive(world);
    private String token = World.TOKEN;
    private final Archiver archiver = archive.archiver(operator.withTokenFrom(() -> token), EVERY_SECOND);

    @TempDir
    Path folder;

    @Test
    void aNewKernelThatIsBusyBeforeTheArchiverLooksLeavesNoGap() {
        archive.follow(archiver, SECOND);
        world.startNode("east-3", "east");
        world.await(operator.ask(
                        new AdminRequest.Amend(new MetadataChange.Add("east-3", "east", Host.addressOf("east-3")))))
                .expect(AdminReply.Done.class);
        world.runUntil(() -> world.kernelIds().size() == 4);
        new Market(world, List.of(3));
        world.run(Duration.ofSeconds(5));

        archive.follow(archiver, Duration.ofSeconds(2));

        assertThat(archive.failures).isEmpty();
        Market.audit(plan().restoring(archive.unpack(archive.cuts().getLast(), folder))
                .start());
    }

    @Test
    void aBusyKernelOnNodesThatTheArchiverHasNotMetLeavesNoGap() {
        archive.follow(archiver, SECOND);
        for (String name : List.of("west-0", "west-1", "west-2")) {
            world.startNode(name, "west");
            world.await(operator.ask(
                            new AdminRequest.Amend(new MetadataChange.Add(name, "west", Host.addressOf(name)))))
                    .expect(AdminReply.Done.class);
        }
        world.runUntil(() -> world.kernelIds().size() == 6);
        new Market(world, List.of(3));
        world.run(Duration.ofSeconds(5));

        archive.follow(archiver, Duration.ofSeconds(2));

        assertThat(archive.failures).isEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anArchiverThatRestartsNeedsNoNewFullCopy() {
        archive.follow(archiver, SECOND);
        archiver.close();
        String full = archive.cuts().getLast().full();

        try (Archiver next = archive.archiver(operator, EVERY_SECOND)) {
            archive.follow(next, SECOND);
        }

        assertThat(archive.cuts().getLast().full()).isEqualTo(full);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void cutsGoOnWhileOneKernelIsDown() {
        World wide = World.plan().start();
        SimulatedArchive store = new SimulatedArchive(wide);
        try (Archiver follower = store.archiver(wide.operator("east"), EVERY_SECOND)) {
            store.follow(follower, Duration.ofSeconds(3));
            int before = store.storedCuts();

            wide.nodesIn("south").forEach(SimulatedNode::crash);
            store.follow(follower, Duration.ofSeconds(20));

            assertThat(store.storedCuts()).isGreaterThan(before);
        }
    }

    @Test
    void anArchiverThatIsRefusedGoesOnOnceItsTokenIsReplaced() {
        token = "withdrawn";
        archive.follow(archiver, SECOND);
        assertThat(archive.cuts()).isEmpty();

        token = World.TOKEN;
        archive.follow(archiver, Duration.ofSeconds(2));

        assertThat(archive.cuts()).isNotEmpty();
    }

    private static Plan plan() {
        return World.plan().regions("east").logTuning(LogTuning.TINY.retaining(8 << 20));
    }
}
