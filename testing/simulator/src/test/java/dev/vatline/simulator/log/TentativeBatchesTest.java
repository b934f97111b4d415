package dev.vatline.simulator.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.vatline.base.Rows;
import dev.vatline.log.Leadership;
import dev.vatline.log.LogTuning;
import dev.vatline.log.store.View;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Each tentative batch patches one row, so that it can be applied only after the one before. */
final class TentativeBatchesTest {
    private static final byte[] ROW = {9, 1};
    private static final byte[] OTHER_ROW = {9, 2};
    private static final String PADDING = "-".repeat(50);

    private final Group group = Group.started(1, 3, LogTuning.TINY);

    @Test
    void aNewLeaderHasOnlyWhatIsMarkedUntilItKeepsMore() {
        commitTentative("a", 0);
        commitTentative("b", 1);
        commitTentative("c", 0);

        Leadership next = replaceLeader();

        assertThat(valueIn(next.rows())).isEqualTo("a");
        assertThat(notesOf(next)).containsExactly("b", "c");
        next.tentative().keep(1);
        assertThat(valueIn(next.rows())).isEqualTo("b");
        group.run(100);
        Leadership third = replaceLeader();
        assertThat(notesOf(third)).isEmpty();
        assertThat(valueIn(third.rows())).isEqualTo("b");
    }

    @Test
    void decisionsThatAreLostWithTheirLeadersLeaveTheBatchesUndecided() {
        commitTentative("a", 0);
        commitTentative("b", 0);

        replaceLeader().tentative().keep(0);
        replaceLeader().tentative().keep(2);

        assertThat(notesOf(replaceLeader())).containsExactly("a", "b");
    }

    @Test
    void aPlainBatchAmongInheritedOnesIsSeenAtOnceAndOutlastsTheirVoid() {
        commitTentative("a", 0);
        Leadership second = replaceLeader();
        second.rows().put(OTHER_ROW, new byte[] {7});
        second.commit(() -> {});
        group.run(100);

        Leadership third = replaceLeader();

        assertThat(third.rows().get(OTHER_ROW)).containsExactly(7);
        third.tentative().keep(0);
        group.run(100);
        Leadership fourth = replaceLeader();
        assertThat(fourth.rows().get(OTHER_ROW)).containsExactly(7);
        assertThat(fourth.rows().get(ROW)).isNull();
    }

    @Test
    void aLeaderCannotWriteAPlainBatchOverItsOwnUndecidedOnes() {
        commitTentative("a", 0);
        leadership().confirm(() -> {});
        leadership().rows().put(OTHER_ROW, new byte[] {7});

        assertThatIllegalStateException().isThrownBy(() -> leadership().commit(() -> {}));
    }

    @Test
    void aViewOfALeaderThatNeverDecidesHasTheUndecidedBatches() {
        commitTentative("a", 0);
        commitTentative("b", 1);
        commitTentative("c", 0);

        Leadership next = replaceLeader();

        assertThat(valueIn(next.view())).isEqualTo("c");
        assertThat(valueIn(next.rows())).isEqualTo("a");
    }

    @Test
    void aCutAmongUndecidedBatchesIsTakenAtItsPlaceOnceTheyAreKept() {
        commitTentative("a", 0);
        leadership().markCut(5);
        commitTentative("b", 0);
        commitTentative("c", 0);
        Leadership next = replaceLeader();
        assertThat(group.machines).allMatch(machine -> machine.cuts.isEmpty());

        next.tentative().keep(3);
        group.run(500);

        for (int member : group.wanted) {
            assertThat(valueIn(group.machine(member).cuts.get(5L))).isEqualTo("b");
        }
    }

    @Test
    void aBareCutAmongUndecidedBatchesGivesNoReplicaAView() {
        commitTentative("a", 0);
        leadership().markCut(-5);
        commitTentative("b", 0);

        replaceLeader().tentative().keep(2);
        group.run(500);

        assertThat(group.machines).allMatch(machine -> machine.cuts.isEmpty());
    }

    @Test
    void aStoreThatIsFullOfUndecidedBatchesHoldsNoCallbackAndEmptiesAtTheMark() {
        long before = group.leader().status().lastIndex();
        AtomicBoolean isStored = new AtomicBoolean();
        for (int batch = 0; batch < 2; batch++) {
            leadership().rows().put(new byte[] {9, 3, (byte) batch}, new byte[20 << 10]);
            isStored.set(false);
            leadership().tentative().commit(new byte[0], 0, () -> isStored.set(true));
            group.await("the callback", isStored::get);
        }
        group.run(1000);
        assertThat(leadership().isBacklogged()).isTrue();
        assertThat(group.wanted)
                .allSatisfy(member -> assertThat(group.machine(member).status().checkpointIndex())
                        .isLessThanOrEqualTo(before));

        leadership().tentative().markAllFinal();

        group.await("room", () -> !leadership().isBacklogged());
    }

    /** So many entries are due a checkpoint, and too few follow the place where that falls due for a second one. */
    @Test
    void noCheckpointEndsAmongVoidBatches() {
        for (int batch = 0; batch < 34; batch++) {
            commitTentative("a", 0);
        }
        Leadership next = replaceLeader();
        long decisionIndex = group.leader().status().lastIndex() + 1;

        next.tentative().keep(0);
        group.run(1000);

        assertThat(group.followers())
                .allSatisfy(follower ->
                        assertThat(follower.status().checkpointIndex()).isEqualTo(decisionIndex));
    }

    private Leadership leadership() {
        return group.leader().leadership;
    }

    private void commitTentative(String value, int finals) {
        leadership().rows().put(ROW, (PADDING + value).getBytes(UTF_8));
        leadership().tentative().commit(value.getBytes(UTF_8), finals, () -> {});
        group.run(100);
    }

    /** What the last one has not proposed yet is lost. */
    private Leadership replaceLeader() {
        Machine last = group.leader();
        last.kill();
        group.await("another leader", () -> group.leader() != null);
        last.start();
        group.awaitHealth();
        return leadership();
    }

    private static List<String> notesOf(Leadership leadership) {
        return leadership.tentative().inherited().stream()
                .map(note -> new String(note, UTF_8))
                .toList();
    }

    private static String valueIn(Rows rows) {
        return new String(rows.get(ROW), UTF_8).substring(PADDING.length());
    }

    private String valueIn(View view) {
        List<Rows.Row> rows = new ArrayList<>();
        view.read(1 << 20, rows::addAll);
        group.run(100);
        assertThat(rows).hasSize(1);
        return new String(rows.getFirst().value(), UTF_8).substring(PADDING.length());
    }
}
