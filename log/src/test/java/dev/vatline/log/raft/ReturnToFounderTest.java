package dev.vatline.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.file.Members;
import dev.vatline.log.file.Position;
import dev.vatline.log.store.Mark;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Member 0 founded a group of one replica, and its folder is empty. */
class ReturnToFounderTest {
    private final Members founders = Mark.origin(List.of(0)).members();
    private final Gate gate = new Gate(
            0,
            new Message.Answer(1, 0, Position.ORIGIN, Position.ORIGIN, false, true, false, founders, List.of(0)),
            (_, _) -> {});
    private final Wishes wishes = new Wishes();

    @Test
    void itFoundsTheGroupAtOnceIfNobodyElseHoldsIt() {
        wishes.setMembers(List.of(0));
        gate.ask(wishes);

        assertThat(gate.isOpen()).isTrue();
    }

    @Test
    void itWaitsForTheMemberThatTheGroupIsMovingBackFrom() {
        wishes.setMembers(List.of(0));
        wishes.setLeaving(List.of(1));
        gate.ask(wishes);

        assertThat(gate.isOpen()).isFalse();
        assertThat(gate.awaited()).containsExactly(1);
    }
}
