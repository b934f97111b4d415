package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The JavaScript gateway, sent the messages that the npm package sends: many calls on one WebSocket, and one at a time. */
final class SocketCase implements WebSocket.Listener {
    private static final int CALLS = 50_000;
    private static final int SINGLE_CALLS = 500;
    private static final int IN_FLIGHT = 1000;
    private static final Pattern RESOLVE = Pattern.compile("\\[\"resolve\",([0-9]+),([0-9]+)]");

    private final Map<Integer, CompletableFuture<Long>> answers = new ConcurrentHashMap<>();
    private final CompletableFuture<Long> broken = new CompletableFuture<>();
    private final StringBuilder message = new StringBuilder();
    private final List<Long> totals = new ArrayList<>();

    /** The lookup's result has the first id. */
    private int lastId = 1;

    private SocketCase() {}

    static void run(Trial trial) {
        trial.create("adder", Adder.class, BENCH.blueprint(Adder.Saved.class, 0).onKernel(1));
        SocketCase caller = new SocketCase();
        URI address = URI.create("wss://" + trial.cluster().nodes().getFirst().webAddress() + "/rpc");
        try (HttpClient http = Web.client(trial.cluster())) {
            WebSocket socket = Web.await(http.newWebSocketBuilder()
                    .header("Authorization", Web.authorization(trial.cluster()))
                    .buildAsync(address, caller));
            try {
                send(socket, "[\"push\",[\"pipeline\",0,[\"lookup\"],[\"" + trial.name("adder") + "\"]]]");
                trial.time("calls", () -> caller.call(socket, trial.scaled(CALLS)));
                trial.timeEach("single", trial.scaled(SINGLE_CALLS), _ -> caller.call(socket, 1));
            } finally {
                socket.abort();
            }
        }
        trial.checkEach(caller.totals, number -> number + 1L, "totals");
    }

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean isLast) {
        message.append(part);
        if (isLast) {
            Matcher resolve = RESOLVE.matcher(message);
            if (!resolve.matches()) {
                throw new IllegalStateException("the gateway sent " + message);
            }
            answer(Integer.parseInt(resolve.group(1))).complete(Long.valueOf(resolve.group(2)));
            message.setLength(0);
        }
        socket.request(1);
        return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable error) {
        broken.completeExceptionally(error);
    }

    private void call(WebSocket socket, int calls) {
        int firstId = lastId + 1;
        for (int step = 0; step < calls + IN_FLIGHT; step++) {
            if (step < calls) {
                send(socket, "[\"push\",[\"pipeline\",1,[\"add\"],[1]]]");
                send(socket, "[\"pull\"," + ++lastId + "]");
            }
            if (step >= IN_FLIGHT) {
                int id = firstId + step - IN_FLIGHT;
                totals.add(Web.await(answer(id).applyToEither(broken, total -> total)));
                answers.remove(id);
                send(socket, "[\"release\"," + id + ",1]");
            }
        }
    }

    private CompletableFuture<Long> answer(int id) {
        return answers.computeIfAbsent(id, _ -> new CompletableFuture<>());
    }

    private static void send(WebSocket socket, String text) {
        socket.sendText(text, true).join();
    }
}
