package dev.vatline.cli.web;

import static dev.vatline.bench.load.BundledProgram.EXAMPLES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.examples.settlement.Bank;
import dev.vatline.examples.settlement.Branch;
import dev.vatline.gateway.console.Overview;
import dev.vatline.node.diagnosis.BacklogSites;
import dev.vatline.node.telemetry.Version;
import dev.vatline.platform.inject.Conditions;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.json.JsonMapper;

/** Metrics, probes, exported spans and the console, on nine nodes in three regions that are 40 ms apart. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleIT {
    private static final List<String> ROUTE =
            List.of("boston", "tokyo", "chicago", "seoul", "denver", "taipei", "miami", "manila", "austin", "mumbai");
    private static final String TRACE = "4bf92f3577b34da6a3ce929d0e0e4736";
    private static final String CALLER_SPAN = "00f067aa0ba902b7";
    private static final List<Span> SPANS = new ArrayList<>();

    private static Collector collector;
    private static LocalCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        collector = new Collector();
        cluster = LocalCluster.start(ClusterPlan.of(9)
                .heapMebibytes(128)
                .conditions(Conditions.NONE.withDelayMillis(40))
                .settings("[tracing]\ncollector = '" + collector.url() + "'"));
        try (Client client = Client.connect(cluster.operatorOptions())) {
            EXAMPLES.deploy(client);
            List<Bank> banks = IntStream.range(0, ROUTE.size())
                    .mapToObj(hop -> client.create(
                            ROUTE.get(hop),
                            Bank.class,
                            EXAMPLES.blueprint(Branch.class).onKernel(3 + hop % 2 * 3 + hop / 2 % 3)))
                    .toList();
            for (int hop = 1; hop < ROUTE.size(); hop++) {
                client.await(banks.get(hop - 1).connect(ROUTE.get(hop), client.await(banks.get(hop))));
            }
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
        collector.close();
    }

    @Test
    @Order(1)
    void aChainIsExportedAsSpansThatEachNameTheOneBefore() throws InterruptedException {
        try (Client client = Client.connect(cluster.clientOptions("eu"))) {
            Bank first = client.await(client.lookup(ROUTE.getFirst(), Bank.class));
            assertThatThrownBy(() -> client.await(client.traced(
                            "00-" + TRACE + "-" + CALLER_SPAN + "-01",
                            () -> client.together(() -> route(first).account("nobody")))))
                    .hasMessageContaining("nobody");
        }
        Map<String, Span> byParent = new HashMap<>();
        Set<String> regions = new HashSet<>();
        while (byParent.size() <= ROUTE.size()) {
            ResourceSpans post = collector.received.take();
            regions.add(attribute(post.getResource().getAttributesList(), "cloud.region"));
            assertThat(attribute(post.getResource().getAttributesList(), "service.version"))
                    .isEqualTo(Version.NAME);
            post.getScopeSpans(0).getSpansList().forEach(span -> byParent.put(hex(span.getParentSpanId()), span));
        }

        List<Span> chain = Stream.iterate(
                        byParent.get(CALLER_SPAN), Objects::nonNull, span -> byParent.get(hex(span.getSpanId())))
                .toList();
        assertThat(regions).containsExactlyInAnyOrder("eu", "us", "asia");
        assertThat(chain).extracting(Span::getName).startsWith("request", "via").endsWith("via", "account");
        assertThat(chain.stream().skip(1).map(span -> attribute(span.getAttributesList(), "vatline.vat")))
                .isEqualTo(ROUTE);
        assertThat(chain.getLast().getStatus().getCode()).isEqualTo(Status.StatusCode.STATUS_CODE_ERROR);
        assertThat(chain).allSatisfy(span -> {
            assertThat(hex(span.getTraceId())).isEqualTo(TRACE);
            assertThat(span.getUnknownFields().asMap()).isEmpty();
            assertThat(span.getStartTimeUnixNano()).isBetween(TimeUnit.DAYS.toNanos(20_000), span.getEndTimeUnixNano());
        });
    }

    @Test
    @Order(2)
    void aTraceparentAtTheWebPortBecomesTheParentOfExportedSpans() throws Exception {
        Scripts.run(cluster, "console/traceparent.test.js");

        for (String digit : List.of("a", "b", "c", "d")) {
            Span last = exported(span -> hex(span.getTraceId()).equals(digit.repeat(32))
                    && span.getName().equals("referrals"));
            assertThat(attribute(last.getAttributesList(), "vatline.vat")).isEqualTo("tokyo");
            Span request = exported(span -> span.getSpanId().equals(last.getParentSpanId()));
            while (!hex(request.getParentSpanId()).equals(digit.repeat(16))) {
                ByteString parent = request.getParentSpanId();
                request = exported(span -> span.getSpanId().equals(parent));
            }
            assertThat(request.getName()).isEqualTo("request");
            assertThat(request.getTraceId()).isEqualTo(last.getTraceId());
        }
        assertThat(SPANS).noneMatch(span -> hex(span.getTraceId()).matches("e+|0+"));
    }

    /** From here on the collector is dead. */
    @Test
    @Order(3)
    void theConsoleWorksInABrowser() throws Exception {
        collector.close();
        Files.writeString(
                Path.of("target/made-up-cluster.json"),
                new JsonMapper()
                        .writeValueAsString(List.of(
                                Overview.of(MadeUpCluster.after(10), BacklogSites.NONE),
                                Overview.of(MadeUpCluster.after(12), BacklogSites.NONE),
                                Overview.of(MadeUpCluster.withoutAsia(14), BacklogSites.NONE))));
        Scripts.runWithBrowser(cluster, "console/page.test.js");
    }

    @Test
    @Order(4)
    void metricsAndProbesFollowTheCluster() throws Exception {
        Scripts.run(cluster, "console/metrics.test.js");
    }

    @Test
    @Order(5)
    void aNodeWithoutItsPeersIsAliveButNotReady() throws Exception {
        try (Client client = Client.connect(cluster.clientOptions("eu"))) {
            Bank boston = client.await(client.lookup("boston", Bank.class));
            cluster.node("asia-1").kill();
            cluster.node("asia-2").kill();
            var stuck = client.future(boston.via("tokyo").referrals());
            Scripts.runWithBrowser(cluster, "console/outage.test.js");
            assertThat(stuck).isNotDone();
        }
    }

    /** Waits until the collector has such a span. */
    private static Span exported(Predicate<Span> isWanted) throws InterruptedException {
        while (SPANS.stream().noneMatch(isWanted)) {
            SPANS.addAll(collector.received.take().getScopeSpans(0).getSpansList());
        }
        return SPANS.stream().filter(isWanted).findFirst().orElseThrow();
    }

    private static Bank route(Bank first) {
        Bank bank = first;
        for (String city : ROUTE.subList(1, ROUTE.size())) {
            bank = bank.via(city);
        }
        return bank;
    }

    private static String attribute(List<KeyValue> attributes, String key) {
        return attributes.stream()
                .filter(pair -> pair.getKey().equals(key))
                .findFirst()
                .orElseThrow()
                .getValue()
                .getStringValue();
    }

    private static String hex(ByteString bytes) {
        return HexFormat.of().formatHex(bytes.toByteArray());
    }
}
