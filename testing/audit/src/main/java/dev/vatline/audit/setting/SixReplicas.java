package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.Node;
import dev.vatline.audit.cluster.OldDisks;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.trial.RegionDrills;
import dev.vatline.audit.trial.Stage;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;

/** Every node holds every kernel and the map. All must serve with no operator, while the machines that a fault took stay off. */
final class SixReplicas implements Setting {
    /** A power cut here kills every process at once. */
    private enum Calamity {
        AN_OUTAGE_AND_THEN_A_LOSS,
        A_LOSS_AND_THEN_A_RESTART,
        A_RESTART_DURING_A_PAUSE,
        A_POWER_CUT_THAT_KILLS_ONE,
        A_POWER_CUT_THAT_KILLS_TWO,
        A_POWER_CUT_THAT_KILLS_ONE_BESIDE_AN_OLD_DISK,
        TWO_DESTROYED_MACHINES,
        TWO_LOST_DISKS_WHILE_A_THIRD_LAGS,
        TWO_OLD_DISKS_WHILE_A_THIRD_LAGS,
        A_DESTROYED_REGION,
        A_DESTROYED_REGION_AND_A_RESTART,
        A_POWER_CUT_THAT_KILLS_A_REGION
    }

    @Override
    public String name() {
        return "six";
    }

    @Override
    public String shape() {
        return "--nodes 6 --regions 3 --spread --replicas 6 --kernels-per-node 1 --delay 40 --jitter 5";
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        int tokens = 0;
        for (Calamity calamity : faults.shuffled(List.of(Calamity.values()))) {
            Victims victims = new Victims(stage.cluster, faults.shuffled(stage.cluster.members()));
            Waiting.sleep(2000);
            faults.say(calamity.name().toLowerCase(Locale.ROOT).replace('_', ' ') + ", in the order " + victims.names);
            victims.strike(calamity);
            faults.say("the fault is complete");
            RegionDrills.expectService(stage, IntStream.range(0, stage.cluster.kernels()));
            faults.say("every kernel was asked");
            // The command fails unless the map commits the token.
            tokens++;
            stage.cluster.createToken("after-" + tokens, "nobody", "none");
            victims.mend();
            faults.recover();
        }
    }

    /** The nodes, in the order in which one fault takes them. */
    private static final class Victims {
        private final Cluster cluster;
        private final List<String> names;
        private final List<String> firstRegion;
        private final List<String> otherRegions;

        Victims(Cluster cluster, List<Node> nodes) {
            this.cluster = cluster;
            names = nodes.stream().map(Node::name).toList();
            firstRegion = nodes.stream()
                    .filter(node -> node.region().equals(nodes.getFirst().region()))
                    .map(Node::name)
                    .toList();
            otherRegions = allBut(firstRegion);
        }

        void strike(Calamity calamity) {
            List<String> first = names.subList(0, 1);
            List<String> second = names.subList(1, 2);
            List<String> third = names.subList(2, 3);
            List<String> two = names.subList(0, 2);
            switch (calamity) {
                case AN_OUTAGE_AND_THEN_A_LOSS -> {
                    control("kill", first);
                    Waiting.sleep(5000);
                    control("destroy", second);
                    control("restart", first);
                }
                case A_LOSS_AND_THEN_A_RESTART -> {
                    control("destroy", first);
                    bounce(second);
                }
                case A_RESTART_DURING_A_PAUSE -> {
                    control("pause", first);
                    Waiting.sleep(9000);
                    bounce(second);
                }
                case A_POWER_CUT_THAT_KILLS_ONE -> cutPower(first);
                case A_POWER_CUT_THAT_KILLS_TWO -> cutPower(two);
                case A_POWER_CUT_THAT_KILLS_ONE_BESIDE_AN_OLD_DISK -> {
                    OldDisks old = OldDisks.copy(cluster, second);
                    Waiting.sleep(2000);
                    control("kill", names);
                    old.putBack();
                    restartWithout(first);
                }
                case TWO_DESTROYED_MACHINES -> control("destroy", two);
                case TWO_LOST_DISKS_WHILE_A_THIRD_LAGS -> {
                    control("kill", third);
                    Waiting.sleep(3000);
                    control("destroy", two);
                    control("restart", names.subList(0, 3));
                }
                case TWO_OLD_DISKS_WHILE_A_THIRD_LAGS -> {
                    OldDisks old = OldDisks.copy(cluster, two);
                    control("kill", third);
                    Waiting.sleep(3000);
                    old.putBack();
                    control("restart", names.subList(0, 3));
                }
                case A_DESTROYED_REGION -> control("destroy", firstRegion);
                case A_DESTROYED_REGION_AND_A_RESTART -> {
                    control("destroy", firstRegion);
                    bounce(otherRegions.subList(0, 1));
                }
                case A_POWER_CUT_THAT_KILLS_A_REGION -> cutPower(firstRegion);
            }
        }

        /** Machines that were lost come back empty. */
        void mend() {
            List<String> off = names.stream()
                    .filter(name -> cluster.node(name).process().isEmpty())
                    .toList();
            control("resume", allBut(off));
            if (!off.isEmpty()) {
                control("restart", off);
            }
        }

        private void cutPower(List<String> dying) {
            control("kill", names);
            restartWithout(dying);
        }

        private void restartWithout(List<String> dying) {
            control("destroy", dying);
            control("restart", allBut(dying));
        }

        private void bounce(List<String> nodes) {
            control("kill", nodes);
            control("restart", nodes);
        }

        private List<String> allBut(List<String> nodes) {
            return names.stream().filter(name -> !nodes.contains(name)).toList();
        }

        private void control(String command, List<String> nodes) {
            cluster.control(command + " " + String.join(" ", nodes));
        }
    }
}
