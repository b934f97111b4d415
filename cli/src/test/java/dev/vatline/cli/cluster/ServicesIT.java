package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.vatline.platform.PrivateFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Real nodes post calls to endpoints that are well and badly behaved. */
class ServicesIT extends OnThreeNodes {
    private static final String SECRET = "Bearer sesame";

    private final Map<String, List<String>> keys = new ConcurrentHashMap<>();

    @Test
    void aBadReplyHarmsOnlyItsCallAndCredentialsAreNeverShown() throws Exception {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.start();
        try {
            launcher.succeed(
                    "services create bank --attempts 2 --attempt-timeout 3s --credentials bank --post http://127.0.0.1:"
                            + server.getAddress().getPort());
            assertThat(call("echo")).contains("NoCredentials", "not run");
            try (Stream<Path> files = Files.walk(folder, 4)) {
                for (Path file : files.filter(it -> it.toString().endsWith(".key"))
                        .map(key -> key.resolveSibling("bank.headers"))
                        .distinct()
                        .toList()) {
                    PrivateFiles.create(file, "\uFEFFauthorization:  " + SECRET + "\r\n\r\n");
                }
            }
            assertThat(call("echo 5 {\"a\":[null,1.50]}"))
                    .contains("{\"method\":\"echo\",\"arguments\":[5,{\"a\":[null,1.50]}]}");
            assertThat(call("echo {\"$vat\":\"bank\"}")).contains("UnsupportedType", "not run");
            assertThat(call("refuse")).contains("Blocked: no", "threw");
            assertThat(call("huge")).contains("UnreadableResult", "over 1 MiB", "unknown");
            assertThat(call("garbled")).contains("UnreadableResult", "not JSON", "unknown");
            assertThat(call("stall")).contains("attempt 2 ended with Timeout", "unknown");
            assertThat(call("redirect")).contains("attempt 2 ended with HttpStatus: 307", "unknown");
            assertThat(keys.get("redirect"))
                    .hasSize(2)
                    .containsOnly(keys.get("redirect").getFirst());
        } finally {
            server.stop(0);
        }
        assertThat(call("echo")).contains("Unreachable", "not run");
        assertThat(launcher.succeed("services --json")
                        .json()
                        .at("/services/0/policy/attempts")
                        .asInt())
                .isEqualTo(2);
        assertThat(launcher.run("services set bank --post http://ann:secret@127.0.0.1/")
                        .output())
                .contains("no user or password");
    }

    @Test
    void theExamplesPythonServiceScreens() throws Exception {
        Process python = new ProcessBuilder("python3", "../examples/payments/src/main/python/screening.py", "0", "eve")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            launcher.succeed(
                    "services create screening --post " + python.inputReader().readLine());
            assertThat(launcher.succeed("call screening clear ann bob").output())
                    .contains("true");
            assertThat(launcher.succeed("call screening clear ann eve").output())
                    .contains("false");
        } finally {
            python.destroy();
        }
    }

    private String call(String words) throws Exception {
        String output = launcher.run("call bank " + words).output();
        assertThat(output).doesNotContain("sesame");
        return output;
    }

    private void answer(HttpExchange exchange) throws IOException {
        String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        String method = JsonMapper.shared().readTree(body).required("method").asString();
        keys.computeIfAbsent(method, _ -> new CopyOnWriteArrayList<>())
                .add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
        exchange.getResponseHeaders().set("Location", "/elsewhere");
        switch (SECRET.equals(exchange.getRequestHeaders().getFirst("Authorization")) ? method : "") {
            case "echo" -> reply(exchange, 200, body);
            case "refuse" -> reply(exchange, 422, "{\"type\": \"Blocked\", \"message\": \"no\"}");
            case "huge" -> reply(exchange, 200, " ".repeat(8 << 20) + "1");
            case "garbled" -> reply(exchange, 200, SECRET);
            case "stall" -> {
                exchange.sendResponseHeaders(200, 10);
                exchange.getResponseBody().flush();
            }
            case "redirect" -> reply(exchange, 307, SECRET);
            default -> reply(exchange, 401, "who?");
        }
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        }
    }
}
