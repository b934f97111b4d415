package dev.vatline.log.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class PacketsTest {
    private static final LogPosition POSITION = new LogPosition(300, 4);
    private static final Members MEMBERS = new Members(302, List.of(1, 2, 9, 700), List.of(4), 2, false);

    private static final List<Message> MESSAGES = List.of(
            new Message.Append(
                    5,
                    2,
                    POSITION,
                    299,
                    250,
                    List.of(
                            new LogEntry(301, 4, LogEntry.Kind.BATCH, new byte[] {1, 2, 3}),
                            new LogEntry(
                                    302,
                                    5,
                                    LogEntry.Kind.MEMBERS,
                                    MEMBERS.encode(new Encoder()).finish()))),
            new Message.Appended(
                    5,
                    2,
                    302,
                    301,
                    new Message.Readiness(true, Fitness.COLD, 12, -7, 3, 2, Message.Readiness.NO_OPENING)),
            new Message.Appended(5, 2, 302, 301, new Message.Readiness(true, Fitness.COLD, 12, -7, 3, 2, -77)),
            new Message.RoutedRelease(
                    3,
                    List.of(new Message.RoutedRelease.Stop(700, -9)),
                    new Message.Release(new LogPosition(302, 5), 7, List.of(new byte[3]))),
            new Message.SharedAppend(700, 4, new Message.Append(5, 2, new LogPosition(302, 5), 300, 200, List.of())),
            new Message.ForwardedAppend(700, new Message.Append(5, 4, new LogPosition(302, 5), 300, 200, List.of())),
            new Message.Release(new LogPosition(302, 5), -7, List.of(new byte[] {1, 2}, new byte[0])),
            new Message.Mismatch(5, 2, 300, 17),
            new Message.VoteRequest(6, Message.Round.HANDOVER, POSITION),
            new Message.VoteResponse(6, true, false),
            new Message.TakeOver(5, POSITION),
            new Message.Ask(-77),
            new Message.Answer(
                    -77, 5, POSITION, LogPosition.ORIGIN, false, true, false, true, MEMBERS, List.of(1, 2), 9),
            new Message.Loan(
                    POSITION, new LogPosition(310, 5), List.of(new LogEntry(301, 5, LogEntry.Kind.TERM, new byte[0]))),
            new Message.SnapshotPart(5, 3, 9, true, new byte[] {8}),
            new Message.SnapshotProgress(5, 3, 10));

    @Test
    void everyMessageSurvivesItsEncoding() {
        for (Message message : MESSAGES) {
            assertThat(Packets.decode(Packets.encode(message)))
                    .usingRecursiveComparison()
                    .isEqualTo(message);
        }
    }

    @Test
    void aHardStateSurvivesItsEncoding() {
        for (HardState hardState :
                List.of(new HardState(0, Raft.NOBODY, false), new HardState(7, 0, false).impaired(true))) {
            assertThat(HardState.decode(
                            new Decoder(hardState.encode(new Encoder()).finish())))
                    .isEqualTo(hardState);
        }
    }

    @Test
    void anotherVersionIsRefusedByName() {
        assertThatThrownBy(() -> Packets.decode(new byte[] {0x36, 1})).hasMessageContaining("format 3");
    }

    @Test
    void aMangledPacketIsRefusedOrIsAMessage() {
        Random random = new Random(1);
        int refused = 0;
        for (int round = 0; round < 50_000; round++) {
            byte[] packet = Packets.encode(MESSAGES.get(round % MESSAGES.size()));
            packet = Arrays.copyOf(packet, Math.max(1, packet.length + random.nextInt(3) - 1));
            packet[random.nextInt(packet.length)] = (byte) random.nextInt();
            try {
                Message message = Packets.decode(packet);
                assertThat(Packets.decode(Packets.encode(message))).hasSameClassAs(message);
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(10_000, 49_000);
    }
}
