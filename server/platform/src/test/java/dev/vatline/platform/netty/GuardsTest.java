package dev.vatline.platform.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.vatline.platform.Accepted;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Peer;
import dev.vatline.platform.tls.Authority;
import dev.vatline.platform.tls.Tls;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GuardsTest extends TwoNodes {
    @Test
    void aNodeOfAnotherClusterIsRefusedEvenIfItTrustsThisOne() throws Exception {
        listen(collecting());
        Path elsewhere = folder.resolve("elsewhere");
        Authority.Issued stranger =
                Authority.create(elsewhere, Instant.now()).issue("ann", List.of(), elsewhere, Instant.now());
        Connection refused = dial(stranger.load());
        refused.send(numbered(1, 4));
        assertThat(annHeard.reason()).isEqualTo("the other side's certificate is not from this cluster's authority");
        assertThat(refused.wasUntrusted()).isTrue();

        var heard = new Inbox();
        var connection = new NettyConnection(annLoop, annLoop, heard);
        var trusting = SslContextBuilder.forClient()
                .endpointIdentificationAlgorithm(null)
                .sslProvider(SslProvider.JDK)
                .trustManager(folder.resolve("authority.pem").toFile())
                .keyManager(stranger.certificate().toFile(), stranger.key().toFile())
                .build();
        var channel = Sockets.dialling();
        channel.pipeline().addLast(trusting.newHandler(channel.alloc()), connection.attach(channel));
        annLoop.eventLoop().register(channel).sync();
        channel.connect(new InetSocketAddress(address.host(), address.port())).sync();
        connection.send(numbered(1, 4));
        connection.close();
        heard.reason();
        // TLS either withholds a certificate from the wrong authority, or refuses it.
        assertThat(nobodyArrived() ? new Peer.Client() : arrival().connection().peer())
                .isEqualTo(new Peer.Client());
    }

    @Test
    void aNodeWhoseNameTheDiallerRefusesIsSentNothing() throws Exception {
        listen(collecting());
        var reason = new CompletableFuture<String>();
        new NettyNetwork(client)
                .dial(address, annLoop, new Connection.Listener() {
                    @Override
                    public boolean trusts(String node) {
                        return false;
                    }

                    @Override
                    public void received(Connection connection, byte[] packet) {}

                    @Override
                    public void closed(Connection connection, String why) {
                        reason.complete(why);
                    }
                })
                .send(numbered(1, 4));

        assertThat(reason.get()).contains("has been removed");
        if (!nobodyArrived()) {
            Inbox inbox = arrival().inbox();
            inbox.reason();
            assertThat(inbox.packets).isEmpty();
        }
    }

    @Test
    void aClientsFirstPacketMustBeSmall() throws Exception {
        listen(collecting());
        dial(client).send(new byte[Accepted.UNADMITTED_PACKET_BYTES + 1]);
        Arrival arrival = arrival();
        assertThat(arrival.connection().peer()).isEqualTo(new Peer.Client());
        assertThat(arrival.inbox().reason()).isEqualTo("a packet of 16385 bytes is over the limit of 16384");
        assertThat(arrival.inbox().packets).isEmpty();
    }

    @Test
    void whatAClientSendsPastItsAllowanceWaitsUntilItIsAdmitted() throws Exception {
        listen(collecting());
        Connection connection = dial(client);
        connection.send(numbered(1, 100));
        connection.send(numbered(2, 1 << 20));
        Arrival arrival = arrival();
        assertThat(numberOf(arrival.inbox().next())).isEqualTo(1);
        assertThat(arrival.inbox().packets.poll(200, TimeUnit.MILLISECONDS)).isNull();
        bobLoop.execute(arrival.connection()::admit);
        assertThat(numberOf(arrival.inbox().next())).isEqualTo(2);
    }

    @Test
    void aConnectionThatIsNotAdmittedInTimeIsClosed() throws Exception {
        NettyPort.secure(bob, handshakes, bobLoop, collecting(), new Strangers(handshakes, 10, 50_000_000))
                .bind(address);
        try (var silent = new Socket(address.host(), address.port())) {
            silent.setSoTimeout(5_000);
            assertThat(silent.getInputStream().readAllBytes()).hasSizeLessThan(100);
        }
    }

    @Test
    void theOldestStrangerMakesRoomAndAdmittedConnectionsStay() throws Exception {
        NettyPort.secure(bob, handshakes, bobLoop, collecting(), new Strangers(handshakes, 1, Long.MAX_VALUE / 4))
                .bind(address);
        Connection node = dial(ann);
        Arrival admitted = arrival();
        node.send(numbered(1, 4));
        admitted.inbox().next();
        new NettyNetwork(client).dial(address, annLoop, new Inbox());
        Arrival oldest = arrival();
        new NettyNetwork(client).dial(address, annLoop, new Inbox());
        assertThat(oldest.inbox().reason()).contains("waiting to be admitted");
        node.send(numbered(2, 4));
        assertThat(numberOf(admitted.inbox().next())).isEqualTo(2);
    }

    @Test
    void plainTextIsRefusedAndHarmsNoOneElse() throws Exception {
        listen(collecting());
        try (var plain = new Socket(address.host(), address.port())) {
            plain.setSoTimeout(60_000);
            plain.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
            assertThat(plain.getInputStream().readAllBytes()).hasSizeLessThan(100);
        }
        assertThat(nobodyArrived()).isTrue();
        Path withWindowsHabits = folder.resolve("saved.pem");
        Files.writeString(
                withWindowsHabits,
                "\uFEFF\r\n" + Files.readString(folder.resolve("authority.pem")).replace("\n", "\r\n"));
        dial(Tls.forClient(withWindowsHabits)).send(numbered(1, 4));
        assertThat(numberOf(arrival().inbox().next())).isEqualTo(1);
    }

    @Test
    void tcpWaitsLongerForASlowReaderThanTheMinuteThatItIsPromised() {
        var channel = Sockets.dialling();
        Sockets.tune(channel);
        Integer millis = channel.config().getOption(EpollChannelOption.TCP_USER_TIMEOUT);
        channel.unsafe().closeForcibly();
        assumeTrue(millis != null, "only Linux has the option");
        assertThat(millis).isGreaterThan(60_000);
    }
}
