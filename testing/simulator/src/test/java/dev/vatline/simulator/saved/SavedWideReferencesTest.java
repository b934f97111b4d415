package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The second release wrote the saved folder by {@link #handOutReferences}, which later ones refuse. */
class SavedWideReferencesTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");

    interface Viewer extends Remote {
        Viewer viewer();
    }

    interface Purse extends Viewer {
        Promise<Integer> withdraw();
    }

    static final class Coins extends Durable<Void> implements Purse {
        private Viewer viewer;
        private int withdrawn;

        @Override
        public Viewer viewer() {
            if (viewer == null) {
                viewer = export(Viewer.class, this);
            }
            return viewer;
        }

        @Override
        public Promise<Integer> withdraw() {
            return Promise.of(++withdrawn);
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aReferenceThatWasExportedUnderANarrowInterfaceHasOnlyItsMethods(@TempDir Path data) throws IOException {
        try (var cluster = open(data);
                Client client = cluster.client(options -> options)) {
            Viewer viewer = client.await(client.lookup("purse", Viewer.class).viewer());

            assertThatThrownBy(() ->
                            client.await(Promise.of(viewer).as(Purse.class).withdraw()))
                    .isInstanceOf(Failure.class);
        }
    }

    @Test
    void aTokenThatWasMadeAgainWithFewerRightsGetsNoneFromAnOldKey(@TempDir Path data) throws IOException {
        try (var cluster = open(data);
                Client narrow = connect(cluster, "narrow")) {
            assertThatThrownBy(() -> narrow.await(findOnce(narrow).withdraw()))
                    .isInstanceOf(Failure.class)
                    .hasMessageContaining("may not look up");
        }
    }

    static void handOutReferences(Path data) {
        try (var cluster = SavedCluster.lone(data, WRITTEN);
                Client admin = cluster.client(options -> options)) {
            admin.await(admin.create("purse", Purse.class, Blueprint.of(Coins.class))
                    .viewer());
            issue(cluster, "wide", "purse");
            try (Client wide = connect(cluster, "wide")) {
                wide.await(findOnce(wide));
            }
            amend(cluster, new MetadataChange.Revoke("wide"));
            issue(cluster, "narrow", "rates");
        }
    }

    private static Purse findOnce(Client client) {
        return client.once("find", () -> client.lookup("purse", Purse.class));
    }

    private static SavedCluster open(Path data) throws IOException {
        SavedFolders.copy("format-2-wide-references", data);
        return SavedCluster.lone(data, WRITTEN.plus(Duration.ofHours(1)));
    }

    private static void issue(SavedCluster cluster, String name, String vat) {
        amend(
                cluster,
                new MetadataChange.Issue(
                        new Token(name, Tokens.digest(name), new Grant("teller", false, List.of(vat)))));
    }

    private static void amend(SavedCluster cluster, MetadataChange amendment) {
        assertThat(cluster.ask(new AdminRequest.Amend(amendment))).isEqualTo(new AdminReply.Done());
        cluster.settle();
    }

    private static Client connect(SavedCluster cluster, String secret) {
        return cluster.client(options -> options.withToken(secret).named("teller"));
    }
}
