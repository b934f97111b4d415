package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Which packets of a log are compressed. */
class CompressedLogsTest {
    private static final String TEXT = "pay the bearer ".repeat(400);

    interface Note extends Remote {
        Promise<String> swap(String text);
    }

    static final class NoteVat extends Durable<Void> implements Note {
        private String kept = "";

        @Override
        public Promise<String> swap(String text) {
            String before = kept;
            kept = text;
            return Promise.of(before);
        }
    }

    private long savedBytes;

    @Test
    void entriesCrossRegionsCompressedAndOutliveTheirLeader() {
        writeAndLoseTheLeader(World.plan().spreadReplicas());

        assertThat(savedBytes).isGreaterThan(TEXT.length());
    }

    @Test
    void nothingIsCompressedAtVersionFive() {
        writeAndLoseTheLeader(World.plan().spreadReplicas().clusterVersion(Versions.V5));

        assertThat(savedBytes).isZero();
    }

    @Test
    void nothingIsCompressedWithinARegion() {
        writeAndLoseTheLeader(World.plan().regions("east"));

        assertThat(savedBytes).isZero();
    }

    private void writeAndLoseTheLeader(Plan plan) {
        World world = plan.start();
        Client client = world.clientProcess("client", "east", options -> options.onKernel(0))
                .client();
        world.network().tap((_, _, packet) -> {
            if (PeerMessage.isDatagram(packet)) {
                savedBytes += PeerMessage.decode(packet).encode().length - packet.length;
            }
        });
        Note note = client.await(
                client.create("note", Note.class, Blueprint.of(NoteVat.class).onKernel(1)));
        client.await(note.swap(TEXT));
        world.run(Duration.ofSeconds(1));

        world.leaderOf(1).destroy();

        assertThat(client.await(note.swap(""))).isEqualTo(TEXT);
    }
}
