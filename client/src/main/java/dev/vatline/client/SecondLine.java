package dev.vatline.client;

import dev.vatline.platform.Loop;
import dev.vatline.values.NameHandle;
import dev.vatline.values.References;
import dev.vatline.values.service.WorkerDesk;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session that tells a service that a worker is alive, while the worker's own is held up. The loop owns it. */
final class SecondLine {
    private static final long IDLE_NANOS = 10_000_000_000L;

    private final Loop loop;
    private final String service;
    private final Supplier<Relay> connector;
    private @Nullable Joined joined;
    private Loop.Timer idleness = () -> {};
    private boolean isAsking;

    private record Joined(Relay relay, WorkerDesk desk) {}

    SecondLine(Loop loop, String service, Supplier<Relay> connector) {
        this.loop = loop;
        this.service = service;
        this.connector = connector;
    }

    void vouchFor(List<Long> calls) {
        idleness.cancel();
        idleness = loop.schedule(IDLE_NANOS, this::close);
        if (isAsking) {
            return;
        }
        Joined line = joined == null ? join() : joined;
        var notices = calls.stream().map(WorkerDesk.Notice.IS_ALIVE::about).toList();
        var answer = line.desk.exchange(notices, 0, false);
        NameHandle handle = Objects.requireNonNull(References.handleOf(answer));
        isAsking = true;
        line.relay.whenSettled(handle, () -> {
            isAsking = false;
            boolean hasFailed = answer.failure().isPresent();
            line.relay.drop(handle);
            if (hasFailed && line.equals(joined)) {
                close();
            }
        });
    }

    void close() {
        idleness.cancel();
        if (joined != null) {
            joined.relay.close();
            joined = null;
        }
    }

    private Joined join() {
        Relay relay = connector.get();
        joined = new Joined(relay, relay.frontDesk().joinService(service));
        return joined;
    }
}
