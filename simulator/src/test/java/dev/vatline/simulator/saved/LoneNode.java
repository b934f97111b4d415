package dev.vatline.simulator.saved;

import dev.vatline.base.Address;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Kernel;
import dev.vatline.log.DataFolder;
import dev.vatline.log.LogTuning;
import dev.vatline.node.Machine;
import dev.vatline.node.Node;
import dev.vatline.node.Tuning;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Founding;
import dev.vatline.node.charter.Layout;
import dev.vatline.node.charter.Placement;
import dev.vatline.node.telemetry.Usage;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Pipe;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.simulator.machine.SimulatedProcess;
import dev.vatline.simulator.machine.Timeline;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/**
 * A cluster of one node with two kernels, and a client. Its files and RocksDB are real. Its clock is simulated and it
 * opens no socket, so its folder means the same on every machine and every day.
 */
final class LoneNode implements AutoCloseable {
    private static final String NAME = "only";
    private static final String NO_SECRET = "reachable-only-from-this-process";
    private static final Address ADDRESS = new Address("only.invalid", 7400);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration SETTLING = Duration.ofSeconds(5);

    private final Timeline timeline = new Timeline();
    private final SimulatedProcess process;
    private final Loop loop;
    private final DataFolder folder;
    private final Node node;
    final Client client;

    LoneNode(Path data, Instant now) {
        process = new SimulatedProcess(timeline, now.toEpochMilli());
        loop = process.newLoop();
        Charter founding = Founding.charter(
                "saved",
                new Layout(1, Placement.REGION, 2),
                Tokens.digest(NO_SECRET),
                List.of(new Founding.Founder(NAME, "east", ADDRESS)));
        folder = DataFolder.open(data, founding.identity(), NAME);
        var random = new SplittableRandom(now.toEpochMilli());
        node = Node.start(
                NAME,
                founding,
                Tuning.DEFAULT,
                new Machine(
                        List.of(loop),
                        this::dial,
                        folder.storage(),
                        LogTuning.TINY,
                        random.nextLong(),
                        () -> Usage.NONE),
                topology -> {
                    var runtime = new VatRuntime(topology, Desk.class.getClassLoader());
                    return (id, rows, settings) -> Kernel.open(id, rows, runtime.programs(id, settings), settings);
                },
                bug -> {
                    throw new AssertionError("a kernel threw", bug);
                });
        ClientOptions options = ClientOptions.of(List.of(ADDRESS), null, NO_SECRET);
        client = Client.open(options, process.newLoop(), this::dial, random, this::runUntil);
    }

    void settle() {
        timeline.runUntil(timeline.nowNanos() + SETTLING.toNanos());
    }

    void skip(Duration time) {
        process.jumpWall(time.toMillis());
        timeline.runUntil(timeline.nowNanos() + PATIENCE.toNanos());
    }

    long total(ToLongFunction<Census> entries) {
        return node.drivers().stream()
                .map(driver -> driver.kernel().census())
                .mapToLong(entries)
                .sum();
    }

    @Override
    public void close() {
        try (folder) {
            client.close();
            settle();
            var stopped = new CompletableFuture<Void>();
            loop.execute(() -> node.stop(() -> stopped.complete(null)));
            runUntil(stopped::isDone);
        }
    }

    private Connection dial(Address address, Loop from, Connection.Listener listener) {
        return Pipe.dial(node, loop, from, listener);
    }

    private void runUntil(BooleanSupplier done) {
        long deadlineNanos = timeline.nowNanos() + PATIENCE.toNanos();
        while (!done.getAsBoolean()) {
            if (timeline.nowNanos() > deadlineNanos || !timeline.step()) {
                throw new AssertionError("nothing came of waiting; the replicas are " + node.replicas());
            }
        }
    }
}
