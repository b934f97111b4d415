package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.UpgradeProgress;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Before the raise no timer is slowed, so a crowd leaves many seconds of calls on a link. */
@Tag("long")
class RaiseInABacklogTest {
    private final Crowd crowd = new Crowd(World.plan().replicas(1).clusterVersion(Versions.V6), 2_000);
    private final World world = crowd.world;

    interface Book extends Remote {
        Promise<Integer> size();
    }

    /** Its creation is too large to count as one of the hosts' small frames. */
    static final class Ledger extends Durable<Void> implements Book {
        private final byte[] opening;

        Ledger(byte[] opening) {
            this.opening = opening;
        }

        @Override
        public Promise<Integer> size() {
            return Promise.of(opening.length);
        }
    }

    @Test
    void theRaisePassesABacklogInWhichLargeVatsAreCreated() {
        createInABacklog();

        assertRaisePasses();
    }

    @Test
    void theRaisePassesThemThoughARestartHasBunchedThem() {
        createInABacklog();
        var node = world.leaderOf(0);
        node.crash();
        node.restart();
        world.run(Duration.ofSeconds(1));

        assertRaisePasses();
    }

    private void createInABacklog() {
        crowd.offer(4, Duration.ofSeconds(4));
        for (int ledger = 0; ledger < 80; ledger++) {
            world.run(Duration.ofMillis(50));
            var _ = crowd.works.client.create(
                    "ledger/" + ledger,
                    Book.class,
                    Blueprint.of(Ledger.class, (Object) new byte[6_000]).onKernel(1));
        }
    }

    private void assertRaisePasses() {
        ask(new AdminRequest.Amend(new MetadataChange.Raise(Versions.V7))).expect(AdminReply.Done.class);
        world.run(Duration.ofSeconds(3));

        assertThat(isRaised()).isTrue();
        assertThat(world.census().unacknowledgedFrames()).isGreaterThan(4L * Crowd.CAPACITY);
    }

    private boolean isRaised() {
        AdminReply.Reports reports = ask(new AdminRequest.Status()).expect(AdminReply.Reports.class);
        return reports.clusterVersion() == Versions.V7 && new UpgradeProgress(reports).isMigrated();
    }

    private AdminReply ask(AdminRequest request) {
        return world.await(world.operator("east").ask(request));
    }
}
