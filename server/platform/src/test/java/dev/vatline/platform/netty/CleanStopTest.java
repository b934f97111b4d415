package dev.vatline.platform.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.Accepted;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Network;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;

/** Connections that are changing loops when those stop must not make Netty complain. */
class CleanStopTest extends TwoNodes {
    private static final int ROUNDS = 30;
    private static final int CONNECTIONS = 6;

    @Test
    void loopsThatStopWhileConnectionsMoveLogNothing() throws InterruptedException {
        List<String> complaints = new CopyOnWriteArrayList<>();
        Logger netty = Logger.getLogger("io.netty");
        var handler = new StreamHandler() {
            @Override
            public void publish(LogRecord entry) {
                // A connection that is between loops keeps its buffers until the process ends.
                if (entry.getLevel().intValue() >= Level.WARNING.intValue()
                        && !entry.getMessage().startsWith("LEAK")) {
                    complaints.add(entry.getMessage() + ": " + entry.getThrown());
                }
            }
        };
        netty.addHandler(handler);
        try {
            for (int round = 0; round < ROUNDS; round++) {
                stopAmidMoves();
            }
        } finally {
            netty.removeHandler(handler);
        }
        assertThat(complaints).isEmpty();
    }

    /** Each packet sends its connection to the other loop. */
    private void stopAmidMoves() throws InterruptedException {
        List<NettyLoop> loops = List.of(NettyLoop.start("one"), NettyLoop.start("other"));
        CountDownLatch moves = new CountDownLatch(20 * CONNECTIONS);
        Network.Port port = new NettyNetwork(bob, null, handshakes).listen(address, loops.getFirst(), _ -> new Inbox() {
            @Override
            public void received(Connection connection, byte[] packet) {
                moves.countDown();
                ((Accepted) connection).moveTo(loops.get(numberOf(packet) % 2), this);
            }
        });
        for (int count = 0; count < CONNECTIONS; count++) {
            Connection connection = new NettyNetwork(ann, null, handshakes).dial(address, annLoop, new Inbox());
            annLoop.execute(() -> {
                for (int number = 0; number < 2000; number++) {
                    connection.send(numbered(number, 4));
                }
            });
        }
        moves.await();
        port.close();
        loops.forEach(NettyLoop::close);
    }
}
