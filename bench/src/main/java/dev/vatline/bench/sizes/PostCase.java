package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Plain POSTs to {@code /call} over kept connections: many at once, the same with idempotency keys, and one at a time. */
final class PostCase {
    private static final int CALLS = 10_000;
    private static final int SINGLE_CALLS = 500;
    private static final int IN_FLIGHT = 64;

    private PostCase() {}

    static void run(Trial trial) {
        trial.create("adder", Adder.class, BENCH.blueprint(Adder.Saved.class, 0).onKernel(1));
        HttpRequest.Builder plain = HttpRequest.newBuilder(
                        trial.cluster().nodes().getFirst().web().resolve("/call"))
                .header("Authorization", Web.authorization(trial.cluster()))
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"vat\":\"" + trial.name("adder") + "\",\"method\":\"add\",\"arguments\":[1]}"));
        int calls = trial.scaled(CALLS);
        List<Long> totals = new ArrayList<>();
        try (HttpClient http = Web.client(trial.cluster())) {
            trial.time("plain", () -> totals.addAll(postAll(http, calls, _ -> plain.copy())));
            trial.time(
                    "keyed",
                    () -> totals.addAll(postAll(
                            http, calls, number -> plain.copy().header("Idempotency-Key", trial.name("" + number)))));
            trial.timeEach("single", trial.scaled(SINGLE_CALLS), _ -> totals.add(post(http, plain)));
        }
        trial.checkEach(totals.stream().sorted().toList(), number -> number + 1L, "totals");
    }

    private static List<Long> postAll(HttpClient http, int calls, IntFunction<HttpRequest.Builder> request) {
        return IntStream.range(0, calls)
                .boxed()
                .gather(Gatherers.mapConcurrent(IN_FLIGHT, number -> post(http, request.apply(number))))
                .toList();
    }

    private static long post(HttpClient http, HttpRequest.Builder request) {
        String body = Web.await(http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()))
                .body()
                .strip();
        if (!body.matches("\\{\"result\":[0-9]+}")) {
            throw new IllegalStateException("a POST was answered with " + body);
        }
        return Long.parseLong(body.substring(body.indexOf(':') + 1, body.length() - 1));
    }
}
