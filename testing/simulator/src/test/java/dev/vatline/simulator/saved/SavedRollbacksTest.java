package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.migration.FolderCheck;
import dev.vatline.node.migration.RaiseConditions;
import dev.vatline.simulator.programs.SourceJars;
import dev.vatline.values.directory.FrontDesk.Intent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Release 0.5.0 wrote the saved folders by {@link #rollBack}. In each a program's second version saved a row and a field, and its first
 * version then ran again and changed that row. In one of them the second version had added a component to the row's record.
 */
class SavedRollbacksTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");
    private static final Instant READ = WRITTEN.plus(Duration.ofHours(1));
    private static final String SOURCE = """
            package app; import dev.vatline.api.*; import java.util.*;
            interface Books extends Remote { Promise<String> add(long cents); }
            record Account(long cents %s) {}
            class Vat extends Durable<Void> implements Books {
              final Table<String, Account> accounts = table();
              %s
              public Promise<String> add(long cents) { %s }
            }""";
    private static final String ADD =
            "var now = accounts.update(\"ann\", new Account(0), old -> new Account(old.cents() + cents));";
    private static final String FIRST = SOURCE.formatted("", "", ADD + "return Promise.of(\"first \" + now.cents());");
    private static final String WITH_A_FIELD =
            SOURCE.formatted("", "long calls;", ADD + "return Promise.of(now.cents() + \" in call \" + ++calls);");
    private static final String WITH_A_COMPONENT = SOURCE.formatted(", Optional<Long> firstCents", "long calls;", """
            var now = accounts.update("ann", new Account(0, Optional.of(cents)), old -> new Account(old.cents() + cents, old.firstCents()));
            return Promise.of(now.cents() + " in call " + ++calls + ", from " + now.firstCents());""");

    interface Books extends Remote {
        Promise<String> add(long cents);
    }

    @TempDir
    Path data;

    @TempDir
    Path builds;

    @ParameterizedTest
    @ValueSource(ints = {Versions.V5, Versions.V6})
    void aProgramThatWentBackAcrossAFieldRunsOnAndHasKeptIt(int version) throws IOException {
        SavedFolders.copy("format-5-rolled-back", data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, READ);
                Client client = cluster.client(options -> options)) {
            cluster.raiseTo(version);
            assertThat(add(client, 100)).isEqualTo("first 111");

            client.await(client.frontDesk().rollBack("books", Optional.of(2)));

            assertThat(add(client, 1000)).isEqualTo("1111 in call 2");
            assertThat(cluster.total(Census::parkedTurns)).isZero();
        }
    }

    @Test
    void aProgramThatWentBackAcrossAComponentHasKeptItOnceItGoesForward() throws IOException {
        SavedFolders.copy("format-5-rolled-back-component", data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, READ);
                Client client = cluster.client(options -> options)) {
            client.await(client.frontDesk().rollBack("books", Optional.of(2)));
            assertThat(add(client, 100)).isEqualTo("111 in call 2, from Optional[1]");

            cluster.raiseTo(Versions.V6);

            assertThat(add(client, 1000)).isEqualTo("1111 in call 3, from Optional[1]");
            assertThat(cluster.total(Census::parkedTurns)).isZero();
        }
    }

    @Test
    void aProgramThatWentBackAcrossAComponentIsParkedUntilItGoesForward() throws IOException {
        SavedFolders.copy("format-5-rolled-back-component", data);
        try (var cluster = SavedCluster.loneWithoutClassPath(data, READ);
                Client client = cluster.client(options -> options)) {
            Promise<String> added = client.lookup("vat", Books.class).add(100);
            cluster.settle();
            assertThat(cluster.total(Census::parkedTurns)).isEqualTo(1);
            assertThat(new RaiseConditions(cluster.probe(), Versions.V5).stopsInstalling())
                    .isTrue();

            client.await(client.frontDesk().rollBack("books", Optional.of(2)));

            assertThat(client.await(added)).isEqualTo("111 in call 2, from Optional[1]");
            assertThat(new RaiseConditions(cluster.probe(), Versions.V5).describe())
                    .isEmpty();
        }
    }

    @Test
    void theCheckOfAFolderFailsOnlyForAProgramThatWentBackAcrossAComponent() throws IOException {
        SavedFolders.copy("format-5-rolled-back", builds);
        SavedFolders.copy("format-5-rolled-back-component", data);
        var before = SavedFolders.contents(data);
        ClusterMetadata founding;
        try (var cluster = SavedCluster.loneWithoutClassPath(builds, READ)) {
            founding = cluster.charters().findFirst().orElseThrow();
        }

        assertThat(FolderCheck.beforeInstalling(builds, founding)).isEmpty();
        assertThat(FolderCheck.require(data, founding)).isEmpty();
        assertThatThrownBy(() -> FolderCheck.beforeInstalling(data, founding))
                .hasMessageContainingAll("program books is rolled back", "accounts{}.value.firstCents", "--to VERSION");
        assertThat(SavedFolders.contents(data)).isEqualTo(before);
    }

    void rollBack(Path folder, boolean addsComponent) throws IOException {
        try (var cluster = SavedCluster.loneWithoutClassPath(folder, WRITTEN);
                Client client = cluster.client(options -> options)) {
            cluster.raiseTo(Versions.V5);
            client.await(client.frontDesk().deploy("books", jar(FIRST), Intent.DEPLOY, Optional.empty()));
            client.await(
                    client.create("vat", Books.class, Blueprint.of("app.Vat").fromProgram("books")));
            byte[] second = jar(addsComponent ? WITH_A_COMPONENT : WITH_A_FIELD);
            client.await(client.frontDesk().deploy("books", second, Intent.UPGRADE, Optional.empty()));
            assertThat(add(client, 1)).startsWith("1 in call 1");
            client.await(client.frontDesk().rollBack("books", Optional.empty()));
            assertThat(add(client, 10)).isEqualTo("first 11");
            cluster.settle();
        }
    }

    private static String add(Client client, long cents) {
        return client.await(client.lookup("vat", Books.class).add(cents));
    }

    private byte[] jar(String source) {
        return SourceJars.compile(source, builds);
    }
}
