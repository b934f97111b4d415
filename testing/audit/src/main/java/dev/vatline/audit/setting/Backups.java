package dev.vatline.audit.setting;

import dev.vatline.audit.check.Claim;
import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.trial.BackupDrill;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.TokenDrill;
import dev.vatline.audit.trial.Trial;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Backups of two busy regions, in calm and in trouble. Each that completes is restored. */
final class Backups implements Setting {
    private final List<BackupDrill> complete = new ArrayList<>();

    @Override
    public String name() {
        return "backup";
    }

    @Override
    public String shape() {
        return "--nodes 6 --regions 2 --delay 40 --jitter 5 --loss 1";
    }

    @Override
    public boolean forgetsKeys() {
        return false;
    }

    @Override
    public List<Trial> trials() {
        return Moves.withMoves(Setting.super.trials());
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        Changes.whileChanging(stage, () -> takeBackups(stage, faults, random));
    }

    private void takeBackups(Stage stage, Faults faults, Random random) {
        new TokenDrill(stage, random).checkReach();

        // The links between the regions are full, and their two ends are far apart.
        BackupDrill afterPartition = new BackupDrill(stage, random);
        Fault partition = Fault.of(stage.cluster, "partition eu us");
        faults.begin(partition);
        Waiting.sleep(2000);
        CompletableFuture<Boolean> isComplete = Waiting.begin(afterPartition::backUp);
        Waiting.sleep(2000);
        faults.end(partition);
        finish(faults, afterPartition, isComplete.join());

        BackupDrill duringKill = new BackupDrill(stage, random);
        Fault kill = Fault.suddenKill(stage.cluster, faults.victims("us").getFirst());
        isComplete = Waiting.begin(duringKill::backUp);
        Waiting.sleep(random.nextInt(1000));
        faults.begin(kill);
        isComplete.join();
        faults.end(kill);
        finish(faults, duringKill, isComplete.join());

        BackupDrill withoutRegion = new BackupDrill(stage, random);
        faults.during(
                "kill us",
                () -> stage.expect(
                        Claim.BACKUP_FAILURE, "whether it completed without a region", false, withoutRegion.backUp()));
        // The manual says to run it again, since any change of leader fails it.
        finish(faults, withoutRegion, IntStream.range(0, 3).anyMatch(_ -> withoutRegion.backUp()));
    }

    @Override
    public void conclude(Stage stage) {
        for (BackupDrill drill : complete) {
            Cluster restored = drill.finishInRestoredCluster();
            Run.checkLogs(restored, this, stage.verdict);
            restored.stop(stage.verdict.violated().isEmpty());
            drill.checkDamageIsFound();
        }
    }

    private void finish(Faults faults, BackupDrill drill, boolean isComplete) {
        faults.say(isComplete ? "a backup is complete" : "a backup failed");
        faults.recover();
        drill.finishInOldCluster();
        if (isComplete) {
            complete.add(drill);
        }
    }
}
