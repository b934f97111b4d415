package dev.vatline.simulator.network;

import dev.vatline.platform.Acceptor;
import dev.vatline.platform.Address;
import dev.vatline.platform.Connection;
import dev.vatline.platform.HandshakeQueue;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Network;
import dev.vatline.platform.Peer;
import dev.vatline.platform.Precedence;
import dev.vatline.simulator.machine.Processor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One machine's place on the network, and the network as its process sees it. It has one port. */
public final class Host implements Network {
    private static final int PORT = 7400;
    private static final int HANDSHAKE_SEGMENTS = 4;

    /** Who takes the connections that arrive. */
    record Listening(Loop loop, Acceptor acceptor) {}

    private record Handshakes(Loop loop, HandshakeQueue queue) {}

    private final SimulatedNetwork network;
    private final String name;
    private final String region;
    private final Peer identity;
    private final Processor processor;
    private final Set<Socket> sockets = new LinkedHashSet<>();
    private @Nullable Listening listening;
    private @Nullable Handshakes handshakes;
    private boolean dark;
    private long packetsSent;
    private long bytesSent;
    private long dials;

    Host(SimulatedNetwork network, String name, String region, Peer identity, Processor processor) {
        this.processor = processor;
        this.network = network;
        this.name = name;
        this.region = region;
        this.identity = identity;
    }

    /** Where the host with this name listens. */
    public static Address addressOf(String name) {
        return new Address(name, PORT);
    }

    public String name() {
        return name;
    }

    /** The name in its certificate, if it is a node's. */
    public String nodeName() {
        return identity instanceof Peer.Node(String certified) ? certified : name;
    }

    public String region() {
        return region;
    }

    public Processor processor() {
        return processor;
    }

    public long packetsSent() {
        return packetsSent;
    }

    public long bytesSent() {
        return bytesSent;
    }

    public long dials() {
        return dials;
    }

    public int openConnections() {
        return sockets.size();
    }

    /** Has this loop do the process's handshakes, if they take any time. */
    public void shakeHandsOn(Loop loop) {
        handshakes = processor.isFree()
                ? null
                : new Handshakes(loop, new HandshakeQueue(loop, processor().cores()));
    }

    @Override
    public Port listen(Address address, Loop loop, Acceptor acceptor) {
        listening = new Listening(loop, acceptor);
        return () -> listening = null;
    }

    @Override
    public Connection dial(Address address, Loop loop, Connection.Listener listener) {
        return dial(address, Precedence.CLIENT, loop, listener);
    }

    @Override
    public Connection dial(Address address, Precedence precedence, Loop loop, Connection.Listener listener) {
        dials++;
        Host far = network.hostAt(address.host());
        if (far.identity instanceof Peer.Node(String certified) && !listener.trusts(certified)) {
            return UntrustedConnection.to(loop, listener);
        }
        return Socket.connect(network, this, far, precedence, loop, listener);
    }

    /** The process has died. Its operating system closes its connections, and refuses new ones. */
    public void processDied() {
        listening = null;
        List.copyOf(sockets).forEach(Socket::close);
    }

    /** The machine has gone silent. Nobody is told, and what it had in flight is lost. */
    public void powerOff() {
        listening = null;
        handshakes = null;
        dark = true;
        List.copyOf(sockets).forEach(Socket::losePower);
    }

    /** The machine answers again, and resets the connections that it has forgotten. */
    public void powerOn() {
        dark = false;
        network.resumeStreams();
    }

    @Override
    public String toString() {
        return name;
    }

    boolean isDark() {
        return dark;
    }

    Peer identity() {
        return identity;
    }

    @Nullable
    Listening listening() {
        return listening;
    }

    Set<Socket> sockets() {
        return sockets;
    }

    /** Does the dialling end's share of a handshake, and then the accepting end's when it has its turn there. */
    void shakeHands(Socket dialler, Precedence precedence, Runnable then) {
        Host acceptor = dialler.other().host();
        Handshakes far = acceptor.handshakes;
        Runnable accept = () -> {
            if (far == null) {
                then.run();
            } else {
                far.loop.execute(() -> far.queue.add(name, precedence, () -> {
                    if (!dialler.other().isClosed()) {
                        acceptor.doHandshake(then);
                    } else {
                        then.run();
                    }
                }));
            }
        };
        Handshakes near = handshakes;
        if (near == null) {
            accept.run();
        } else {
            near.loop.execute(() -> doHandshake(accept));
        }
    }

    private void doHandshake(Runnable then) {
        processor.passSegments(HANDSHAKE_SEGMENTS);
        processor.compute(processor.costs().handshakeNanos());
        network.timeline().at(processor.nowNanos(), then);
    }

    void countSent(byte[] packet) {
        packetsSent++;
        bytesSent += packet.length;
    }
}
