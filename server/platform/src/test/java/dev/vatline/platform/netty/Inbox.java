package dev.vatline.platform.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.Connection;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** What one end of a connection heard. */
class Inbox implements Connection.Listener {
    final BlockingQueue<byte[]> packets = new LinkedBlockingQueue<>();
    final CompletableFuture<String> closed = new CompletableFuture<>();

    @Override
    public void received(Connection connection, byte[] packet) {
        packets.add(packet);
    }

    @Override
    public void closed(Connection connection, String reason) {
        closed.complete(reason);
    }

    byte[] next() throws InterruptedException {
        byte[] packet = packets.poll(20, SECONDS);
        assertThat(packet)
                .as("a packet; the connection is %s", closed.getNow("open"))
                .isNotNull();
        return packet;
    }

    String reason() throws Exception {
        return closed.get(60, SECONDS);
    }
}
