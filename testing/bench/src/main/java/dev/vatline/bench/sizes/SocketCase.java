package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.load.Results;
import dev.vatline.bench.web.RpcSocket;
import dev.vatline.bench.web.Web;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The JavaScript gateway, sent the messages that the npm package sends: many calls on one WebSocket, and one at a time. */
final class SocketCase {
    private static final int CALLS = 50_000;
    private static final int SINGLE_CALLS = 500;
    private static final int IN_FLIGHT = 1000;

    private SocketCase() {}

    static void run(Trial trial) {
        trial.create("adder", Adder.class, BENCH.blueprint(Adder.Saved.class, 0).onKernel(1));
        List<Long> totals = new ArrayList<>();
        try (RpcSocket socket = new RpcSocket(trial.cluster())) {
            int adder = socket.lookup(trial.name("adder"));
            trial.time("calls", () -> totals.addAll(add(socket, adder, trial.scaled(CALLS))));
            trial.timeEach("single", trial.scaled(SINGLE_CALLS), _ -> totals.addAll(add(socket, adder, 1)));
        }
        trial.checkEach(totals, number -> number + 1L, "totals");
    }

    private static List<Long> add(RpcSocket socket, int adder, int calls) {
        return Results.inWindow(
                IN_FLIGHT, Collections.nCopies(calls, "1"), one -> socket.call(adder, "add", one), Web::await);
    }
}
