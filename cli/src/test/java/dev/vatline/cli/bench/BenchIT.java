package dev.vatline.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.bench.calls.CallsBench;
import dev.vatline.bench.fault.Mishap;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs each benchmark at a small size, as a user would. It checks that they work, and not how fast. */
@Timeout(300)
class BenchIT {
    @TempDir
    Path folder;

    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void endProcesses() {
        processes.forEach(Process::destroy);
    }

    @Test
    void chainsAreNoFasterThanTheirFloorAndLeaveNoEntries() throws Exception {
        JsonNode figures = figures(start("chain --shape far --nodes 3 --seconds 1 --warm-up 0"));

        assertThat(figures.get("chains").asInt()).isEqualTo(20);
        assertThat(figures.get("floor_ms").asInt()).isEqualTo(440);
        assertThat(figures.get("p50_ms").asDouble())
                .isBetween(440.0, figures.get("p99_ms").asDouble());
        assertThat(figures.get("later_call_ms").asDouble()).isGreaterThanOrEqualTo(80);
        assertThat(figures.get("entries_after").asInt()).isZero();
    }

    @Test
    void mixedChainsAreNoFasterThanTheirOwnFloors() throws Exception {
        JsonNode figures = figures(start("chain --shape mixed --nodes 3 --seconds 2 --warm-up 0"));

        assertThat(figures.get("chains").asInt()).isEqualTo(40);
        assertThat(figures.get("p50_over_floor_ms").asDouble())
                .isPositive()
                .isLessThan(figures.get("p50_ms").asDouble())
                .isLessThanOrEqualTo(figures.get("p99_over_floor_ms").asDouble());
    }

    @Test
    void keyedChainsAreAnsweredAndLeaveNoEntries() throws Exception {
        JsonNode figures = figures(start("chain --keyed --nodes 3 --seconds 1 --warm-up 0"));

        assertThat(figures.get("chains").asInt()).isEqualTo(20);
        assertThat(figures.get("entries_after").asInt()).isZero();
    }

    @Test
    void noWayInIsFasterThanOneRoundTripBetweenRegions() throws Exception {
        JsonNode figures = figures(start("callers --nodes 3 --calls 1"));

        for (String way : List.of("call", "once", "lookup", "websocket", "post", "keyed_post")) {
            assertThat(figures.get(way + "_near_p50_ms").asDouble()).isGreaterThanOrEqualTo(80);
            assertThat(figures.get(way + "_far_p50_ms").asDouble()).isGreaterThanOrEqualTo(80);
        }
    }

    /** The request and each of ten hops wait for a sync of their own. */
    @Test
    void slowSyncsAreFoundInTheSlowestChainsCommits() throws Exception {
        Process run = start("chain --explain --sync-delay 30 --nodes 3 --seconds 1 --warm-up 0");
        JsonNode figures = figures(run);

        assertThat(figures.get("tail_chains").asInt()).isEqualTo(1);
        assertThat(figures.get("tail_commit_ms").asDouble()).isGreaterThan(300);
        assertThat(errors(run)).contains("on eu-1: 1.0 turns", "on us-1: 5.0 turns", "on asia-1: 5.0 turns");
    }

    /** Each run also fails unless it shows that its fault took hold. */
    @ParameterizedTest
    @EnumSource
    void chainsAreTimedThroughEachFault(Mishap mishap) throws Exception {
        String shape = switch (mishap) {
            case PAIR, TWO -> "--nodes 6";
            case POWER -> "--nodes 6 --replicas 6";
            default -> "--nodes 3";
        };
        JsonNode figures =
                figures(start("fault %s --spread %s --scale 0.1 --warm-up 0 --seconds 2".formatted(mishap, shape)));

        assertThat(figures.get("chains").asInt()).isGreaterThanOrEqualTo(79);
        assertThat(figures.get("worst_over_floor_ms").asDouble()).isPositive().isFinite();
        assertThat(figures.get("vat_calls_per_s").asDouble()).isPositive();
        assertThat(figures.propertyNames()).contains("slow_chains", "elections", "lead_moved_s", "stopped_kernels");
    }

    @Test
    void generatorsInSeveralProcessesMergeTheirFiguresAndCleanUp() throws Exception {
        ClusterPlan plan = ClusterPlan.of(3).regions(ClusterPlan.USUAL_REGIONS).replicas(1);
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            ClientOptions options = cluster.operatorOptions();
            Map<String, String> environment = Map.of(
                    "VATLINE_CONNECT", options.addresses().getFirst().toString(),
                    "VATLINE_AUTHORITY", options.authority().toString(),
                    "VATLINE_TOKEN", options.token());
            String command = "chain --load peak --scale 0.1 --seconds 2 --warm-up 0 --run test --generators 2";
            Process first = start(command + " --generator 0 --region eu", environment);
            Process second = start(command + " --generator 1 --region us", environment);

            JsonNode figures = figures(first);
            assertThat(figures(second)).isEqualTo(figures);
            assertThat(figures.get("chains").asInt()).isEqualTo(80);
            assertThat(figures.get("vat_calls_per_s").asDouble()).isPositive();
            assertThat(figures.get("unresolved_promises").asInt()).isEqualTo(1500);
            try (Client client = Client.connect(options)) {
                assertThat(client.await(client.list("", "", 10))).isEmpty();
            }
        }
    }

    @Test
    void aClusterIsDoubledUnderLoad() throws Exception {
        JsonNode figures = figures(start("balance grow --nodes 3 --scale 0.1 --warm-up 0 --seconds 5"));

        assertThat(figures.get("p99_before_ms").asDouble()).isGreaterThan(440);
        assertThat(figures.get("p99_after_ms").asDouble()).isGreaterThan(440);
        assertThat(figures.propertyNames()).contains("settled_s", "vats_moved", "worst_pause_ms");
    }

    @ParameterizedTest
    @EnumSource
    void callsAreCounted(CallsBench.Source source) throws Exception {
        JsonNode figures = figures(
                start("calls --objects 50 --in-flight 40 --kernels 1 --seconds 1 --warm-up 0 --from " + source));

        for (String key : List.of("calls_per_s", "cpu_us_per_call", "p50_ms", "p99_ms")) {
            assertThat(figures.get(key).asDouble()).as(key).isPositive();
        }
    }

    @Test
    void promisesSurviveARestartAndRetire() throws Exception {
        JsonNode figures = figures(start("promises --count 2000 --heap 256m"));

        assertThat(figures.has("bytes_per_promise")).isTrue();
        assertThat(figures.get("entries_after").asInt()).isZero();
    }

    @Test
    void heldMessagesDrainInOrderAcrossACrash() throws Exception {
        JsonNode figures = figures(start("overload --held 40MiB --seconds 1 --crash"));

        assertThat(figures.get("held_bytes").asLong()).isEqualTo(40 << 20);
        assertThat(figures.get("peak_rss_bytes").asLong()).isPositive();
        assertThat(figures.get("bystander_p99_ms").asDouble()).isPositive();
    }

    @Test
    void aBadOptionIsNamed() throws Exception {
        Process size = start("overload --held lots");
        Process replicas = start("calls --replicas 2");

        assertThat(size.waitFor()).isEqualTo(2);
        assertThat(errors(size)).contains("--held", "'lots' is not a size");
        assertThat(replicas.waitFor()).isEqualTo(2);
        assertThat(errors(replicas)).contains("--replicas must be 1, 3 or 6");
    }

    private Process start(String arguments) throws IOException {
        return start(arguments, Map.of());
    }

    private Process start(String arguments, Map<String, String> environment) throws IOException {
        List<String> command = new ArrayList<>(List.of(System.getProperty("vatline.launcher"), "bench"));
        command.addAll(List.of(arguments.split(" ", -1)));
        command.add("--json");
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectOutput(folder.resolve(processes.size() + ".out").toFile())
                .redirectError(folder.resolve(processes.size() + ".err").toFile());
        builder.environment().putAll(environment);
        processes.add(builder.start());
        return processes.getLast();
    }

    private JsonNode figures(Process process) throws IOException, InterruptedException {
        int exitCode = process.waitFor();
        assertThat(exitCode).as(errors(process)).isZero();
        List<String> lines = Files.readAllLines(folder.resolve(processes.indexOf(process) + ".out"));
        return JsonMapper.shared().readTree(lines.getLast());
    }

    private String errors(Process process) throws IOException {
        return Files.readString(folder.resolve(processes.indexOf(process) + ".err"));
    }
}
