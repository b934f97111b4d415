package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk hangs, and its process goes on. Two other replicas that are up, whole and in touch must commit. */
final class HungDiskTest {
    private final Group group = Group.started(1, 3, LogTuning.TINY);
    private final List<Machine> all = group.machines.subList(0, 3);
    private final Machine third = group.machine(2);

    /** The leader must not remove the sound voter, since that change could never commit. */
    @ParameterizedTest
    @CsvSource({"0, 0", "20, 0", "20, 60000"})
    void aSoundVoterIsSilentForFourSeconds(int batches, int millis) {
        hangThird(batches, millis);
        group.machine(1).process.pause();
        group.run(4_000);
        group.machine(1).process.resume();

        assertThat(group.commit(1)).isLessThan(5_000);
    }

    @ParameterizedTest
    @CsvSource({"0, 20, 0", "1, 20, 0", "0, 20, 60000", "1, 20, 60000"})
    void aSoundVoterRestarts(int restarted, int batches, int millis) {
        hangThird(batches, millis);
        group.machine(restarted).kill();
        group.machine(restarted).start();

        assertThat(group.commit(1)).isLessThan(5_000);
    }

    @Test
    void aReplicaWithAHungDiskLosesItsVoteUntilTheDiskAnswers() {
        setSyncSeconds(third, 30);
        group.commit(20);
        third.disk.setSyncNanos(200_000, 1_000_000);
        group.run(10_000);
        assertThat(group.leader().status().voters()).containsExactly(0, 1);

        group.awaitHealth();
        group.checkEveryReplica();
    }

    @Test
    void anElectionAfterAStallOfEveryDiskTakesNoLongerForIt() {
        all.forEach(machine -> setSyncSeconds(machine, 120));
        group.leader().write();
        group.run(300);
        all.forEach(machine -> machine.disk.setSyncNanos(200_000, 1_000_000));
        group.run(110_000);

        // The network is out for the last seconds of the stall, and a little longer.
        all.forEach(machine -> group.isolate(machine.id));
        group.run(12_000);
        group.blocked.clear();
        assertThat(group.commit(1)).isLessThan(5_000);
    }

    @Test
    void disksThatAreAllSlowStillElectALeader() {
        all.forEach(machine -> setSyncSeconds(machine, 1));
        group.commit(3);
        group.leader().kill();

        group.commit(3);
    }

    /** An idle leader learns of it only from the empty batch that comes before a silent voter's removal. */
    @Test
    void theLeadersOwnDiskHangsAndASoundVoterIsSilentForFiveSeconds() {
        group.run(2000);
        hang(group.leader());
        third.process.pause();
        group.run(5_000);
        third.process.resume();

        assertThat(group.commit(1)).isLessThan(10_000);
    }

    /** Some of these moments find a change of members that the leader cannot commit. */
    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 200, 250, 300, 350, 400})
    void theLeadersOwnDiskHangsDuringAMoveAndASoundVoterRestarts(int millis) {
        group.run(2000);
        group.machine(3).start();
        group.want(List.of(0, 1, 3));
        group.run(millis);
        hang(group.leader());
        group.machine(1).kill();
        group.run(1000);
        group.machine(1).start();

        assertThat(group.commit(1)).isLessThan(10_000);
    }

    @Test
    void aDiskHangsJustAsItsReplicaIsElected() {
        Machine first = group.leader();
        first.replica.standAgain();
        group.run(0);
        group.stepUntil("its vote", () -> group.machine(1).replica.term() == first.replica.term());
        hang(first);

        assertThat(group.commit(1)).isLessThan(10_000);
    }

    private static void hang(Machine machine) {
        setSyncSeconds(machine, TimeUnit.DAYS.toSeconds(1));
    }

    private void hangThird(int batches, int millis) {
        group.run(2000);
        hang(third);
        group.commit(batches);
        group.run(millis);
    }

    private static void setSyncSeconds(Machine machine, long seconds) {
        machine.disk.setSyncNanos(TimeUnit.SECONDS.toNanos(seconds), TimeUnit.SECONDS.toNanos(seconds));
    }
}
