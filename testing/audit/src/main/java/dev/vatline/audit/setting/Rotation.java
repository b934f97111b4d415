package dev.vatline.audit.setting;

import dev.vatline.audit.check.Claim;
import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Disk;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.Launcher;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.trial.Stage;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/** The cluster's authority is replaced by the manual's three steps. Only one node restarts, and the clients keep running. */
final class Rotation implements Setting {
    @Override
    public String name() {
        return "rotation";
    }

    @Override
    public String shape() {
        return "--nodes 3 --kernels-per-node 2";
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        Cluster cluster = stage.cluster;
        Path next = cluster.folder().resolve("next");
        Path old = next.resolve("old.pem");
        List<String> nodes = faults.victims("eu");
        cluster.launcher.run(
                "authority", "create", next, nodes.get(0), nodes.get(1), nodes.get(2), "--host", "127.0.0.1");
        Disk.write(old, Disk.read(cluster.authority()));
        Waiting.sleep(5000);

        faults.say("trust both authorities");
        Disk.write(next.resolve("both.pem"), Disk.read(old) + Disk.read(next.resolve("authority.pem")));
        Disk.move(next.resolve("both.pem"), cluster.authority());
        awaitStatus(stage, "on eu-1, eu-2, eu-3, the certificate is from");

        for (String name : nodes) {
            faults.say("replace the certificate of " + name);
            Disk.move(next.resolve(name + ".pem"), cluster.node(name).folder());
            awaitStatus(stage, "on " + name + ", the certificate files have changed, and are not in use");
            Disk.move(next.resolve(name + ".key"), cluster.node(name).folder());
            faults.inflict("kill " + nodes.get(1));
        }

        faults.say("drop the old authority");
        Disk.move(next.resolve("authority.pem"), cluster.authority());
        Waiting.poll(
                500,
                () -> cluster.status().toString(),
                status -> status.contains("notices") && !status.contains("Trusted:"));
        faults.recover();
        faults.inflict("kill " + nodes.get(1));
        Launcher.Reply stale = cluster.launcher.ask("programs", "--authority", old);
        stage.expect(
                Claim.ROTATION,
                "whether the old authority is of no use in " + stale,
                true,
                stale.output().contains("not from this cluster's authority"));
    }

    private static void awaitStatus(Stage stage, String words) {
        Waiting.poll(500, () -> stage.cluster.status().toString(), status -> status.contains(words));
        stage.verdict.saw(Claim.ROTATION);
    }
}
