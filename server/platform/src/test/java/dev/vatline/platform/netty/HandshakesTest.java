package dev.vatline.platform.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.Connection;
import dev.vatline.platform.Peer;
import dev.vatline.platform.Precedence;
import dev.vatline.platform.tls.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class HandshakesTest extends TwoNodes {
    @Test
    void aDiallersPrecedenceCanBeReadFromItsFirstMessage() {
        List<Precedence> read = new ArrayList<>();
        for (Precedence precedence : Precedence.values()) {
            EmbeddedChannel dialler = new EmbeddedChannel(ann.dialling(ByteBufAllocator.DEFAULT, precedence));
            EmbeddedChannel port = new EmbeddedChannel(new AbstractSniHandler<Boolean>() {
                @Override
                protected Future<Boolean> lookup(ChannelHandlerContext context, String name) {
                    read.add(Tls.precedenceOf(name));
                    return context.executor().newPromise();
                }

                @Override
                protected void onLookupComplete(ChannelHandlerContext context, String name, Future<Boolean> turn) {}
            });
            port.writeInbound(dialler.<ByteBuf>readOutbound());
        }

        assertThat(read).containsExactly(Precedence.values());
    }

    @Test
    void aLoopThatIsStuckHoldsUpNoHandshake() throws InterruptedException {
        listen(collecting());
        Semaphore stuck = new Semaphore(0);
        annLoop.execute(stuck::acquireUninterruptibly);
        Connection connection = dial(ann);
        connection.send(numbered(7, 4));

        Arrival arrival = arrival();
        stuck.release();

        assertThat(arrival.connection().peer()).isEqualTo(new Peer.Node("ann"));
        assertThat(numberOf(arrival.inbox().next())).isEqualTo(7);
    }
}
