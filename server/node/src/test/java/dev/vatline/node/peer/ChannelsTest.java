package dev.vatline.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.Storage;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Address;
import dev.vatline.platform.Connection;
import dev.vatline.platform.disk.RealDisk;
import dev.vatline.platform.netty.NettyLoop;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which connection node 1 sends on, when it and a peer have dialled each other at once. */
class ChannelsTest {
    private static final PeerMessage MESSAGE = new PeerMessage.WhoLeads(0);

    private static final class Line implements Connection {
        final List<PeerMessage> sent = new ArrayList<>();
        long backlogBytes;

        @Override
        public void send(byte[] packet) {
            sent.add(PeerMessage.decode(packet));
        }

        @Override
        public long backlogBytes() {
            return backlogBytes;
        }

        @Override
        public void close() {}
    }

    @TempDir
    static Path folder;

    @AutoClose
    private final NettyLoop loop = NettyLoop.start("channels");

    private final Line dialled = new Line();
    private final Line accepted = new Line();
    private final List<Connection.Listener> diallers = new ArrayList<>();
    private final ClusterMetadata metadata = Founding.metadata(
            "test",
            new Layout(3, Placement.REGION, 1),
            Tokens.digest("secret"),
            Stream.of("a", "b", "c")
                    .map(name -> new Founding.Founder(name, "east", new Address(name, 1)))
                    .toList());
    private final Self self = new Self("b", metadata);
    private final Incarnations incarnations =
            new Incarnations(self, 1, 1, new RestoreMarks(loop, new Storage(RealDisk.at(folder), null)));
    private final Channels channels = new Channels(
            loop,
            0,
            self,
            incarnations,
            (_, _, listener) -> {
                diallers.add(listener);
                return dialled;
            },
            new SplittableRandom(1),
            (_, _) -> {},
            true);

    @Test
    void aNodeChangesToTheConnectionOfALowerNumber() {
        assertThat(lineAfterCrossing(0, true)).isSameAs(accepted);
    }

    @Test
    void aNodeKeepsItsOwnTowardAHigherNumber() {
        assertThat(lineAfterCrossing(2, true)).isSameAs(dialled);
    }

    @Test
    void aNodeKeepsItsOwnWhileThatIsUnanswered() {
        assertThat(lineAfterCrossing(0, false)).isSameAs(dialled);
    }

    @Test
    void aNodeKeepsItsOwnWhileThatHasABacklog() {
        dialled.backlogBytes = 1;

        assertThat(lineAfterCrossing(0, true)).isSameAs(dialled);
    }

    private Line lineAfterCrossing(int peer, boolean isAnswered) {
        var hello = new PeerMessage.Hello(
                PeerMessage.VERSION, 0, "test", "b", 1, 0, Lane.LINKS, new Incarnation(7, 0, List.of()), 0);
        assertThat(incarnations.meet(peer, hello.sender(), Incarnation.UNKNOWN, 0))
                .isNull();
        CompletableFuture.supplyAsync(
                        () -> {
                            channels.warm(peer, Lane.LINKS);
                            return channels.accept(accepted, peer, hello, List.of());
                        },
                        loop::execute)
                .thenAcceptAsync(
                        acceptor -> {
                            if (isAnswered) {
                                diallers.getFirst().received(dialled, new PeerMessage.Here(1, true).encode());
                            }
                            acceptor.received(accepted, MESSAGE.encode());
                            channels.send(peer, Lane.LINKS, MESSAGE, false);
                        },
                        loop::execute)
                .join();
        List<Line> used = Stream.of(dialled, accepted)
                .filter(line -> line.sent.contains(MESSAGE))
                .toList();
        assertThat(used).hasSize(1);
        return used.getFirst();
    }
}
