package dev.vatline.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Versions;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How {@code token create} fails, and what then becomes of the secret. */
class TokenCommandTest {
    private static final Token TOKEN = token("a secret");

    private final World world = World.plan().regions("east").start();
    private final IllegalStateException failure = new IllegalStateException("no answer");
    private Path file;

    @BeforeEach
    void writeTheSecret(@TempDir Path folder) throws IOException {
        file = Files.writeString(folder.resolve("new.token"), "a secret");
    }

    @Test
    void theSecretIsKeptIfTheTokenWasMadeAllTheSame() {
        assertThatThrownBy(() -> issueUnanswered(TOKEN))
                .hasMessageContainingAll("the token new exists", "not confirmed: no answer");
        assertThat(file).hasContent("a secret");
    }

    @Test
    void theSecretIsDeletedIfAnotherTokenHasTheName() {
        assertThatThrownBy(() -> issueUnanswered(token("another secret"))).isSameAs(failure);
        assertThat(file).doesNotExist();
    }

    @Test
    void theSecretIsKeptIfTheMapCannotSayWhetherTheTokenWasMade() {
        Consumer<MetadataChange> unanswered = _ -> {
            throw failure;
        };

        assertThatThrownBy(() ->
                        TokenCommand.issue(TOKEN, file, unanswered, () -> new AdminReply.Unavailable("no leader")))
                .hasMessageContaining("the token new may exist");
        assertThat(file).hasContent("a secret");
    }

    @Test
    void keysInOneRegionAreRefusedBeforeTheRaiseWhoeverLeadsTheMap() {
        var metadata = world.node("east-0").metadata();

        assertThat(TokenCommand.shardsForKeys(metadata, "east")).isNotEmpty();
        assertThatThrownBy(() -> TokenCommand.shardsForKeys(metadata.withClusterVersion(Versions.V5), "east"))
                .hasMessageContaining("needs cluster version 6");
    }

    /** Asks for {@link #TOKEN} and gets no answer, while the map makes {@code made}. */
    private void issueUnanswered(Token made) throws IOException {
        Consumer<MetadataChange> unanswered = _ -> {
            assertThat(ask(new AdminRequest.Amend(new MetadataChange.Issue(made))))
                    .isEqualTo(new AdminReply.Done());
            throw failure;
        };
        TokenCommand.issue(TOKEN, file, unanswered, () -> ask(new AdminRequest.ReadCharter()));
    }

    private AdminReply ask(AdminRequest request) {
        return world.await(world.operator("east").ask(request));
    }

    private static Token token(String secret) {
        return new Token("new", Tokens.digest(secret), Grant.everything("new"));
    }
}
