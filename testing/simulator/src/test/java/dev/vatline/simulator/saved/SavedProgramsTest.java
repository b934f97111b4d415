package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Founding.Founder;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.migration.FolderCheck;
import dev.vatline.runtime.program.Jar;
import dev.vatline.simulator.network.Host;
import dev.vatline.values.PlainValues;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.wire.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The third release wrote the saved folder by {@link #deployPrograms}. It accepted what this one refuses. */
class SavedProgramsTest {
    private static final Instant WRITTEN = Instant.parse("2030-01-01T00:00:00Z");
    private static final String ORDER = "long cents, long fee";
    private static final String SINCE = "long since = now().getEpochSecond() / 86_400;";
    private static final String MIGRATED = SINCE
            + " record Old(Optional<Long> since) {} @Migration(from = 1) void keep(Old old) { since = old.since().orElse(-1L); }";

    interface Books extends Remote {
        Promise<String> show();
    }

    @TempDir
    Path data;

    @TempDir
    Path builds;

    @Test
    void anObjectThatLacksAFieldWaitsForAMigrationAndItsStepKeepsItsArguments() throws IOException {
        SavedFolders.copy("format-3-programs", data);
        try (var cluster = SavedCluster.lone(data, WRITTEN.plus(Duration.ofDays(2)));
                Client client = cluster.client(options -> options)) {
            Promise<String> sleeper = client.lookup("sleeper", Books.class).show();
            cluster.settle();
            assertThat(cluster.total(Census::parkedTurns)).isPositive();
            assertThat(show(client, "younger")).isEqualTo("10000 less 5, since 21915");

            assertThatThrownBy(() -> upgrade(client, jar(ORDER, SINCE + " int more;", "since")))
                    .hasMessageContaining("app.Vat.since may be new to an object");
            assertThatThrownBy(() -> upgrade(client, jar("long fee, long cents", MIGRATED, "since")))
                    .hasMessageContaining("took (cents, fee) and would take (fee, cents)");
            upgrade(client, jar(ORDER, MIGRATED, "since"));

            assertThat(client.await(sleeper)).isEqualTo("10000 less 5, since -1");
            assertThat(show(client, "younger")).isEqualTo("10000 less 5, since 21915");
        }
    }

    @Test
    void aProgramThatWouldNowBeRefusedIsListedBeforeAnyFileChanges() throws IOException {
        SavedFolders.copy("format-3-programs", data);
        ClusterMetadata founding = founding();
        var before = SavedFolders.contents(data);

        assertThat(FolderCheck.require(data, founding))
                .filteredOn(note -> note.startsWith("The program"))
                .singleElement()
                .asString()
                .contains("The program counting will not run", "--vouch cache:lib.Ids.last");
        assertThat(FolderCheck.require(data, founding))
                .filteredOn(note -> note.startsWith("Old objects"))
                .singleElement()
                .asString()
                .contains("of the program books", "app.Vat.since may be new to an object");
        assertThat(SavedFolders.contents(data)).isEqualTo(before);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void everyProgramThatTheThirdReleaseRanGoesOnRunning() throws IOException {
        SavedFolders.copy("format-3-programs", data);
        try (var cluster = SavedCluster.lone(data, WRITTEN.plus(Duration.ofDays(2)));
                Client client = cluster.client(options -> options)) {
            Promise<String> sleeper = client.lookup("sleeper", Books.class).show();
            cluster.settle();

            assertThat(cluster.total(Census::parkedTurns)).isZero();
            assertThat(client.await(sleeper)).startsWith("10000 less 5");
        }
    }

    @Test
    void aProgramWhoseLibraryKeepsStateWaitsUntilItIsUpgraded() throws IOException {
        SavedFolders.copy("format-3-programs", data);
        try (var cluster = SavedCluster.lone(data, WRITTEN.plus(Duration.ofDays(2)));
                Client client = cluster.client(options -> options)) {
            Promise<String> next = client.lookup("counter", Books.class).show();
            cluster.settle();
            assertThat(next.isSettled()).isFalse();

            client.await(client.frontDesk().deploy("counting", jar(ORDER, "", "2"), Intent.UPGRADE, Optional.empty()));

            assertThat(client.await(next)).isEqualTo("10000 less 5, since 2");
            assertThatThrownBy(() -> client.await(client.frontDesk().rollBack("counting", Optional.empty())))
                    .hasMessageContaining("--vouch cache:lib.Ids.last");
        }
    }

    @Test
    void aProgramWhoseLibraryKeepsStateRunsForGoodOnceItIsVouchedFor() throws IOException {
        SavedFolders.copy("format-3-programs", data);
        try (var cluster = SavedCluster.lone(data, WRITTEN.plus(Duration.ofDays(2)));
                Client client = cluster.client(options -> options)) {
            Promise<String> next = client.lookup("counter", Books.class).show();
            cluster.settle();
            assertThat(cluster.drivers().flatMap(driver -> driver.kernel().parkedTurns().stream()))
                    .filteredOn(parked -> parked.vatName().equals("counter"))
                    .singleElement()
                    .asString()
                    .contains("waits for `vatline upgrade`", "--vouch cache:lib.Ids.last");
            byte[] jar = storedJar(cluster, client, "counting");

            assertThatThrownBy(() ->
                            client.await(client.frontDesk().deploy("counting", jar, Intent.UPGRADE, Optional.empty())))
                    .hasMessageContaining("--vouch cache:lib.Ids.last");
            assertThat(next.isSettled()).isFalse();
            client.await(client.frontDesk()
                    .deployWith(
                            "counting",
                            jar,
                            Intent.UPGRADE,
                            Optional.empty(),
                            DeployOptions.NONE.vouching(List.of("cache:lib.Ids.last"))));

            assertThat(client.await(next)).startsWith("10000 less 5");
        }
        try (var cluster = SavedCluster.lone(data, WRITTEN.plus(Duration.ofDays(3)));
                Client client = cluster.client(options -> options)) {
            assertThat(show(client, "counter")).startsWith("10000 less 5");
        }
        assertThat(FolderCheck.beforeInstalling(data, founding()))
                .anyMatch(note -> note.contains("the program books"))
                .noneMatch(note -> note.contains("will not run"));
    }

    private static ClusterMetadata founding() {
        Founder only = new Founder("only", "east", Host.addressOf("only.invalid"));
        return Founding.metadata("saved", new Layout(1, Placement.REGION, 2), Tokens.digest("none"), List.of(only));
    }

    private static byte[] storedJar(SavedCluster cluster, Client client, String program) {
        String digest = client.await(client.frontDesk().programs()).stream()
                .filter(info -> info.name().equals(program))
                .findFirst()
                .orElseThrow()
                .digest();
        List<Object> saved = new ArrayList<>();
        cluster.drivers()
                .forEach(driver -> Space.OBJECT_ROWS.forEach(
                        driver.rows(), (_, row) -> saved.add(PlainValues.of(Value.read(row)))));
        return (byte[]) saved.stream()
                .filter(value -> value instanceof byte[] jar && Jar.digest(jar).equals(digest))
                .findFirst()
                .orElseThrow();
    }

    void deployPrograms(Path folder) throws IOException {
        try (var cluster = SavedCluster.lone(folder, WRITTEN);
                Client client = cluster.client(options -> options)) {
            Blueprint vat = Blueprint.of("app.Vat").fromProgram("books");
            client.await(client.frontDesk().deploy("books", jar(ORDER, "", "0"), Intent.DEPLOY, Optional.empty()));
            client.await(client.create("sleeper", Books.class, vat).show());
            upgrade(client, jar(ORDER, SINCE, "since"));
            client.await(client.create("younger", Books.class, vat).show());
            client.await(client.frontDesk()
                    .deploy("counting", jar(ORDER, "", "lib.Ids.next()"), Intent.DEPLOY, Optional.empty()));
            client.await(client.create("counter", Books.class, vat.fromProgram("counting"))
                    .show());
        }
    }

    private static String show(Client client, String vat) {
        return client.await(client.lookup(vat, Books.class).show());
    }

    private static void upgrade(Client client, byte[] jar) {
        client.await(client.frontDesk().deploy("books", jar, Intent.UPGRADE, Optional.empty()));
    }

    /** Every jar has the library, which matters only if the program uses it. */
    private byte[] jar(String parameters, String members, String since) throws IOException {
        Path home = Files.createTempDirectory(builds, "version");
        Path library = Files.writeString(
                home.resolve("Ids.java"),
                "package lib; public class Ids { static long last; public static long next() { return ++last; } }");
        Path program = Files.writeString(home.resolve("Vat.java"), """
                package app; import dev.vatline.api.*; import java.time.*; import java.util.*;
                interface Books extends Remote { Promise<String> show(); }
                interface Steps { void settle(%1$s); }
                class Vat extends Durable<Steps> implements Books, Steps {
                  String booked = "";
                  %2$s
                  Vat() {
                    after(Duration.ofDays(1)).settle(10_000, 5);
                  }
                  public void settle(%1$s) { booked = cents + " less " + fee; }
                  public Promise<String> show() { return Promise.of(booked + ", since " + %3$s); }
                }""".formatted(parameters, members, since));
        run(
                "javac",
                "-proc:none",
                "-parameters",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                home,
                library,
                program);
        run("jar", "cf", Files.createDirectories(home.resolve("META-INF/lib")).resolve("ids.jar"), "-C", home, "lib");
        run("jar", "cf", home.resolve("app.jar"), "-C", home, "app", "-C", home, "META-INF/lib");
        return Files.readAllBytes(home.resolve("app.jar"));
    }

    private static void run(String tool, Object... arguments) {
        String[] words = Stream.of(arguments).map(String::valueOf).toArray(String[]::new);
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, words))
                .isZero();
    }
}
