package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.Peer;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Role;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The commands of 0.5.0 at cluster version 6. They take a map that they cannot decode for a node that does not answer. */
class EarlierCommandsTest {
    private static final Grant PLAIN = new Grant("ann", false, Grant.ALL);

    private final World world = World.plan().regions("east").start();

    @Test
    void aMapWithNoNewFeatureIsRead() {
        amend(issue(PLAIN));
        Probe command = command(new Versions(Versions.V4, Versions.V5));

        assertThat(command.ask(new AdminRequest.ReadCharter())).isInstanceOf(AdminReply.Chartered.class);
        assertThat(command.ask(new AdminRequest.ListTokens())).isInstanceOf(AdminReply.Tokens.class);
    }

    static Stream<List<MetadataChange>> newFeatures() {
        MetadataChange keysIn = issue(PLAIN.withKeysIn(Optional.of(List.of(0))));
        return Stream.of(
                List.of(keysIn),
                List.of(keysIn, new MetadataChange.Revoke("ann")),
                List.of(issue(new Grant("ann", List.of(Role.HISTORY), Grant.ALL, Grant.ALL))),
                List.of(issue(PLAIN), new MetadataChange.Rate("ann", Optional.of(5))),
                List.of(new MetadataChange.Callers(Grant.ALL, false, List.of())),
                List.of(new MetadataChange.Retain(7)),
                List.of(new MetadataChange.Pause("bank", true)));
    }

    @ParameterizedTest
    @MethodSource("newFeatures")
    void aMapWithANewFeatureIsRefusedWithTheReason(List<MetadataChange> changes) {
        changes.forEach(this::amend);
        Probe command = command(new Versions(Versions.V4, Versions.V5));

        for (AdminRequest request : List.of(new AdminRequest.ReadCharter(), new AdminRequest.ListTokens())) {
            assertThat(command.ask(request))
                    .isInstanceOf(AdminReply.Refused.class)
                    .asString()
                    .contains("this command is of release 0.5.0");
        }
        assertThat(command.ask(new AdminRequest.Status())).isInstanceOf(AdminReply.Reports.class);
        assertThat(command(Versions.OF_RELEASE).ask(new AdminRequest.ReadCharter()))
                .isInstanceOf(AdminReply.Chartered.class);
    }

    private static MetadataChange issue(Grant grant) {
        return new MetadataChange.Issue(new Token(grant.holder(), Tokens.digest(grant.holder()), grant));
    }

    private void amend(MetadataChange change) {
        assertThat(world.await(world.operator("east").ask(new AdminRequest.Amend(change))))
                .isEqualTo(new AdminReply.Done());
        world.run(Duration.ofSeconds(1));
    }

    private Probe command(Versions versions) {
        Probe probe = new Probe(world, "east-0", new Peer.Client())
                .send(new ToNode.Hello(ToNode.VERSION, "", World.TOKEN, 0, versions).encode());
        world.run(Duration.ofSeconds(1));
        return probe;
    }
}
