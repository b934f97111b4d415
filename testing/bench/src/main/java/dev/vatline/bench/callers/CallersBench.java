package dev.vatline.bench.callers;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.calls.Counter;
import dev.vatline.bench.calls.CounterRack;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.bench.web.Poster;
import dev.vatline.bench.web.RpcSocket;
import dev.vatline.bench.web.Web;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.Inspector;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.inject.Conditions;
import dev.vatline.runtime.Grant;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Times single calls by each way in, to vats in the caller's region and in another, under {@code spread} with running ahead. */
public final class CallersBench {
    private static final int DELAY_MILLIS = 40;

    /** In each place, so that their names fall to shards in every region. */
    private static final int VATS = 9;

    private static final int WARM_UP_ROUNDS = 6;
    private static final int WARM_UP_CALLS = 8 * VATS;

    /** Lets the last call's commits end, so that each call finds the cluster idle. */
    private static final Duration PAUSE = Duration.ofMillis(90);

    private static final byte[] PAYLOAD = new byte[Counter.PAYLOAD_BYTES];
    private static final String JSON_PAYLOAD = ",\"" + Base64.getEncoder().encodeToString(PAYLOAD) + "\"";

    /** What to run. It times {@code calls} for each way and place. */
    public record Settings(int nodes, int calls, long seed) {}

    private record Vat(String name, CounterRack rack, int idOnSocket) {}

    private interface Way {
        /** Increments a row of a vat, and answers with its new count. */
        CompletableFuture<Long> increment(Vat vat, int row);
    }

    private final Settings settings;
    private final Client client;
    private final Consumer<String> progress;
    private final Figures figures = new Figures();

    /** Each call has a row of its own, so its only right answer is 1. */
    private int rows;

    private CallersBench(Settings settings, Client client, Consumer<String> progress) {
        this.settings = settings;
        this.client = client;
        this.progress = progress;
    }

    public static Figures run(Settings settings, List<String> javaOptions, Consumer<String> progress) {
        ClusterPlan plan = ClusterPlan.of(settings.nodes)
                .regions(ClusterPlan.USUAL_REGIONS)
                .replicas(3)
                .spread(true)
                .runningAhead(true)
                .conditions(Conditions.NONE.withDelayMillis(DELAY_MILLIS))
                .javaOptions(javaOptions);
        progress.accept("starting " + plan.describe());
        try (LocalCluster cluster = LocalCluster.start(plan);
                Client client = Client.connect(
                        cluster.clientOptions(cluster.regions().getFirst()).named("bench"))) {
            BENCH.deploy(client);
            return Nodes.whileAlive(
                    cluster, client, () -> new CallersBench(settings, client, progress).measure(cluster));
        }
    }

    private Figures measure(LocalCluster cluster) {
        try (Poster poster = new Poster(cluster);
                Poster local = new Poster(cluster, tokenWithKeysAtHome(cluster));
                RpcSocket socket = new RpcSocket(cluster)) {
            List<Vat> near = makeVats(cluster.regions().getFirst(), socket);
            List<Vat> far = makeVats(cluster.regions().get(1), socket);
            Map<String, Way> ways = new LinkedHashMap<>();
            ways.put("call", (vat, row) -> client.future(vat.rack.increment(row, PAYLOAD)));
            ways.put(
                    "once",
                    (vat, row) -> client.future(client.once(keyOf(row), () -> vat.rack.increment(row, PAYLOAD))));
            ways.put(
                    "lookup",
                    (vat, row) -> client.future(
                            client.lookup(vat.name, CounterRack.class).increment(row, PAYLOAD)));
            ways.put("websocket", (vat, row) -> socket.call(vat.idOnSocket, "increment", row + JSON_PAYLOAD));
            ways.put("post", (vat, row) -> poster.call(vat.name, "increment", row + JSON_PAYLOAD, null));
            ways.put("keyed_post", (vat, row) -> poster.call(vat.name, "increment", row + JSON_PAYLOAD, keyOf(row)));
            ways.put("keys_in", (vat, row) -> local.call(vat.name, "increment", row + JSON_PAYLOAD, keyOf(row)));
            ways.forEach((name, way) -> {
                time(name + "_far", way, far);
                time(name + "_near", way, near);
            });
            return figures;
        }
    }

    private String tokenWithKeysAtHome(LocalCluster cluster) {
        String secret = Tokens.generate(new SecureRandom());
        List<Integer> shards = client.clusterMap().shardsIn(cluster.regions().getFirst());
        Grant grant = new Grant("local", false, Grant.ALL).withKeysIn(Optional.of(shards));
        try (Inspector operator = new Inspector(cluster.operatorOptions())) {
            operator.amend(new MetadataChange.Issue(new Token("local", Tokens.digest(secret), grant)));
        }
        return secret;
    }

    private List<Vat> makeVats(String region, RpcSocket socket) {
        List<String> names = IntStream.range(0, VATS)
                .mapToObj(number -> "bench/" + region + "/" + Long.toHexString(Mix.of(settings.seed, number)))
                .toList();
        List<CounterRack> racks = names.stream()
                .map(name -> client.create(
                        name,
                        CounterRack.class,
                        BENCH.blueprint(CounterRack.Saved.class).inRegion(region)))
                .toList();
        return IntStream.range(0, VATS)
                .mapToObj(number -> new Vat(
                        names.get(number),
                        client.await(racks.get(number), Results.PATIENCE),
                        socket.lookup(names.get(number))))
                .toList();
    }

    private void time(String name, Way way, List<Vat> vats) {
        progress.accept("timing " + name);
        for (int round = 0; round < WARM_UP_ROUNDS; round++) {
            IntStream.range(0, WARM_UP_CALLS)
                    .mapToObj(call -> way.increment(vats.get(call % VATS), rows++))
                    .toList()
                    .forEach(answer -> check(name, answer));
        }
        Latencies latencies = new Latencies();
        for (int call = 0; call < settings.calls; call++) {
            OpenLoop.sleep(PAUSE);
            long startNanos = System.nanoTime();
            check(name, way.increment(vats.get(call % VATS), rows++));
            latencies.record(System.nanoTime() - startNanos);
        }
        figures.put(name + "_p50_ms", latencies.millisAt(50)).put(name + "_p90_ms", latencies.millisAt(90));
    }

    private void check(String name, CompletableFuture<Long> answer) {
        figures.checkEqual(1, Web.await(answer), "the count after one " + name);
    }

    private String keyOf(int row) {
        return new UUID(Mix.of(settings.seed, row), Mix.of(~settings.seed, row)).toString();
    }
}
