package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.oracle.Ablation;
import dev.vatline.simulator.machine.SimulatedDisk;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Two replicas commit without the third. One of them forgets that and meets the third, and no shortcut may let those two go on. */
@SuppressWarnings("EnumOrdinal")
final class GateShortcutsTest {
    private static final String WAITS = "it has restarted, and cannot know that .* until members \\[0] answer.*";

    enum Forgetter {
        VOTER_ON_AN_OLD_FOLDER,
        VOTER_ON_ITS_FIRST_MACHINE,
        PERMIT_HOLDER,
        PERMIT_HOLDER_AND_KEEPERS,
        RESERVE,
        RESERVE_AND_KEEPERS
    }

    /** Plays that, and says what the forgetter then reports, or what went wrong. */
    public static final class Story implements LongFunction<String> {
        @Override
        public String apply(long forgetter) {
            try {
                return play(Forgetter.values()[(int) forgetter]);
            } catch (AssertionError e) {
                return e.toString();
            }
        }

        private static String play(Forgetter kind) {
            Group group = Group.started(1, 3, LogTuning.TINY);
            group.keepsReserve = true;
            group.want(group.wanted);
            group.commit(3);
            Machine forgetter = group.machine(1);
            switch (kind) {
                case PERMIT_HOLDER, PERMIT_HOLDER_AND_KEEPERS -> group.isolate(0);
                case RESERVE, RESERVE_AND_KEEPERS -> group.isolate(1);
                case VOTER_ON_AN_OLD_FOLDER, VOTER_ON_ITS_FIRST_MACHINE -> {}
            }
            group.run(6000);
            SimulatedDisk first = forgetter.disk;
            SimulatedDisk.Image image = first.copy();
            if (kind == Forgetter.VOTER_ON_ITS_FIRST_MACHINE) {
                forgetter.kill();
                forgetter.disk = new SimulatedDisk(group.random.split());
                forgetter.disk.restore(image);
                forgetter.start();
                group.run(1000);
            }
            group.blocked.clear();
            group.isolate(2);
            group.run(1500);
            group.commit(3);
            group.run(kind.name().endsWith("KEEPERS") ? 15_000 : 0);
            forgetter.kill();
            first.restore(image);
            forgetter.disk = first;
            if (kind == Forgetter.PERMIT_HOLDER_AND_KEEPERS || kind == Forgetter.RESERVE_AND_KEEPERS) {
                group.permits.forget();
                group.machine(2).replica.wishes().setPermit(null);
            }
            group.blocked.clear();
            group.isolate(0);
            forgetter.start();
            group.run(30_000);
            if (group.machines.stream().anyMatch(Machine::hasLostCommits)) {
                return "a commit is lost";
            }
            String problem = forgetter.status().problem();
            group.blocked.clear();
            group.awaitHealth();
            group.checkEveryReplica();
            return problem;
        }
    }

    @Test
    void aVoterOnAnOldFolderWaits() {
        assertThat(new Story().apply(numberOf(Forgetter.VOTER_ON_AN_OLD_FOLDER)))
                .matches(WAITS);
    }

    @Test
    void aStoppedMachineThatIsPutBackLosesNoCommit() {
        Group group = Group.started(1, 3, LogTuning.TINY);

        group.commit(3);
        group.run(6000);
        Machine reverted = group.machine(1);
        reverted.kill();
        SimulatedDisk.Image disk = reverted.disk.copy();
        reverted.start();
        group.run(1500);
        group.isolate(2);
        group.run(1500);
        group.commit(3);

        reverted.kill();
        reverted.disk.restore(disk);
        group.blocked.clear();
        group.isolate(0);
        reverted.start();
        group.run(30_000);

        assertThat(group.machines).noneMatch(Machine::hasLostCommits);
    }

    @Test
    void aNodeThatHasRunElsewhereWaits() {
        assertThat(new Story().apply(numberOf(Forgetter.VOTER_ON_ITS_FIRST_MACHINE)))
                .matches(WAITS);
    }

    @Test
    void aVoterThatHadAPermitWaitsForTheReserve() throws ReflectiveOperationException {
        assertWaitsBecauseOf(
                Forgetter.PERMIT_HOLDER,
                new Ablation(
                        "dev.vatline.log.rejoin.Answers",
                        "withReserve",
                        code -> code.aload(1).areturn()));
    }

    @Test
    void aReserveWaitsForTheVoterThatHasThePermit() {
        assertThat(new Story().apply(numberOf(Forgetter.RESERVE))).matches(WAITS);
    }

    @Test
    void anOldDiskWaitsThoughTheKeepersHaveLostThePermit() throws ReflectiveOperationException {
        Ablation sameList = new Ablation(Permits.class.getName(), "beginAgain", code -> code.return_());

        assertWaitsBecauseOf(Forgetter.PERMIT_HOLDER_AND_KEEPERS, sameList);
        assertWaitsBecauseOf(Forgetter.RESERVE_AND_KEEPERS, sameList);
    }

    @Test
    void aRestartNeedsNoKeepersOnceTheLeaderHasHeardOfTheirNewList() {
        Group group = withOneInReserve();
        group.permits.forget();
        group.run(12_000);
        group.machine(1).losePower();
        group.machine(1).start();

        assertThat(group.commit(3)).isLessThan(5000);
    }

    @Test
    void aVoterThatRestartsJustAsTheReserveIsDroppedGoesOn() {
        Group group = withOneInReserve();
        Machine leader = group.leader();
        Machine follower = group.machine(1 - leader.id);
        group.blocked.add(List.of(follower.id, leader.id));
        group.keepsReserve = false;
        leader.readMap();
        group.run(300);
        leader.losePower();
        group.blocked.clear();
        leader.start();

        assertThat(group.commit(3)).isLessThan(10_000);
    }

    @Test
    void aVoterCannotBeOverriddenOnceTheOtherHasGoneOnWithTheReserve() {
        Group group = withOneInReserve();
        group.isolate(1);
        group.machine(2).start();
        group.run(10_000);
        group.commit(3);

        group.machine(1).replica.overrideGate();
        group.run(20_000);

        assertThat(group.machine(1).leadership).isNull();
    }

    @Test
    void theLastVoterCanBeOverriddenIfNoPermitWasGiven() {
        Group group = withOneInReserve();
        group.machine(0).destroy();
        group.run(10_000);

        group.await("an override", () -> group.machine(1).replica.overrideGate());

        assertThat(group.commit(3)).isLessThan(20_000);
    }

    @Test
    void aDeadLeaderLosesItsVoteOnceTheRepeatsOfItsPacketsHaveEnded() {
        Group group = Group.started(1, 3, LogTuning.TINY);
        group.duplication = 1;
        group.run(3000);
        Machine dead = group.leader();
        dead.losePower();
        group.awaitSilence(dead, 6000);
        Machine restarted = group.leader();
        restarted.losePower();
        restarted.start();

        assertThat(group.commit(3)).isLessThan(5000);
    }

    private static Group withOneInReserve() {
        Group group = Group.started(1, 3, LogTuning.TINY);
        group.keepsReserve = true;
        group.want(group.wanted);
        group.machine(2).losePower();
        group.run(6000);
        group.commit(3);
        return group;
    }

    private static void assertWaitsBecauseOf(Forgetter kind, Ablation withoutRule) throws ReflectiveOperationException {
        assertThat(new Story().apply(numberOf(kind))).matches(WAITS);
        assertThat(withoutRule.copyOf(Story.class).apply(numberOf(kind)))
                .containsAnyOf("a commit is lost", "the leader of term");
    }

    /** An ablated story has its own copy of the enum. */
    private static long numberOf(Forgetter kind) {
        return kind.ordinal();
    }
}
