package dev.vatline.cli;

import static dev.vatline.bench.load.BundledProgram.EXAMPLES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.Folders;
import dev.vatline.cluster.Ports;
import dev.vatline.examples.settlement.Account;
import dev.vatline.examples.settlement.Bank;
import dev.vatline.examples.settlement.Branch;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.Founding;
import dev.vatline.platform.Address;
import dev.vatline.platform.PrivateFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operate/operations.md on real processes: founds a cluster by hand, and changes it while money is deposited. */
class OperationsIT {
    private static final List<String> FOUNDERS = List.of("eu-1", "eu-2", "eu-3");

    /** What the latest command has printed so far. */
    private static final ByteArrayOutputStream OUTPUT = new ByteArrayOutputStream();

    private record Result(int exitCode, String output) {}

    @TempDir
    Path folder;

    private final Map<String, Address> addresses = new LinkedHashMap<>();
    private final Map<String, Process> processes = new LinkedHashMap<>();
    private String idLine = "";

    @AfterEach
    void killNodes() throws InterruptedException {
        for (Process process : processes.values()) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    @Timeout(300)
    void aClusterIsFoundedChangedAndSecuredUnderLoad() throws Exception {
        found();
        assertThat(operate("token", "create", "teller", file("teller.token"), "--names", "bank*"))
                .contains("Created");
        try (Client admin = connect("admin.token")) {
            EXAMPLES.deploy(admin);
            admin.await(admin.create(
                    "bank", Bank.class, EXAMPLES.blueprint(Branch.class).onKernel(1)));
        }
        try (Client teller = connect("teller.token")) {
            Account account = teller.lookup("bank", Bank.class).open("ann");
            AtomicBoolean isDone = new AtomicBoolean();
            CompletableFuture<Long> deposits = CompletableFuture.supplyAsync(
                    () -> depositUntil(isDone, teller, account),
                    task -> Thread.ofVirtual().start(task));

            restartCleanly("eu-2");
            addAndDrain("eu-4", "eu-1");
            killAndReplace("eu-2", "eu-5");

            isDone.set(true);
            assertThat(deposits.get()).isPositive();
            dismissAFailure(teller, account);
            assertThat(attempt("token", "revoke", "admin").output).contains("the token that this command uses");
            assertThat(attempt("token", "revoke", "taller").output).contains("no token named taller");
            assertThat(operate("token", "revoke", "teller")).contains("on every node");
            assertThat(teller.ended().get().getMessage()).contains("revoked");
        }
        assertThatThrownBy(() -> connect("teller.token")).hasMessageContaining("token");
        assertSecretsAreKept();
        startOver();
    }

    /** To the nodes, this is the same as a start with no volume mounted. */
    private void restartEmpty() throws Exception {
        killNodes();
        for (String name : FOUNDERS) {
            Folders.delete(folder.resolve("data-" + name));
            start(name);
        }
    }

    private void startOver() throws Exception {
        restartEmpty();
        assertThat(init("admin.token", 2).output).contains("exists, so it founds no cluster");
        assertThat(init("new.token", 2).output).contains("has been founded before");
        Files.writeString(
                folder.resolve("eu-2.toml"),
                Files.readString(folder.resolve("eu-2.toml")).replace(idLine, ""));
        assertThat(init("new.token", 60).output).contains("has cluster.id", "mount their volumes");

        idLine = "";
        restartEmpty();
        Path draft = folder.resolve("new.token.unfinished");
        assertThat(init("new.token", 0).output).contains("after 0 s", "Keep " + draft);
        String secret = Files.readString(draft);
        assertThat(folder.resolve("new.token")).doesNotExist();
        assertThat(init("new.token", 90).output).contains("Founded the cluster");
        assertThat(folder.resolve("new.token")).hasContent(secret);
        assertThat(draft).doesNotExist();
    }

    private void found() throws Exception {
        Ports.free(5).forEach(address -> addresses.put("eu-" + (addresses.size() + 1), address));
        run("authority", "create", file("secrets"), "eu-1", "eu-2", "eu-3", "eu-4", "eu-5");
        // The command waits with the token of `init`'s draft, before any node starts.
        PrivateFiles.create(folder.resolve("admin.token.unfinished"), Tokens.generate(new SecureRandom()) + "\n");
        String[] waiting = {
            "status",
            "--wait",
            "90",
            "--connect",
            addresses.get("eu-1").toString(),
            "--authority",
            file("secrets/authority.pem"),
            "--token-file",
            file("admin.token.unfinished")
        };
        FutureTask<String> status = new FutureTask<>(() -> run(waiting).output);
        Thread.startVirtualThread(status);
        while (!status.isDone()
                && !OUTPUT.toString(StandardCharsets.UTF_8).contains("Waiting: the cluster did not answer")) {
            Thread.sleep(20);
        }
        for (String name : FOUNDERS) {
            start(name);
        }
        while (!status.isDone() && !OUTPUT.toString(StandardCharsets.UTF_8).contains("run `vatline init`")) {
            Thread.sleep(20);
        }
        assertThat(status).as("nothing serves unasked").isNotDone();
        String founded = init();
        assertThat(founded).contains("Founded the cluster");
        idLine = founded.substring(founded.indexOf("id = "));
        assertThat(status.get()).contains("is healthy: nodes 3, kernels 3");
        assertThat(folder.resolve("eu-3.log")).content().contains("run `vatline init`");
        assertThat(init("admin.token", 60))
                .isEqualTo(new Result(
                        0,
                        "The cluster is already founded. Nothing was changed.\n"
                                + "Add this under [cluster] on every node, so that it is never founded anew:\n"
                                + idLine));
        assertThat(init("late.token", 60)).isEqualTo(new Result(1, "vatline: " + Founding.ALREADY + "\n"));
        assertThat(folder).isDirectoryNotContaining("glob:**/late.token*");
        Files.writeString(
                folder.resolve("wrong.toml"),
                Files.readString(folder.resolve("eu-1.toml")).replace("secrets/eu-1", "secrets/eu-2"));
        assertThat(run("node", "--check", file("wrong.toml")).output).contains("was issued for eu-2");
        assertThat(run("node", file("eu-1.toml")).output).contains("is in use by another node");
        assertThat(attempt("nodes", "drain", "eu-1").output).contains("add a node there first");
    }

    private Result init(String tokenFile, int seconds) {
        return run("init", file("eu-2.toml"), file(tokenFile), "--wait", String.valueOf(seconds));
    }

    /** In a process of its own, since another command is waiting in this one. */
    private String init() throws Exception {
        Process init = new ProcessBuilder(
                        System.getProperty("vatline.launcher"), "init", file("eu-2.toml"), file("admin.token"))
                .redirectErrorStream(true)
                .start();
        String output = new String(init.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(init.waitFor()).as(output).isZero();
        return output;
    }

    private void restartCleanly(String name) throws Exception {
        processes.get(name).destroy();
        assertThat(Path.of(System.getProperty("vatline.launcher")).resolveSibling("vatline.service"))
                .as("the systemd unit starts a node in this way, and takes this end for a clean one")
                .content()
                .contains(
                        "/vatline node /",
                        "\nSuccessExitStatus=" + processes.get(name).waitFor() + "\n");
        assertThat(folder.resolve(name + ".log")).content().contains("Stopped");
        assertThat(attempt("status", "--json")).satisfies(status -> {
            assertThat(status.exitCode).isNotZero();
            assertThat(status.output).contains(name + " does not answer");
        });
        start(name);
        operate("status", "--wait", "60");
    }

    private void addAndDrain(String added, String drained) throws Exception {
        start(added);
        while (!Files.readString(folder.resolve(added + ".log")).contains("is listening")) {
            Thread.sleep(20);
        }
        String address = addresses.get(added).toString();
        assertThat(attempt("nodes", "add", added, "us", address).output).contains("in the region eu, not as", "in us");
        operate("nodes", "add", added, "eu", address);
        operate("status", "--wait", "60");
        operate("nodes", "drain", drained);
        assertThat(processes.get(drained).waitFor()).isZero();

        processes.get(added).destroyForcibly().waitFor();
        start(added, "us");
        assertThat(processes.get(added).waitFor()).isOne();
        assertThat(folder.resolve(added + ".log")).content().contains("but was added to the region eu");
        start(added);
        operate("status", "--wait", "60");
    }

    private void killAndReplace(String dead, String added) throws Exception {
        processes.get(dead).destroyForcibly().waitFor();
        start(added);
        String[] replace = {
            "nodes", "replace", dead, added, addresses.get(added).toString()
        };
        while (attempt(replace).output.contains("was heard from moments ago")) {
            Thread.sleep(500);
        }
        assertThat(operate("status", "--wait", "60")).contains(added).doesNotContain(dead);
    }

    private void dismissAFailure(Client client, Account account) {
        client.together(() -> {
            var _ = account.deposit(-1);
            return List.of();
        });
        client.await(account.position());
        Matcher id = Pattern.compile("(?m)^([0-9]+:[0-9a-f]+) .* bank ").matcher(operate("failures"));
        assertThat(id.find()).isTrue();
        operate("failures", "--dismiss", id.group(1));
        assertThat(operate("failures", "--json")).contains("\"failures\":[]");
    }

    private void assertSecretsAreKept() throws IOException {
        for (String token : List.of("admin.token", "teller.token")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(token))))
                    .isEqualTo("rw-------");
            String secret = Files.readString(folder.resolve(token)).strip();
            for (String node : addresses.keySet()) {
                assertThat(folder.resolve(node + ".log")).content().doesNotContain(secret);
            }
        }
    }

    /** Each deposit's result is the balance, so one that was lost or ran twice shows at once. */
    private static long depositUntil(AtomicBoolean isDone, Client client, Account account) {
        long balance = 0;
        while (!isDone.get()) {
            assertThat(client.await(account.deposit(1))).isEqualTo(++balance);
        }
        return balance;
    }

    private void start(String name) throws IOException {
        start(name, "eu");
    }

    private void start(String name, String region) throws IOException {
        String nodes = FOUNDERS.stream()
                .map(node -> "{ name = '%s', region = 'eu', address = '%s' }".formatted(node, addresses.get(node)))
                .collect(Collectors.joining(", "));
        Files.writeString(
                folder.resolve(name + ".toml"), """
                name = "%1$s"
                region = "%5$s"
                listen = "%2$s"
                data = "data-%1$s"
                tls = { authority = "secrets/authority.pem", certificate = "secrets/%1$s.pem", key = "secrets/%1$s.key" }
                tuning = { check_in = "500ms" }

                [cluster]
                name = "tidewater"
                nodes = [%3$s]
                %4$s
                """.formatted(name, addresses.get(name), nodes, idLine, region));
        ProcessBuilder builder = new ProcessBuilder(
                        System.getProperty("vatline.launcher"), "node", file(name + ".toml"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        folder.resolve(name + ".log").toFile()));
        builder.environment().put("VATLINE_JAVA_OPTIONS", "-Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1");
        processes.put(name, builder.start());
    }

    private Client connect(String tokenFile) throws IOException {
        return Client.connect(ClientOptions.of(
                        List.copyOf(addresses.values()),
                        folder.resolve("secrets/authority.pem"),
                        Files.readString(folder.resolve(tokenFile)))
                .withPatience(Duration.ofSeconds(60)));
    }

    private String operate(String... arguments) {
        Result result = attempt(arguments);
        assertThat(result.exitCode).as(result.output).isZero();
        return result.output;
    }

    private Result attempt(String... arguments) {
        String nodes = addresses.values().stream().map(Address::toString).collect(Collectors.joining(","));
        Stream<String> cluster = Stream.of(
                "--connect", nodes, "--authority", file("secrets/authority.pem"), "--token-file", file("admin.token"));
        return run(Stream.concat(Stream.of(arguments), cluster).toArray(String[]::new));
    }

    /** Runs a command in this process, which is a second quicker than starting one. */
    private static Result run(String... arguments) {
        PrintStream out = System.out;
        PrintStream err = System.err;
        OUTPUT.reset();
        try (PrintStream capture = new PrintStream(OUTPUT, true, StandardCharsets.UTF_8)) {
            System.setOut(capture);
            System.setErr(capture);
            int exitCode = Main.commandLine().execute(arguments);
            return new Result(exitCode, OUTPUT.toString(StandardCharsets.UTF_8));
        } finally {
            System.setOut(out);
            System.setErr(err);
        }
    }

    private String file(String name) {
        return folder.resolve(name).toString();
    }
}
