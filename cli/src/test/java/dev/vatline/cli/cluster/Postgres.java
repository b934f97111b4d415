package dev.vatline.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.cli.web.Scripts;
import dev.vatline.cluster.Ports;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A PostgreSQL server of a test's own, from Debian's package. It listens only on a loopback port. */
record Postgres(Path programs, Path folder, int port) implements AutoCloseable {
    /** PostgreSQL refuses to run as root. Its package adds the user {@code postgres}. */
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    /** Skips the test if PostgreSQL is not installed. The folder must be empty, and any user must be able to reach it. */
    static Postgres startIn(Path folder) throws IOException, InterruptedException {
        Optional<Path> programs = Stream.of(
                        Objects.requireNonNullElse(new File("/usr/lib/postgresql").listFiles(), new File[0]))
                .map(version -> version.toPath().resolve("bin"))
                .filter(bin -> Files.isExecutable(bin.resolve("initdb")))
                .findFirst();
        Scripts.require("the feed's test", programs.isPresent(), "PostgreSQL (apt install postgresql)");
        if (IS_ROOT) {
            Files.setOwner(
                    folder,
                    folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("postgres"));
        }
        Postgres server = new Postgres(
                programs.orElseThrow(), folder, Ports.free(1).getFirst().port());
        server.run("initdb", "--no-sync", "--no-locale", "--auth=trust", "--username=test");
        server.start();
        return server;
    }

    String url() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=test";
    }

    void start() throws IOException, InterruptedException {
        run("pg_ctl", "start", "--log=server.log", "--options=-h 127.0.0.1 -k '' -p " + port);
    }

    /** Stops with no checkpoint and no word to its clients, so that the next start must recover. */
    void crash() throws IOException, InterruptedException {
        run("pg_ctl", "stop", "--mode=immediate");
    }

    /** The first column of each row. */
    List<String> column(String query) throws SQLException {
        try (Connection database = DriverManager.getConnection(url());
                Statement statement = database.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            List<String> column = new ArrayList<>();
            while (rows.next()) {
                column.add(rows.getString(1));
            }
            return column;
        }
    }

    @Override
    public void close() throws IOException {
        try {
            if (Files.exists(folder.resolve("data/postmaster.pid"))) {
                crash();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void run(String program, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                IS_ROOT ? List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups") : List.of());
        command.addAll(List.of(programs.resolve(program).toString(), "--pgdata=" + folder.resolve("data")));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("%s:%n%s", command, output).isZero();
    }
}
