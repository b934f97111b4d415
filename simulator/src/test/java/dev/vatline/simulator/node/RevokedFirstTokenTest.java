package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.charter.Charter;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first token's digest stays in the nodes' configuration when it is revoked. These machines lose their notes of that too. */
class RevokedFirstTokenTest {
    private static final Duration A_WHILE = Duration.ofSeconds(15);

    private World world = World.plan().regions("east").start();

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void itCannotFoundAClusterOnNodesThatAllStartEmpty() {
        revokeIt();
        world.nodes().forEach(SimulatedNode::destroy);

        assertThat(restartAndAsk(new AdminRequest.Found())).isNotEqualTo(new AdminReply.Done());
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void itDoesNotComeBackWithASecondRestoreFromOneConfiguration(@TempDir Path folder) {
        Restore backup = Backups.take(world, folder);
        world = World.plan().regions("east").restoring(backup).start();
        Charter founding = world.node("east-0").charter();
        revokeIt();
        for (SimulatedNode node : world.nodes()) {
            node.destroy();
            backup.fill(node.disk().storage(), founding, node.name(), 42, _ -> {});
        }

        assertThat(restartAndAsk(new AdminRequest.ListTokens())).isNotInstanceOf(AdminReply.Tokens.class);
    }

    private void revokeIt() {
        Token second = new Token("second", Tokens.digest("second"), Grant.everything("second"));
        new Operator(world, "east")
                .ask(new AdminRequest.Amend(new Amendment.Issue(second)))
                .expect(AdminReply.Done.class);
        world.run(A_WHILE);
        Probe.client(world, "east-0", "second")
                .ask(new AdminRequest.Amend(new Amendment.Revoke("admin")))
                .expect(AdminReply.Done.class);
        world.run(A_WHILE);
    }

    private AdminReply restartAndAsk(AdminRequest request) {
        world.heal();
        world.run(A_WHILE);
        return new Operator(world, "east").ask(request);
    }
}
