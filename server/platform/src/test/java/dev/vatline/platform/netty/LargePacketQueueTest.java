package dev.vatline.platform.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.Accepted;
import dev.vatline.platform.Connection;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LargePacketQueueTest extends TwoNodes {
    private final CountDownLatch refusals = new CountDownLatch(20);
    private volatile boolean isReady;

    private final Inbox inbox = new Inbox() {
        @Override
        public void received(Connection connection, byte[] packet) {
            ((Accepted) connection).admit();
            super.received(connection, packet);
        }

        @Override
        public boolean isReadyFor(int packetBytes) {
            refusals.countDown();
            return isReady;
        }
    };

    @Test
    void largePacketsWaitInTheirSocketsWhileSmallOnesPassAndThenAllArrive() throws Exception {
        listen(_ -> inbox);
        for (int sender = 0; sender < 4; sender++) {
            Connection connection = admitted();
            connection.send(numbered(1, (sender % 2 == 0 ? 100 << 10 : 20 << 20)));
            connection.send(numbered(2, 4));
        }
        assertThat(refusals.await(20, TimeUnit.SECONDS)).isTrue();

        admitted();
        assertThat(inbox.packets).isEmpty();

        isReady = true;
        int unanswered = 0;
        for (int packet = 0; packet < 8; packet++) {
            unanswered += numberOf(inbox.next()) == 1 ? 1 : -1;
            assertThat(unanswered).isNotNegative();
        }
        assertThat(unanswered).isZero();
    }

    private Connection admitted() throws InterruptedException {
        Connection connection = dial(client);
        connection.send(numbered(0, 4));
        assertThat(numberOf(inbox.next())).isZero();
        return connection;
    }
}
