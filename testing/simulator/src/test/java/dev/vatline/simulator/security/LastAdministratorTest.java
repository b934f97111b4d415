package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.access.Denial;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Probe;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An administrator whose token expires denies both of those whose tokens last. */
class LastAdministratorTest {
    private static final List<String> NODES = List.of("east-0", "east-1", "east-2");

    private final World world = World.plan().regions("east").start();

    @BeforeEach
    void issue() {
        var operator = new Operator(world, "east");
        long expiry = world.now().plus(Duration.ofHours(1)).toEpochMilli();
        operator.amend(
                new MetadataChange.Issue(new Token("second", Tokens.digest("second"), Grant.everything("second"))));
        operator.amend(new MetadataChange.Issue(
                new Token("oncall", Tokens.digest("oncall"), Grant.everything("oncall"), expiry)));
        world.run(Duration.ofSeconds(5));
    }

    @Test
    void noNodeTakesTheSecondDenial() {
        assertThat(deny(World.TOKEN, NODES)).containsExactlyInAnyOrderElementsOf(NODES);
        assertThat(deny("second", NODES)).isEmpty();

        assertThat(NODES).map(this::acceptedAt).containsOnly(List.of("second"));
        restartAll();
        assertThat(NODES).map(this::acceptedAt).containsOnly(List.of("second"));
    }

    @Test
    void theOneThatTheMapKeepsWorksEverywhereThoughSomeNodesDeniedIt() {
        assertThat(deny(World.TOKEN, NODES.subList(0, 1))).hasSize(1);
        assertThat(deny("second", NODES.subList(1, 3))).hasSize(2);

        restartAll();

        assertThat(acceptedAt("east-0")).hasSize(1);
        assertThat(NODES).map(this::acceptedAt).containsOnly(acceptedAt("east-0"));
    }

    @Test
    void theMapDoesNotCountOnADeniedTokenAsTheLast() {
        assertThat(deny("second", NODES)).containsExactlyInAnyOrderElementsOf(NODES);

        AdminReply reply = revokeFirst();

        assertThat(NODES).map(this::acceptedAt).containsOnly(List.of(World.TOKEN));
        assertThat(reply).isInstanceOf(AdminReply.Refused.class).asString().contains("create another first");
        restartAll();
        assertThat(NODES).map(this::acceptedAt).containsOnly(List.of(World.TOKEN));
    }

    @Test
    void aDenialThatEveryNodeConfirmedComesBeforeThoseThatSomeDid() {
        new Operator(world, "east")
                .amend(new MetadataChange.Issue(new Token("third", Tokens.digest("third"), Grant.everything("third"))));
        world.run(Duration.ofSeconds(5));
        assertThat(deny("third", NODES.subList(0, 2))).hasSize(2);
        assertThat(deny(World.TOKEN, NODES.subList(2, 3))).hasSize(1);
        assertThat(deny("second", NODES)).containsExactlyInAnyOrderElementsOf(NODES);

        revokeFirst();
        restartAll();

        assertThat(NODES).map(this::acceptedAt).containsOnly(List.of());
        assertThat(NODES).allMatch(node -> Probe.client(world, node, "third").last() instanceof FromNode.Welcome);
    }

    private AdminReply revokeFirst() {
        return Probe.client(world, "east-0", "oncall").ask(new AdminRequest.Amend(new MetadataChange.Revoke("admin")));
    }

    private void restartAll() {
        world.nodes().forEach(SimulatedNode::crash);
        world.heal();
        world.run(Duration.ofSeconds(30));
    }

    private List<String> deny(String secret, List<String> nodes) {
        return Probe.client(world, "east-0", "oncall")
                .ask(new AdminRequest.Deny(new Denial(Tokens.digest(secret), Tokens.digest("oncall")), nodes))
                .expect(AdminReply.Denied.class)
                .nodes();
    }

    private List<String> acceptedAt(String node) {
        return Stream.of(World.TOKEN, "second")
                .filter(secret -> Probe.client(world, node, secret).last() instanceof FromNode.Welcome)
                .toList();
    }
}
