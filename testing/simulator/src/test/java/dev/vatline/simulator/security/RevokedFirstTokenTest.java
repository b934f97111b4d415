package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Probe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No configuration has a token, so machines that have lost everything cannot bring a revoked one back. */
class RevokedFirstTokenTest {
    private static final Duration A_WHILE = Duration.ofSeconds(15);

    private World world = World.plan().regions("east").foundedByInit().start();

    @Test
    void aRevokedFirstTokenCannotFoundAClusterOnNodesThatAllStartEmpty() {
        revokeIt();
        world.nodes().forEach(SimulatedNode::destroy);

        assertThat(restartAndAsk(new AdminRequest.Found(Optional.of(Tokens.digest(World.TOKEN))))
                        .reason())
                .isEqualTo(Founding.NO_TOKEN);
    }

    @Test
    void aRevokedFirstTokenDoesNotComeBackWithASecondRestoreFromOneConfiguration(@TempDir Path folder) {
        Restore backup = Backups.take(world, folder);
        world = World.plan().regions("east").restoring(backup).start();
        revokeIt();
        for (SimulatedNode node : world.nodes()) {
            node.destroy();
            node.restoreBackup();
        }

        assertThat(restartAndAsk(new AdminRequest.ListTokens()).reason()).isEqualTo(Founding.NO_TOKEN);
    }

    private void revokeIt() {
        Token second = new Token("second", Tokens.digest("second"), Grant.everything("second"));
        new Operator(world, "east")
                .ask(new AdminRequest.Amend(new MetadataChange.Issue(second)))
                .expect(AdminReply.Done.class);
        world.run(A_WHILE);
        Probe.client(world, "east-0", "second")
                .ask(new AdminRequest.Amend(new MetadataChange.Revoke("admin")))
                .expect(AdminReply.Done.class);
        world.run(A_WHILE);
    }

    private AdminReply restartAndAsk(AdminRequest request) {
        world.heal();
        world.run(A_WHILE);
        return new Operator(world, "east").ask(request);
    }
}
