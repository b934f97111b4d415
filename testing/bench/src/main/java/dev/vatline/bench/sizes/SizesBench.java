package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Nodes;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Times all that users call besides chains and small calls between vats, each case on a new cluster. */
public final class SizesBench {
    private static final int NODES = 3;
    private static final int HEAP_MEBIBYTES = 2048;

    /** What can be timed. Its name starts the keys of its figures. */
    public enum Case {
        CLIENT(ClientCase::run),
        VALUES(ValuesCase::run),
        TABLE(TableCase::run),
        COLD(ColdCase::run),
        TIMERS(TimersCase::run),
        HOLDERS(HoldersCase::run),
        VATS(VatsCase::run),
        RETIRE(RetireCase::run),
        TOPICS(TopicsCase::run),
        DEPLOY(DeployCase::run),
        RESTART(RestartCase::run),
        PIPELINE(PipelineCase::run),
        SOCKET(SocketCase::run),
        POST(PostCase::run),
        ACCOUNTS(AccountsCase::run);

        @SuppressWarnings("ImmutableEnumChecker") // Each is a static method.
        private final Consumer<Trial> work;

        Case(Consumer<Trial> work) {
            this.work = work;
        }

        /** Those that take three nodes, and leave them as they were. */
        public static List<Case> usual() {
            return Stream.of(values()).filter(each -> each != ACCOUNTS).toList();
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * What to run.
     *
     * @param scale multiplies each case's usual size
     * @param warmUps how often a case runs before it is timed, at its usual size at most. Those answers are checked too.
     */
    public record Settings(List<Case> cases, double scale, int warmUps, int replicas, long seed) {}

    private SizesBench() {}

    public static Figures run(Settings settings, List<String> javaOptions, Consumer<String> progress) {
        Figures figures = new Figures();
        for (Case chosen : settings.cases) {
            ClusterPlan plan = ClusterPlan.of(chosen == Case.ACCOUNTS ? AccountsCase.NODES : NODES)
                    .regions(List.of("eu"))
                    .replicas(settings.replicas)
                    .heapMebibytes(HEAP_MEBIBYTES)
                    .javaOptions(javaOptions);
            progress.accept(chosen + ": starting " + plan.describe());
            try (LocalCluster cluster = LocalCluster.start(plan)) {
                runOn(cluster, chosen, settings, figures, progress);
            }
        }
        return figures;
    }

    /** Runs a case on a cluster in {@code eu}. The last round's figures replace the others'. */
    public static void runOn(
            LocalCluster cluster, Case chosen, Settings settings, Figures figures, Consumer<String> progress) {
        // A drained node does not come back, so that case has one round.
        int warmUps = chosen == Case.ACCOUNTS ? 0 : settings.warmUps;
        for (int round = 0; round <= warmUps; round++) {
            double scale = round == warmUps ? settings.scale : Math.min(1, settings.scale);
            try (Client client = Client.connect(cluster.clientOptions("eu").onKernel(0))) {
                BENCH.deploy(client);
                run(chosen, new Trial(chosen, round, scale, settings.seed, cluster, client, figures, progress));
            }
            Nodes.checkAtRest(cluster, figures);
        }
    }

    private static void run(Case chosen, Trial trial) {
        if (chosen == Case.RESTART || chosen == Case.ACCOUNTS) {
            chosen.work.accept(trial);
            return;
        }
        Nodes.whileAlive(trial.cluster(), trial.client(), () -> {
            chosen.work.accept(trial);
            return trial.figures();
        });
    }
}
