package dev.vatline.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.node.peer.PeerMessage.Replication;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CompressionTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Compression compression = new Compression();

    @Test
    void aPacketThatRepeatsItselfIsShorterAndReadsBackWhole() {
        Replication sent = new Replication(7, 1L << 40, repetitive(10_000));

        byte[] bytes = compression.encode(sent);

        assertThat(bytes).hasSizeLessThan(5_000);
        assertThat(PeerMessage.isDatagram(bytes)).isTrue();
        assertThat(PeerMessage.decode(bytes)).usingRecursiveComparison().isEqualTo(sent);
    }

    @Test
    void packetsThatDifferInOneByteEachReadBackAsThemselves() {
        byte[] packet = repetitive(600);
        for (int place = 0; place < packet.length; place++) {
            packet = packet.clone();
            packet[place]++;
            Replication read = (Replication) PeerMessage.decode(compression.encode(new Replication(1, packet)));
            assertThat(read.packet()).isEqualTo(packet);
        }
    }

    @Test
    void smallHugeAndRandomPacketsKeepTheirPlainForm() {
        byte[] noise = new byte[10_000];
        random.nextBytes(noise);
        for (byte[] packet : new byte[][] {new byte[100], new byte[2 << 20], noise}) {
            Replication message = new Replication(1, packet);
            assertThat(compression.encode(message)).isEqualTo(message.encode());
        }
    }

    @Test
    void aPacketThatClaimsMoreThanTheLimitIsMalformed() {
        byte[] bytes = new Encoder()
                .tag(PeerMessage.Tags.COMPRESSED_REPLICATION)
                .number(1)
                .number(0)
                .number(Integer.MAX_VALUE)
                .raw(new byte[40], 0, 40)
                .finish();

        assertThatThrownBy(() -> PeerMessage.decode(bytes)).isInstanceOf(MalformedException.class);
    }

    @Test
    void aDamagedPacketIsMalformedOrHasTheLengthThatItClaims() {
        byte[] whole = compression.encode(new Replication(1, repetitive(2_000)));
        int refused = 0;
        for (int trial = 0; trial < 5_000; trial++) {
            byte[] bytes = Arrays.copyOf(whole, trial % 10 == 0 ? random.nextInt(7, whole.length) : whole.length);
            bytes[random.nextInt(6, bytes.length)] = (byte) random.nextInt();
            try {
                assertThat(((Replication) PeerMessage.decode(bytes)).packet()).hasSize(2_000);
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(1_000);
    }

    private byte[] repetitive(int length) {
        byte[] packet = new byte[length];
        for (int i = 0; i < length; i++) {
            packet[i] = (byte) (i % 40 == 0 ? random.nextInt() : i % 40);
        }
        return packet;
    }
}
