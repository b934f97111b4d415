package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The third release wrote the saved folder by {@link #issueTokens}. It let one holder's tokens differ in their rights. */
class SavedTokensTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");

    @Test
    void aNarrowerTokenIsSuspendedUntilItIsWidened(@TempDir Path data) throws IOException {
        try (var cluster = open(data)) {
            assertLookup(connect(cluster, "wide"), "NoSuchVat");
            assertLookup(connect(cluster, "narrow"), "suspended");
            amend(cluster, new MetadataChange.Revoke("wide"));
            assertLookup(connect(cluster, "narrow"), "suspended");

            amend(cluster, new MetadataChange.Widen(new Grant("teller", false, List.of())));

            assertLookup(connect(cluster, "narrow"), "NoSuchVat");
        }
    }

    /** That release kept no record of a revoked token's rights. */
    @Test
    void aNarrowerTokenIsNotToldThatItsHoldersEarlierAttemptDidNotRun(@TempDir Path data) throws IOException {
        try (var cluster = open(data)) {
            Client later = connect(cluster, "later");

            assertThatThrownBy(() -> later.await(post(later, "payment"))).hasMessageStartingWith("NoLongerAllowed");
            assertThatThrownBy(() -> later.await(post(later, "new"))).hasMessageStartingWith("NotAllowed");
        }
    }

    static void issueTokens(Path data) {
        try (var cluster = SavedCluster.lone(data, WRITTEN)) {
            issue(cluster, "wide", "teller", "bank/*");
            issue(cluster, "narrow", "teller", "bank/oslo");
            issue(cluster, "earlier", "clerk", "bank/*");
            issue(cluster, "later", "clerk", "bank/oslo");
            try (Client earlier = connect(cluster, "earlier")) {
                assertThat(earlier.await(post(earlier, "payment"))).isNotNull();
            }
            amend(cluster, new MetadataChange.Revoke("earlier"));
        }
    }

    private static SavedCluster open(Path data) throws IOException {
        SavedFolders.copy("format-3-tokens", data);
        return SavedCluster.lone(data, WRITTEN.plus(Duration.ofHours(1)));
    }

    private static Promise<?> post(Client client, String key) {
        Scope scope = References.handleOf(client.frontDesk()).scope();
        List<Packed> chain = List.of(Packed.of(Values.message("audit", List.of(), scope), scope));
        return client.frontDesk().callOnce(key, "same", "bank/tokyo", chain);
    }

    private static void assertLookup(Client client, String failure) {
        assertThatThrownBy(() -> client.await(client.lookup("bank/tokyo", Remote.class)))
                .hasMessageContaining(failure);
    }

    private static void issue(SavedCluster cluster, String name, String holder, String vats) {
        amend(
                cluster,
                new MetadataChange.Issue(
                        new Token(name, Tokens.digest(name), new Grant(holder, false, List.of(vats)))));
    }

    private static void amend(SavedCluster cluster, MetadataChange amendment) {
        cluster.ask(new AdminRequest.Amend(amendment));
        cluster.settle();
    }

    private static Client connect(SavedCluster cluster, String secret) {
        return cluster.client(options -> options.withToken(secret));
    }
}
