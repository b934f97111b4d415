package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.FromNode.Cause;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.platform.wire.TokenKey;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Probe;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A token from before 0.4.0 is sent as it is, so any node that has met its holder may have it, even one that has been removed. */
class OldTokensTest {
    private static final String OLD = "vat_old";
    private static final String NEW = TokenKey.PREFIX + "new";

    private final World world =
            World.plan().regions("east").clusterVersion(Versions.V5).start();
    private final Operator operator = new Operator(world, "east");

    @Test
    void anOldTokenWorksUntilTheRaiseAndThenNeitherCallsNorAdministers() {
        issue(true);
        Client client = clientWith(OLD);
        client.await(client.frontDesk().nowMillis());
        assertThat(replace(OLD, NEW).reason()).contains("token create --holder");

        raise();

        assertThat(world.await(client.ended())).hasMessageContaining("token replace");
        assertThat(Probe.client(world, "east-0", OLD)
                        .send(new ToNode.Attach(0).encode())
                        .refusal()
                        .message())
                .isEqualTo(Tokens.OLD_REFUSED);
        var another = new MetadataChange.Issue(new Token("another", Tokens.digest(NEW), Grant.everything("another")));
        for (AdminRequest request : List.of(new AdminRequest.Status(), new AdminRequest.Amend(another))) {
            assertThat(Probe.client(world, "east-0", OLD).ask(request))
                    .isEqualTo(new AdminReply.Refused(Tokens.OLD_REFUSED));
        }
    }

    @ParameterizedTest(name = "it administers: {0}")
    @ValueSource(booleans = {true, false})
    void anOldTokenMakesOneReplacementWithItsRightsAndEnds(boolean administers) {
        Token old = issue(administers);
        raise();

        assertThat(replace(OLD, NEW)).isEqualTo(new AdminReply.Done());

        Client client = clientWith(NEW);
        client.await(client.frontDesk().nowMillis());
        assertThat(replace(OLD, NEW + "er")).isInstanceOf(AdminReply.Refused.class);
        assertThat(Probe.client(world, "east-0", OLD).refusal().cause()).isEqualTo(Cause.TOKEN);
        assertThat(world.node("east-0").metadata().tokens())
                .hasSize(2)
                .contains(new Token(old.name(), Tokens.digest(NEW), old.grant()));
        assertThat(world.node("east-0").metadata().changes().getLast())
                .matches(entry -> entry.who().equals("teller") && entry.action().equals("token replace"));
    }

    @Test
    void noTokenReplacesAnotherAndANewOneDoesNotReplaceItself() {
        issue(true);
        raise();
        var ofAdmin = new AdminRequest.Amend(new MetadataChange.Rekey(Tokens.digest(World.TOKEN), Tokens.digest(NEW)));

        assertThat(Probe.client(world, "east-0", OLD).ask(ofAdmin)).isInstanceOf(AdminReply.Refused.class);
        assertThat(operator.ask(ofAdmin)).isInstanceOf(AdminReply.Refused.class);
    }

    private Token issue(boolean administers) {
        var token = new Token("teller", Tokens.digest(OLD), new Grant("teller", administers, Grant.ALL));
        operator.amend(new MetadataChange.Issue(token));
        return token;
    }

    private void raise() {
        operator.amend(new MetadataChange.Raise(Versions.V6));
        world.run(Duration.ofSeconds(10));
    }

    private Client clientWith(String secret) {
        return world.clientProcess(secret, "east", options -> options.withToken(secret))
                .client();
    }

    private AdminReply replace(String old, String secret) {
        return world.await(world.operator("east").withToken(old).replaceToken(secret));
    }
}
