package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.Launcher;
import dev.vatline.audit.trial.ReleaseDrill;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Trial;
import dev.vatline.audit.trial.UpgradeTrial;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The real last release founds a cluster. It goes halfway to this checkout and back, all the way and back, and all the way again, and
 * its version is raised. The audit's clients and workers run on the last release's jars throughout.
 */
final class LastRelease implements Setting {
    static final String NAME = "last-release";

    private final Services services = new Services();
    private final Path home;

    LastRelease(Path home) {
        this.home = home;
    }

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public String shape() {
        return "--nodes 3 --kernels-per-node 2";
    }

    @Override
    public Path founder(Path checkout) {
        return home;
    }

    @Override
    public boolean runsUnasked() {
        return false;
    }

    @Override
    public List<Trial> trials() {
        List<Trial> trials = new ArrayList<>(Moves.withMoves(Setting.super.trials()));
        trials.addAll(Services.callers(4));
        return trials;
    }

    @Override
    public void prepare(Stage stage, Random random) {
        services.prepare(stage, random);
        stage.cluster.members().forEach(stage.cluster.thisRelease()::check);
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        Launcher commands = stage.cluster.launcher;
        Launcher old = stage.cluster.releaseIn(home);
        Launcher next = stage.cluster.thisRelease();
        int raised = stage.cluster.status().required("cluster_version").asInt() + 1;
        ReleaseDrill drill = new ReleaseDrill(stage, faults);
        List<String> nodes = faults.victims("eu");

        Changes.whileChanging(stage, () -> {
            drill.restart("stop", nodes.get(0), next);
            commands.switchTo(next);
            drill.restart("kill", nodes.get(1), next);
            drill.expectNoRaise(next, raised, "run a release without version " + raised + ": " + nodes.get(2));
            drill.restart("destroy", nodes.get(2), old);
        });

        faults.say("kill every node of the mixed cluster, and then change its map");
        stage.cluster.control("kill eu");
        nodes.subList(0, 2).forEach(name -> next.start(stage.cluster.node(name)));
        drill.start(nodes.get(2), old);
        stage.cluster.createToken("mixed", "mixed", "mixed");

        Changes.whileChanging(stage, () -> {
            drill.restart("kill", nodes.get(0), old);
            drill.restart("stop", nodes.get(1), old);
            commands.switchTo(old);
            commands.run("token", "revoke", "mixed");
            restartAll(drill, next);
        });

        faults.say("upgrade and roll back on new nodes alone, and go back with calls that wait out the rollback");
        UpgradeTrial.outliveRollback(stage, random, () -> restartAll(drill, old));

        Changes.whileChanging(stage, () -> {
            restartAll(drill, next);
            commands.switchTo(next);
        });
        Changes.whileChanging(stage, () -> {
            faults.say("raise the cluster's version");
            next.run("cluster-version", "--raise-to", raised, "--wait", 0);
            stage.cluster.node(nodes.get(0)).process().orElseThrow().destroyForcibly();
            drill.restart("kill", nodes.get(0), next);
            next.run("cluster-version", "--raise-to", raised);
            drill.expectRefused(nodes.get(1), old, "Run a later release");
            drill.start(nodes.get(1), next);
        });
        UpgradeTrial.outliveRollback(stage, random, () -> drill.restart("kill", nodes.get(2), next));
    }

    @Override
    public void conclude(Stage stage) {
        services.conclude(stage);
    }

    /** The endpoint is down for one handover, so that calls rest between attempts as their kernel changes release. */
    private void restartAll(ReleaseDrill drill, Launcher release) {
        List<String> nodes = drill.faults().victims("eu");
        drill.restart("stop", nodes.get(0), release);
        drill.restart("kill", nodes.get(1), release);
        release.check(drill.stage().cluster.node(nodes.get(2)));
        Fault outage = services.endpointsDeath();
        drill.faults().begin(outage);
        drill.stage().cluster.control("stop " + nodes.get(2));
        drill.faults().end(outage);
        drill.start(nodes.get(2), release);
    }
}
