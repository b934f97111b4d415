package dev.vatline.cli.diagnosis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.cli.TestPrograms;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.telemetry.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Follows docs/operate/diagnosis.md with the packaged launcher, against real nodes. {@code -Dvatline.promises} sets the load. */
@Timeout(900)
class DiagnosisIT {
    private static final int PROMISES = Integer.getInteger("vatline.promises", 5000);
    private static final String ESCAPES = "\u001b[2J\u009b31m";

    @TempDir
    Path folder;

    private LocalCluster cluster;
    private Client client;
    private Hoard ann;
    private Hoard bob;
    private String token;

    @BeforeEach
    void start() throws Exception {
        cluster = LocalCluster.start(ClusterPlan.of(3).replicas(1).heapMebibytes(1024));
        client = Client.connect(cluster.operatorOptions().named("teller").onKernel(0));
        token = cluster.operatorOptions().token();
        ann = client.await(client.create(
                "ann", Hoard.class, TestPrograms.trusted(client, Hoarder.class).onKernel(1)));
        bob = client.await(client.create(
                "bob", Hoard.class, TestPrograms.trusted(client, Hoarder.class).onKernel(2)));
    }

    @AfterEach
    void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void aStuckPromiseIsFoundExplainedAndBroken() throws Exception {
        Promise<Long> stuck = ann.ask(bob);
        assertThatThrownBy(() -> client.await(stuck, Duration.ofSeconds(1)))
                .hasMessageMatching(".* for promise p0[.][0-9]+.*");
        for (int made = 0; made < PROMISES; made += 2500) {
            client.await(bob.hoard(2500));
        }
        String name = stuck.toString().replace("promise ", "");

        assertThat(run(0, "status", "--json")).contains("\"serving\":true", "\"version\":\"" + Version.NAME);
        assertThat(run(0, "call", "ann", "label", ESCAPES)).containsIgnoringCase("\\u001b[2J\\u009b31m");
        assertThat(run(0, "why", name))
                .containsSubsequence(
                        "has been waiting",
                        "teller",
                        "vat \"ann\" must decide",
                        ".ping() is queued",
                        "vat \"bob\" must decide");
        assertThat(run(0, "promises")).contains(name);
        assertThat(json(0, "promises", "--largest", "--json")
                        .at("/promises/0/queued_frames")
                        .asLong())
                .isEqualTo(1);
        assertThat(json(0, "vats", "--json").at("/vats/0/table_rows").asLong()).isEqualTo(PROMISES + 1);
        assertThat(run(0, "vats", "--quick", "--by", "name")).containsSubsequence("ann", "bob", "client teller");
        assertThat(run(0, "inspect", "ann")).contains("Hoarder", "\"label\"", "unresolved", "answer");
        assertThat(json(0, "inspect", "ann", "--json")
                        .at("/objects/items/0/fields/label")
                        .asString())
                .isEqualTo(ESCAPES);
        assertThat(run(0, "inspect", "bob", "--limit", "3"))
                .contains("more rows", "--from")
                .containsPattern("promises\\[[0-9]+] = ");
        assertThat(run(0, "cycles")).contains("No object");
        ann.tangle(bob);
        client.await(ann.ping());
        assertThat(run(3, "cycles")).contains("2 objects in kernels [1, 2]");
        assertThat(run(0, "cycles", "--collect")).contains("Collected: 2 objects");
        assertThat(run(0, "cycles")).contains("No object");

        assertThat(run(3, "break", name)).contains("was not broken");
        JsonNode waits = json(0, "why", name, "--json").get("waits");
        String dam = waits.valueStream()
                .filter(wait -> wait.get("kind").asString().equals("UNDECIDED"))
                .toList()
                .getLast()
                .get("subject")
                .asString();
        assertThat(run(0, "break", dam, "--reason", "bob has left")).contains("Broke " + dam);
        assertThatThrownBy(() -> client.await(stuck)).hasMessageContaining("bob has left");
        assertThat(run(4, "why", name)).contains("has settled and retired");

        refusalsHaveTheirOwnExitCodes();
        cluster.nodes().get(2).kill();
        Promise<Long> lost = bob.ping();
        client.awaitSaved();
        assertThat(run(3, "why", lost.toString())).contains("on the link from kernel 0", "kernel 2 does not answer");
    }

    private void refusalsHaveTheirOwnExitCodes() throws Exception {
        assertThat(run(2, "why", "o1.17")).contains("is not a name such as p3.1207");
        assertThat(run(4, "why", "p1.99999999")).contains("is in no kernel");
        assertThat(run(4, "break", "p1.99999999")).contains("does not exist");
        assertThat(json(4, "inspect", "nobody", "--json").get("error").asString())
                .contains("no vat");
        assertThat(run(2, "vats", "--connect", "127.0.0.1:1", "end", "ann")).contains("must come after");
        assertThat(run(1, "vats", "end", "ann")).contains("Type its name", "nothing was ended");
        assertThat(run(0, "vats", "list")).contains("ann");
        client.await(client.create("spare", Hoard.class, TestPrograms.trusted(client, Hoarder.class)));
        assertThat(run(0, "vats", "end", "spare", "--yes")).contains("Ended spare");
        assertThat(run(1, "call", "bob", "dam", "--timeout", "4"))
                .containsSubsequence("Still waiting for promise p", "Timeout");
        assertThat(run(0, "vats", "--help")).contains("Exit codes", "create");
        Path weak = folder.resolve("weak.token");
        run(0, "token", "create", "weak", weak.toString(), "--names", "*");
        String strong = token;
        token = Files.readString(weak).strip();
        for (String line : List.of("why p1.20", "break p1.20", "promises", "vats", "inspect ann", "cycles")) {
            assertThat(run(1, line.split(" ", 0))).contains("no right to administer");
        }
        token = strong;
    }

    private JsonNode json(int exitCode, String... arguments) throws Exception {
        return new JsonMapper()
                .readTree(run(exitCode, arguments)
                        .lines()
                        .filter(line -> line.startsWith("{"))
                        .findFirst()
                        .orElseThrow());
    }

    /** Runs a command while calls go on to the kernel that has the most rows, and prints how long both took. */
    private String run(int exitCode, String... arguments) throws Exception {
        ClientOptions options = cluster.operatorOptions();
        Path output = folder.resolve("output");
        var builder = new ProcessBuilder(
                        Stream.concat(Stream.of(System.getProperty("vatline.launcher")), Stream.of(arguments))
                                .toList())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        builder.environment()
                .putAll(Map.of(
                        "VATLINE_STATE",
                        folder.toString(),
                        "VATLINE_TOKEN",
                        token,
                        "VATLINE_AUTHORITY",
                        options.authority().toString(),
                        "LC_ALL",
                        "C.UTF-8",
                        "VATLINE_CONNECT",
                        options.addresses().stream().map(Object::toString).collect(Collectors.joining(","))));
        long startNanos = System.nanoTime();
        Process process = builder.start();
        process.getOutputStream().close();
        List<Long> callMicros = new ArrayList<>(List.of(0L));
        while (!process.waitFor(Duration.ofMillis(5))) {
            if (cluster.nodes().get(2).isRunning()) {
                long sentNanos = System.nanoTime();
                client.await(bob.ping());
                callMicros.add((System.nanoTime() - sentNanos) / 1000);
            }
        }
        String text = Files.readString(output, UTF_8);
        callMicros.sort(null);
        System.out.printf(
                "$ vatline %s: %d ms; calls meanwhile: median %d us, worst %d us%n%s%n",
                Labels.harmless(String.join(" ", arguments)),
                (System.nanoTime() - startNanos) / 1_000_000,
                callMicros.get(callMicros.size() / 2),
                callMicros.getLast(),
                // Prints each command's output, which is long, and so off. Turn it on to read it. Its gain was not
                // measured. See journal/design/diagnosis.md.
                Boolean.getBoolean("vatline.show") ? text : "");
        assertThat(process.exitValue()).as(text).isEqualTo(exitCode);
        assertThat(text).doesNotContain("\u001b", "\u009b");
        return text;
    }
}
