package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.Launcher;
import dev.vatline.audit.trial.ReleaseDrill;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Trial;
import java.util.List;
import java.util.Random;

/** A cluster goes halfway to a made-up next release, goes back, and then goes all the way. The audit's own clients stay on this one. */
final class Rolling implements Setting {
    @Override
    public String name() {
        return "rolling";
    }

    @Override
    public String shape() {
        return "--nodes 3 --kernels-per-node 2";
    }

    @Override
    public List<Trial> trials() {
        return Moves.withMoves(Setting.super.trials());
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        Launcher old = stage.cluster.launcher;
        Launcher next = stage.cluster.buildRelease("next");
        Launcher afterNext = stage.cluster.buildRelease("after-next", "--after-next");
        ReleaseDrill drill = new ReleaseDrill(stage, faults);
        List<String> nodes = faults.victims("eu");

        drill.restart("stop", nodes.get(0), next);
        drill.restart("stop", nodes.get(1), next);
        drill.expectNoRaise(old, 8, "run a release without version 8: " + nodes.get(2));
        drill.restart("destroy", nodes.get(2), old);

        drill.restart("kill", nodes.get(1), old);
        drill.expectRefused(nodes.get(0), afterNext, "Upgrade one release at a time");
        drill.start(nodes.get(0), old);
        drill.expectRefusedWhenEmpty(nodes.get(2), afterNext, "Upgrade one release at a time");

        drill.start(nodes.get(2), next);
        drill.restart("kill", nodes.get(0), next);
        drill.restart("stop", nodes.get(1), next);
        stage.cluster.control("kill " + nodes.get(2));
        drill.expectNoRaise(next, 8, "do not answer");
        drill.start(nodes.get(2), next);
        drill.expectNewForms(false);

        faults.say("raise the cluster's version");
        next.run("cluster-version", "--raise-to", 8, "--wait", 0);
        stage.cluster.node(nodes.get(0)).process().orElseThrow().destroyForcibly();
        drill.restart("kill", nodes.get(0), next);
        old.run("cluster-version", "--raise-to", 8);
        drill.expectRefused(nodes.get(1), old, "Run a later release");
        drill.expectRefusedWhenEmpty(nodes.get(1), old, "Run a later release");
        drill.start(nodes.get(1), next);

        drill.expectNewForms(true);
    }
}
