package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.Packets;
import dev.vatline.oracle.Ablation;
import dev.vatline.simulator.consensus.CommitCheck;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Cuts and elections leave three logs unequal. One replica then loses its checkpoint and another its disk, and loans are lost,
 * repeated and late among restarts. An override must lose nothing. Set {@code -Dlending.seeds=FROM-TO} for more.
 */
final class LendingStormTest {
    /** A log is kept for long enough to reach any replica that is behind here. */
    private static final LogTuning TUNING = new LogTuning(16 << 10, 16 << 10, 32 << 10, 1 << 20, 1 << 10);

    /** Runs a seed, and says what went wrong or nothing. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            try {
                run(seed);
                return "";
            } catch (RuntimeException | AssertionError e) {
                return "seed " + seed + ": " + e;
            }
        }
    }

    @Test
    void whatOnlyTheDamagedLogHasIsKept() {
        String[] range = System.getProperty("lending.seeds", "0-150").split("-", -1);
        List<String> symptoms = LongStream.range(Long.parseLong(range[0]), Long.parseLong(range[1]))
                .parallel()
                .mapToObj(new Symptom())
                .filter(symptom -> !symptom.isEmpty())
                .toList();
        assertThat(symptoms).isEmpty();
    }

    @Test
    void theDamagedLogIsNotTrimmedAsTheThirdLosesItsVote() {
        run(12_063);
    }

    @Test
    void aLogThatIsTrimmedAtTheThirdsLastCommitStillMeetsIt() {
        run(3731);
    }

    @Test
    void aReplicaThatLendsNothingWouldBeFound() throws ReflectiveOperationException {
        Ablation fault = new Ablation(
                "dev.vatline.log.Lender", "mayBorrow", code -> code.iconst_0().ireturn());

        assertThat(LongStream.range(0, 500)
                        .mapToObj(fault.copyOf(Symptom.class))
                        .anyMatch(symptom -> symptom.contains("a commit is lost")))
                .isTrue();
    }

    private static void run(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Group group = Group.started(seed, 3, TUNING);
        CommitCheck commits = new CommitCheck();
        group.tap = (_, packet) -> commits.sent(Packets.decode(packet));
        group.ledger.valueBytes = 4000;
        group.commit(150);
        group.ledger.valueBytes = 100;
        group.commit(2);
        for (int cut = random.nextInt(1, 5); cut > 0; cut--) {
            group.blocked.clear();
            group.isolate(random.nextInt(3));
            load(group, random.nextInt(2500));
        }

        int damaged = random.nextInt(3);
        Machine emptied = group.machine((damaged + random.nextInt(1, 3)) % 3);
        emptied.destroy();
        group.machine(damaged).loseCheckpoint();
        group.machine(damaged).start();
        emptied.start();
        group.blocked.clear();
        group.loss = random.nextDouble(0.3);
        group.duplication = random.nextDouble(0.5);
        group.late.add(random.nextInt(6));
        for (int restart = random.nextInt(4); restart > 0; restart--) {
            load(group, random.nextInt(1500));
            Machine machine = group.machine(random.nextInt(3));
            machine.losePower();
            machine.start();
        }

        group.loss = 0;
        group.late.clear();
        load(group, 8000);
        group.wanted.forEach(id -> group.machine(id).replica.overrideGate());
        group.awaitHealth();
        group.checkEveryReplica();
    }

    private static void load(Group group, int millis) {
        for (int passed = 0; passed < millis; passed += 50) {
            group.machines.forEach(Machine::write);
            group.run(50);
        }
    }
}
