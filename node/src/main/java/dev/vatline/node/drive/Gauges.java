package dev.vatline.node.drive;

import dev.vatline.kernel.Output;
import dev.vatline.kernel.Pressure;
import dev.vatline.log.Leadership;
import dev.vatline.platform.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A driver's measure of its step's time, of its log's strain, and of the bytes on their way to its clients. */
final class Gauges implements Pressure {
    /** Turns that are slow end a step sooner, or a chain of them would keep everyone else's packets unread. */
    private static final long STEP_NANOS = 2_000_000;

    /** Each packet read since the last step lengthens this one, or a busy loop would take calls faster than it ran them. */
    private static final long NANOS_PER_PACKET = 50_000;

    private static final long LONGEST_STEP_NANOS = 20_000_000;

    /** A socket's backlog of less than this is within what the heap has set aside for each client. */
    private static final int LARGE_BACKLOG_BYTES = 16 << 10;

    final Respite respite = new Respite();
    final Ration ration;

    private final Loop loop;
    private final Map<Long, KernelDriver.Client> clients;

    /** A client that has been disconnected stays here until its backlog is gone. */
    private final Set<KernelDriver.Client> backlogged = new LinkedHashSet<>();

    private long stepEndNanos;
    private long packets;
    private long committingBytes;

    Gauges(Loop loop, Leadership leadership, Map<Long, KernelDriver.Client> clients) {
        this.loop = loop;
        ration = new Ration(loop, leadership);
        this.clients = clients;
    }

    void received() {
        packets++;
    }

    void startStep() {
        stepEndNanos = loop.steadyNanos() + Math.clamp(packets * NANOS_PER_PACKET, STEP_NANOS, LONGEST_STEP_NANOS);
        packets = 0;
    }

    void sealed(List<Output> outputs) {
        for (Output output : outputs) {
            committingBytes += output instanceof Output.ForClient packet ? packet.packet().length : 0;
        }
    }

    void deliver(Output.ForClient packet) {
        committingBytes -= packet.packet().length;
        KernelDriver.Client client = clients.get(packet.connection());
        if (client != null) {
            client.deliver(packet.packet());
            if (client.backlogBytes() > LARGE_BACKLOG_BYTES) {
                backlogged.add(client);
            }
        }
    }

    @Override
    public boolean isLate() {
        long nowNanos = loop.steadyNanos();
        respite.look(nowNanos);
        return nowNanos - stepEndNanos > 0;
    }

    @Override
    public boolean wantsOnlyBriefWork() {
        return respite.isOn();
    }

    @Override
    public boolean admitsHeavyWork() {
        return ration.hasRoom();
    }

    @Override
    public void didHeavyWork(long bytes) {
        ration.spend(bytes);
    }

    @Override
    public long unwrittenBytes(long connection) {
        KernelDriver.Client client = clients.get(connection);
        return client == null ? 0 : client.backlogBytes();
    }

    @Override
    public long unwrittenBytes() {
        backlogged.removeIf(client -> client.backlogBytes() <= LARGE_BACKLOG_BYTES);
        long bytes = committingBytes;
        for (KernelDriver.Client client : backlogged) {
            bytes += client.backlogBytes();
        }
        return bytes;
    }
}
