package dev.vatline.cli.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.vatline.bench.web.RpcSocket;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import java.net.http.WebSocketHandshakeException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node that has as many clients as it may. */
@Timeout(120)
class FullNodeIT {
    private static final int MOST_CLIENTS = 8;

    @Test
    void aFurtherWebSocketGets503() {
        List<RpcSocket> sockets = new ArrayList<>();
        ClusterPlan plan =
                ClusterPlan.of(1).regions(1).replicas(1).settings("[tuning]\nmax_clients = " + MOST_CLIENTS + "\n");
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            Throwable refusal = catchThrowable(() -> {
                while (sockets.size() < 10 * MOST_CLIENTS) {
                    sockets.add(new RpcSocket(cluster));
                }
            });
            assertThat(refusal).isNotNull();
            Throwable cause = refusal;
            while (cause != null && !(cause instanceof WebSocketHandshakeException)) {
                cause = cause.getCause();
            }
            assertThat(cause)
                    .isInstanceOfSatisfying(
                            WebSocketHandshakeException.class,
                            handshake -> assertThat(handshake.getResponse().statusCode())
                                    .isEqualTo(503));
        } finally {
            sockets.forEach(RpcSocket::close);
        }
    }
}
