package dev.vatline.simulator.network;

import dev.vatline.platform.Accepted;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Peer;
import dev.vatline.platform.Precedence;
import dev.vatline.simulator.machine.Processor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a connection. Like TCP's, it can stay open for a while after the other end has gone. */
final class Socket implements Accepted {
    private static final long RETRY_NANOS = 1_000_000;

    private final SimulatedNetwork network;
    private final Host host;
    private final Stream outgoing;
    private final ArrayDeque<Segment> unread = new ArrayDeque<>(2);
    /** What a loop has sent in this round. One write will carry it all. */
    private final List<byte[]> unwritten = new ArrayList<>(0);

    private long unreadBytes;
    private @Nullable Socket other;
    private @Nullable Loop loop;
    private @Nullable Listener listener;

    /** For the accepting end: who listened here when it was dialled. */
    private Host.@Nullable Listening dialled;

    private boolean closed;
    private boolean held;
    private boolean isRetryDue;
    private boolean isReadDue;

    /** When the last write will have left this machine. */
    private long departureNanos;

    private Socket(SimulatedNetwork network, Host host) {
        this.network = network;
        this.host = host;
        this.outgoing = new Stream(network, this);
    }

    static Connection connect(
            SimulatedNetwork network, Host from, Host to, Precedence precedence, Loop loop, Listener listener) {
        Socket near = new Socket(network, from);
        Socket far = new Socket(network, to);
        near.other = far;
        far.other = near;
        far.dialled = to.listening();
        near.loop = loop;
        near.listener = listener;
        from.sockets().add(near);
        near.outgoing.add(new Segment.Open(precedence), network.connectNanos(from, to));
        return near;
    }

    @Override
    public void greet(Function<@Nullable String, byte[]> hello) {
        if (other != null && other.host.identity() instanceof Peer.Node(String name)) {
            send(hello.apply(name));
        }
    }

    @Override
    public void send(byte[] packet) {
        if (closed) {
            return;
        }
        if (host.processor().isFree() || loop == null) {
            network.carry(this, packet);
            return;
        }
        if (unwritten.isEmpty()) {
            loop.execute(this::write);
        }
        unwritten.add(packet);
    }

    @Override
    public long backlogBytes() {
        return closed ? 0 : outgoing.backlogBytes() + other().unreadBytes;
    }

    @Override
    public boolean mayBeUnreachable() {
        return network.passage(host, other().host) == Passage.BLOCKED
                || network.passage(other().host, host) == Passage.BLOCKED;
    }

    @Override
    public void close() {
        if (!closed) {
            write();
            if (outgoing.isStalledOpening()) {
                outgoing.loseAll();
            } else {
                tellOther("closed by the peer");
            }
            unread.clear();
            unreadBytes = 0;
            end("closed");
        }
    }

    @Override
    public Peer peer() {
        return other().host.identity();
    }

    @Override
    public void admit() {}

    @Override
    public void holdBack(boolean isHeld) {
        held = isHeld;
        wake();
    }

    @Override
    public void moveTo(Loop newLoop, Listener newListener) {
        loop = newLoop;
        listener = newListener;
        isReadDue = false;
        wake();
    }

    boolean isClosed() {
        return closed;
    }

    Host host() {
        return host;
    }

    Socket other() {
        return Objects.requireNonNull(other);
    }

    void transmit(byte[] packet, long delayNanos) {
        if (!closed) {
            long waitNanos = Math.max(0, departureNanos - network.timeline().nowNanos());
            outgoing.add(new Segment.Packet(packet), waitNanos + delayNanos);
        }
    }

    /** Ends this side and loses what it has in flight. The other side finds out when it sends, or by a keep-alive. */
    void abandon(String reason) {
        outgoing.loseAll();
        end(reason);
        network.timeline().after(Stream.PATIENCE_NANOS, () -> other().end("the peer went silent"));
    }

    /** As {@link #abandon}. The other side may outlive it by minutes, and must not keep a dead process in memory. */
    void losePower() {
        loop = null;
        listener = null;
        abandon("the machine lost power");
    }

    /** Ends both sides at once, and loses what is in flight. */
    void reset() {
        outgoing.loseAll();
        other().outgoing.loseAll();
        end("the connection was reset");
        other().end("the connection was reset");
    }

    void arrived(Segment segment) {
        switch (segment) {
            case Segment.Open(Precedence precedence) -> accept(precedence);
            case Segment.Close(String reason) -> end(reason);
            case Segment.Packet _ when closed -> tellOther("the connection was reset");
            case Segment.Packet _ -> keep(segment);
        }
    }

    /** Behind a write that has not left yet, another costs the network stack nothing. */
    private void write() {
        if (!unwritten.isEmpty() && !closed) {
            Processor processor = host.processor();
            processor.compute(processor.costs().socketNanos());
            if (departureNanos <= network.timeline().nowNanos() && !outgoing.isHeldUp()) {
                departureNanos = processor.passSegments(1);
            }
            unwritten.forEach(packet -> network.carry(this, packet));
        }
        unwritten.clear();
    }

    private void accept(Precedence precedence) {
        Host.Listening listening = host.listening();
        // A handshake needs both ends alive at once, so a new process never hears from one that died before it began.
        boolean isOrphan = other().closed && !Objects.equals(listening, dialled);
        dialled = null;
        if (listening == null || closed || isOrphan) {
            closed = true;
            tellOther("the connection was refused");
            return;
        }
        host.sockets().add(this);
        loop = listening.loop();
        Runnable greet = () -> {
            Listener first = listening.acceptor().accepted(this);
            listener = Objects.requireNonNullElse(listener, first);
            wake();
        };
        other().host.shakeHands(other(), precedence, () -> listening.loop().execute(greet));
    }

    private void tellOther(String reason) {
        outgoing.add(new Segment.Close(reason), network.delayNanos(host, other().host));
    }

    private void end(String reason) {
        if (!closed) {
            closed = true;
            host.sockets().remove(this);
            keep(new Segment.Close(reason));
        }
    }

    private void keep(Segment segment) {
        unread.add(segment);
        unreadBytes += segment.sizeBytes();
        wake();
    }

    private void wake() {
        Loop reader = loop;
        if (reader != null && !(isReadDue && !host.processor().isFree())) {
            isReadDue = true;
            reader.execute(() -> read(reader));
        }
    }

    /** A client's large packet stays unread until the listener is ready for it. The answer can be to close. */
    private boolean mayRead(Loop reader, Listener asked) {
        long bytes = unread.getFirst().sizeBytes();
        if (closed
                || bytes <= UNADMITTED_PACKET_BYTES
                || !(peer() instanceof Peer.Client)
                || asked.isReadyFor((int) bytes)) {
            return true;
        }
        if (!isRetryDue) {
            isRetryDue = true;
            reader.schedule(RETRY_NANOS, () -> {
                isRetryDue = false;
                wake();
            });
        }
        return false;
    }

    @SuppressWarnings("ReferenceEquality")
    private void read(Loop reader) {
        isReadDue = false;
        Processor processor = host.processor();
        processor.compute(unread.isEmpty() ? 0 : processor.costs().socketNanos());
        while (loop == reader
                && listener != null
                && !unread.isEmpty()
                && (!held || closed)
                && mayRead(reader, listener)) {
            Segment segment = unread.removeFirst();
            unreadBytes -= segment.sizeBytes();
            processor.compute(processor.costs().packetNanos()
                    + segment.sizeBytes() * processor.costs().byteNanos());
            switch (segment) {
                case Segment.Packet(byte[] bytes) -> listener.received(this, bytes);
                case Segment.Close(String reason) -> listener.closed(this, reason);
                case Segment.Open _ -> throw new IllegalStateException("a connection opened twice");
            }
        }
    }
}
