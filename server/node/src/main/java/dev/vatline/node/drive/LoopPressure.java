package dev.vatline.node.drive;

import dev.vatline.base.RowFetcher;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Output;
import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.TimeWitness;
import dev.vatline.kernel.flow.Gathering;
import dev.vatline.kernel.flow.Portion;
import dev.vatline.kernel.flow.StepTimer;
import dev.vatline.log.Leadership;
import dev.vatline.platform.Loop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A driver's measure of its step's time, of its log's strain, and of the bytes on their way to its clients. */
final class LoopPressure implements Pressure {
    /** A socket's backlog of less than this is within what the heap has set aside for each client. */
    private static final int LARGE_BACKLOG_BYTES = 16 << 10;

    /** Clients' ports ask about a shortage once a second. */
    private static final long SHORTAGE_NANOS = 1_000_000_000;

    final Gathering gathering = new Gathering();
    final StepTimer timer = new StepTimer();
    final Portion portion = new Portion(this::nanos);

    /** For clients' large packets. */
    final Portion clientPortion = new Portion(this::nanos);

    final HeapBudget.Seat heap;

    private final LongSupplier clock;

    private final BooleanSupplier isLogStrained;
    private final BooleanSupplier isLinkBehind;
    private final BooleanSupplier isLogOrLinkStrained;

    private final Leadership leadership;
    private final TimeWitness witness;
    private final Runnable onFetched;
    private final Map<Long, KernelDriver.Client> clients;

    /** A client that has been disconnected stays here until its backlog is gone. */
    private final Set<KernelDriver.Client> backlogged = new LinkedHashSet<>();

    private long committingBytes;
    private long shortUntilNanos = Long.MIN_VALUE;

    /** What is left of the clients' packets that were sealed before they were {@linkplain #withhold withheld}. */
    private long unwithheldBytes;

    /** Present while nothing may go to clients. */
    private @Nullable List<Runnable> withheld;

    LoopPressure(
            Loop loop,
            Leadership leadership,
            Kernel kernel,
            Map<Long, KernelDriver.Client> clients,
            TimeWitness witness,
            Runnable onFetched,
            HeapBudget.Seat heap) {
        this.heap = heap;
        this.witness = witness;
        this.onFetched = onFetched;
        clock = loop::steadyNanos;
        isLogStrained = leadership::isStrained;
        isLinkBehind = kernel::isLinkBehind;
        isLogOrLinkStrained = () -> leadership.isStrained() || kernel.isLinkBehind();
        this.leadership = leadership;
        this.clients = clients;
    }

    @Override
    public TimeWitness timeWitness() {
        return witness;
    }

    @Override
    public RowFetcher rowFetcher() {
        RowFetcher disk = leadership.fetcher();
        return new RowFetcher() {
            @Override
            public boolean isSlow() {
                return disk.isSlow();
            }

            @Override
            public boolean isAtHand(Read read) {
                return disk.isAtHand(read);
            }

            @Override
            public void fetch(List<Read> reads, Runnable then) {
                disk.fetch(reads, () -> {
                    then.run();
                    onFetched.run();
                });
            }
        };
    }

    boolean admitsLargePacket() {
        return clientPortion.hasRoom(isLogOrLinkStrained, isLinkBehind);
    }

    void sealed(List<Output> outputs) {
        timer.sealed(nanos());
        portion.sealed();
        clientPortion.sealed();
        for (Output output : outputs) {
            committingBytes += output instanceof Output.ForClient packet ? packet.packet().length : 0;
        }
    }

    /** Keeps clients' packets in order, until the result is run. Those that have been sealed go as usual. */
    Runnable withhold() {
        List<Runnable> deliveries = new ArrayList<>();
        withheld = deliveries;
        unwithheldBytes = committingBytes;
        return () -> {
            withheld = null;
            deliveries.forEach(Runnable::run);
        };
    }

    void deliver(Output.ForClient packet) {
        if (withheld != null && unwithheldBytes <= 0) {
            withheld.add(() -> deliver(packet));
            return;
        }
        unwithheldBytes -= packet.packet().length;
        committingBytes -= packet.packet().length;
        send(packet.connection(), packet.packet());
    }

    void deliver(long connection, byte[] packet) {
        if (withheld != null) {
            withheld.add(() -> send(connection, packet));
        } else {
            send(connection, packet);
        }
    }

    private void send(long connection, byte[] packet) {
        KernelDriver.Client client = clients.get(connection);
        if (client != null) {
            client.deliver(packet);
            if (client.backlogBytes() > LARGE_BACKLOG_BYTES) {
                backlogged.add(client);
            }
        }
    }

    @Override
    public long nanos() {
        return clock.getAsLong();
    }

    @Override
    public boolean isLate() {
        return timer.isOver(nanos());
    }

    @Override
    public boolean admitsHeavyWork() {
        return portion.hasRoom(isLogStrained, isLinkBehind);
    }

    @Override
    public void didHeavyWork(long costNanos, long bulkNanos) {
        portion.spend(costNanos, bulkNanos);
    }

    @Override
    public boolean claimsHeap(long vat, int percent) {
        return heap.claim(vat, percent, nanos());
    }

    @Override
    public int packetGapMillis() {
        return gathering.packetGapMillis();
    }

    @Override
    public long committingNanos() {
        return gathering.committingNanos(nanos());
    }

    @Override
    public boolean wantsPreviews() {
        return leadership.isSpread();
    }

    @Override
    public void lacksRoomForClient() {
        shortUntilNanos = nanos() + SHORTAGE_NANOS;
    }

    boolean isShortOfRoomForClients() {
        return nanos() < shortUntilNanos;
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
