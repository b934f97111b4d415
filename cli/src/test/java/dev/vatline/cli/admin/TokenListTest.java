package dev.vatline.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenListTest {
    private static final List<Token> OLD_COPY =
            List.of(new Token("revoked", Tokens.digest("a secret"), Grant.everything("revoked")));

    private final StringBuilder out = new StringBuilder();

    @Test
    void theListOfTokensIsTheMaps() {
        World world = World.plan().regions("east").start();
        AdminReply map = world.await(world.operator("east").ask(new AdminRequest.ReadCharter()));

        TokenCommand.print(map, () -> OLD_COPY, false, out::append);

        assertThat(out).contains("admin").doesNotContain("revoked");
    }

    @Test
    void aListFromANodesOwnCopySaysThatItMayBeOld() {
        var map = new AdminReply.Unavailable("cut off");

        assertThatThrownBy(() -> TokenCommand.print(map, () -> OLD_COPY, false, out::append))
                .hasMessageContaining("may be old");
        assertThat(out).contains("revoked");
    }
}
