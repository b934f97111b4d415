package dev.vatline.platform.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.vatline.platform.Accepted;
import dev.vatline.platform.Acceptor;
import dev.vatline.platform.Address;
import dev.vatline.platform.Connection;
import dev.vatline.platform.tls.Authority;
import dev.vatline.platform.tls.Tls;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Ann dials and Bob listens, each on a loop of their own. */
abstract class TwoNodes {
    record Arrival(Accepted connection, Inbox inbox) {}

    /** Below the ports that the system gives to outgoing connections, any of which could take one while a test is not listening. */
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(17_000 + (int) (ProcessHandle.current().pid() % 40) * 200);

    @TempDir
    Path folder;

    final NettyLoop annLoop = NettyLoop.start("ann");
    final NettyLoop bobLoop = NettyLoop.start("bob");
    final NettyLoop handshakes = NettyLoop.start("handshakes");
    final Inbox annHeard = new Inbox();
    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    Tls ann;
    Tls bob;
    Tls client;
    Address address;

    @BeforeEach
    void issueCertificates() throws IOException {
        Authority authority = Authority.create(folder, Instant.now());
        ann = authority.issue("ann", List.of(), folder, Instant.now()).load();
        bob = authority.issue("bob", List.of(), folder, Instant.now()).load();
        client = Tls.forClient(authority.certificateFile());
        address = freeAddress();
    }

    private static Address freeAddress() throws IOException {
        while (true) {
            try (var free = new ServerSocket(NEXT_PORT.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
                return new Address("127.0.0.1", free.getLocalPort());
            } catch (BindException _) {
                // Another process has it.
            }
        }
    }

    @AfterEach
    void closeLoops() {
        annLoop.close();
        bobLoop.close();
        handshakes.close();
    }

    Acceptor collecting() {
        return connection -> {
            var inbox = new Inbox();
            arrivals.add(new Arrival(connection, inbox));
            return inbox;
        };
    }

    void listen(Acceptor acceptor) {
        new NettyNetwork(bob, null, handshakes).listen(address, bobLoop, acceptor);
    }

    Connection dial(Tls as) {
        return new NettyNetwork(as, null, handshakes).dial(address, annLoop, annHeard);
    }

    Arrival arrival() throws InterruptedException {
        return arrivals.poll(60, SECONDS);
    }

    boolean nobodyArrived() {
        return arrivals.isEmpty();
    }

    static byte[] numbered(int number, int bytes) {
        return ByteBuffer.allocate(bytes).putInt(number).array();
    }

    static int numberOf(byte[] packet) {
        return ByteBuffer.wrap(packet).getInt();
    }
}
