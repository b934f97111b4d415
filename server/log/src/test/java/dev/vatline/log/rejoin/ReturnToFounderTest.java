package dev.vatline.log.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Message;
import dev.vatline.log.store.Mark;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Member 0 founded a group of one replica, and its folder is empty. */
class ReturnToFounderTest {
    private final Members founders = Mark.origin(List.of(0)).members();
    private final RejoinCheck gate = new RejoinCheck(
            0,
            new Message.Answer(
                    1, 0, LogPosition.ORIGIN, LogPosition.ORIGIN, true, false, true, false, founders, List.of(0), 0),
            (_, _) -> {});
    private final DesiredMembers wishes = new DesiredMembers();

    @Test
    void anEmptyFounderFoundsTheGroupAtOnceIfNobodyElseHoldsIt() {
        wishes.setMembers(List.of(0));
        gate.ask(wishes);

        assertThat(gate.isOpen()).isTrue();
    }

    @Test
    void anEmptyFounderWaitsForTheMemberThatTheGroupIsMovingBackFrom() {
        wishes.setMembers(List.of(0));
        wishes.setLeaving(List.of(1));
        gate.ask(wishes);

        assertThat(gate.isOpen()).isFalse();
        assertThat(gate.awaited()).containsExactly(1);
    }

    @Test
    void anEmptyFoundersOldCopyCannotSetTheFloorOfTheMemberThatTookOver() {
        LogPosition real = new LogPosition(20, 2);
        LogPosition ranAhead = new LogPosition(30, 5);
        Members moved = new Members(12, List.of(1), List.of());
        RejoinCheck heir = new RejoinCheck(
                1, new Message.Answer(1, 2, real, real, true, false, false, false, moved, List.of(1), 0), (_, _) -> {});
        wishes.setMembers(List.of(0));
        wishes.setLeaving(List.of(1));
        heir.ask(wishes);

        heir.receive(
                0, new Message.Answer(1, 5, ranAhead, ranAhead, true, false, false, false, founders, List.of(0), 0));
        assertThat(heir.awaited()).containsExactly(0);
        heir.receive(
                0,
                new Message.Answer(
                        1,
                        0,
                        LogPosition.ORIGIN,
                        LogPosition.ORIGIN,
                        true,
                        false,
                        true,
                        true,
                        founders,
                        List.of(0),
                        0));
        assertThat(heir.isOpen()).isTrue();
        assertThat(heir.floor()).isEqualTo(real);
    }
}
