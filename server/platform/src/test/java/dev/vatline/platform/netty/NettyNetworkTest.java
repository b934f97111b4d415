package dev.vatline.platform.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.platform.Accepted;
import dev.vatline.platform.Address;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Peer;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NettyNetworkTest extends TwoNodes {
    @Test
    void packetsOfEverySizeArriveWholeAndInOrderAndThenTheClose() throws Exception {
        listen(collecting());
        Connection connection = dial(ann);
        var random = new Random(1);
        List<byte[]> sent = new ArrayList<>();
        for (int index = 0; index < 2_000; index++) {
            sent.add(new byte[random.nextInt(1 << random.nextInt(19))]);
        }
        sent.add(1_000, new byte[Connection.PACKET_BYTES]);
        sent.forEach(random::nextBytes);
        sent.forEach(connection::send);

        Arrival arrival = arrival();
        assertThat(arrival.connection().peer()).isEqualTo(new Peer.Node("ann"));
        for (byte[] packet : sent) {
            assertThat(Arrays.equals(arrival.inbox().next(), packet)).isTrue();
        }
        connection.send(numbered(7, 4));
        connection.close();
        assertThat(numberOf(arrival.inbox().next())).isEqualTo(7);
        assertThat(arrival.inbox().reason()).isEqualTo("closed by the other side");
        assertThat(annHeard.reason()).isEqualTo("closed by this side");
        assertThat(connection.backlogBytes()).isZero();
    }

    @Test
    void whatWasSentBeforeTheConnectionWasMadeLeavesBeforeItsClose() throws Exception {
        listen(collecting());
        // A closed connection has a few seconds to be made, so an open one first warms up the JVM.
        dial(ann).send(numbered(0, 4));
        assertThat(numberOf(arrival().inbox().next())).isZero();
        Connection connection = dial(ann);
        connection.send(numbered(1, 4));
        connection.close();
        assertThat(numberOf(arrival().inbox().next())).isEqualTo(1);
    }

    @Test
    void anOversizePacketIsRefusedAtItsSender() {
        listen(collecting());
        assertThatThrownBy(() -> dial(ann).send(new byte[Connection.PACKET_BYTES + 1]))
                .hasMessageContaining("over the limit");
    }

    @Test
    void eachAddressOfANameIsTried() throws Exception {
        listen(collecting());
        List<InetAddress> both = List.of(InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral(address.host()));
        new NettyNetwork(ann, null, handshakes, _ -> both)
                .dial(new Address("bob.test", address.port()), annLoop, annHeard)
                .send(numbered(5, 4));
        assertThat(numberOf(arrival().inbox().next())).isEqualTo(5);
    }

    @Test
    void aPortWithNoHandlesToSpareClosesNewcomers() throws Exception {
        var taken = new AtomicInteger();
        new NettyPort(bobLoop, 0, _ -> taken.incrementAndGet()).bind(address);
        try (var socket = new Socket(InetAddress.ofLiteral(address.host()), address.port())) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(taken).hasValue(0);
    }

    @Test
    void aRefusedDialIsHeardAsAClose() throws Exception {
        dial(ann);
        assertThat(annHeard.reason()).contains("Connection refused");
    }

    @Test
    void aPortThatIsTakenIsReportedAlsoOnTheLoop() {
        listen(collecting());
        assertThatThrownBy(() -> CompletableFuture.runAsync(() -> listen(collecting()), bobLoop::execute)
                        .get(60, TimeUnit.SECONDS))
                .hasMessageContaining("cannot listen on " + address)
                .hasMessageContaining("already in use");
    }

    @Test
    void aMovedConnectionLosesNothingInEitherDirection() throws Exception {
        var threads = ConcurrentHashMap.<String>newKeySet();
        try (NettyLoop kernel = NettyLoop.start("kernel")) {
            var echo = new Inbox() {
                @Override
                public void received(Connection connection, byte[] packet) {
                    threads.add(Thread.currentThread().getName());
                    connection.send(packet);
                }
            };
            listen(_ -> new Inbox() {
                @Override
                public void received(Connection connection, byte[] packet) {
                    connection.send(packet);
                    ((Accepted) connection).admit();
                    ((Accepted) connection).moveTo(kernel, echo);
                }
            });
            for (int round = 0; round < 30; round++) {
                var heard = new Inbox();
                Connection connection = new NettyNetwork(round % 2 == 0 ? ann : client).dial(address, annLoop, heard);
                for (int number = 0; number < 500; number++) {
                    connection.send(numbered(number, 4 + number * round));
                }
                for (int number = 0; number < 500; number++) {
                    assertThat(numberOf(heard.next())).isEqualTo(number);
                }
                connection.close();
            }
        }
        assertThat(threads).containsExactly("kernel");
    }

    @Test
    void aConnectionThatClosesWhileItMovesTellsItsNewListenerEverything() throws Exception {
        try (NettyLoop kernel = NettyLoop.start("kernel")) {
            var inboxes = new ConcurrentHashMap<Integer, Inbox>();
            listen(_ -> new Inbox() {
                @Override
                public void received(Connection connection, byte[] packet) {
                    ((Accepted) connection).moveTo(kernel, inboxes.get(numberOf(packet)));
                }
            });
            // A closed connection has a few seconds to be made. So they take turns, and the first warms up the JVM.
            for (int round = 0; round <= 50; round++) {
                var inbox = new Inbox();
                inboxes.put(round, inbox);
                Connection connection = dial(ann);
                connection.send(numbered(round, 4));
                connection.send(numbered(-1, 4));
                if (round > 0) {
                    connection.close();
                }
                assertThat(numberOf(inbox.next())).isEqualTo(-1);
                connection.close();
                assertThat(inbox.reason()).isNotEmpty();
            }
        }
    }

    @Test
    void aTaskThatKeepsAddingItselfStarvesNeitherSocketsNorTimers() throws Exception {
        listen(collecting());
        var timerRan = new CompletableFuture<Boolean>();
        bobLoop.execute(new Runnable() {
            @Override
            public void run() {
                bobLoop.execute(this);
            }
        });
        bobLoop.execute(() -> bobLoop.schedule(1_000, () -> timerRan.complete(true)));
        dial(ann).send(numbered(1, 4));
        assertThat(numberOf(arrival().inbox().next())).isEqualTo(1);
        assertThat(timerRan.get(60, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void aLargePacketIsHeardOfBeforeItIsWhole() throws Exception {
        var signs = new AtomicInteger();
        var heard = new Inbox() {
            @Override
            public void receiving(Connection connection) {
                signs.incrementAndGet();
            }
        };
        listen(_ -> heard);

        dial(ann).send(new byte[1 << 20]);

        assertThat(heard.next()).hasSize(1 << 20);
        assertThat(signs).hasPositiveValue();
    }
}
