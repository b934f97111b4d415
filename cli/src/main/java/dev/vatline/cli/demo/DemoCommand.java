package dev.vatline.cli.demo;

import dev.vatline.cli.Usage;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.platform.inject.Conditions;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code vatline demo}. */
@Command(
        name = "demo",
        description =
                "Start nine nodes in three regions, settle payments across them, destroy a region, and check it all.")
public final class DemoCommand implements Callable<Integer> {
    private static final int NODES = 9;
    private static final int MOST_CHAINS = 100;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    @Option(names = "--chains", paramLabel = "N", description = "How many ten-hop chains to time.")
    private int chains = 5;

    @Override
    public Integer call() {
        Usage.require(command, chains >= 1 && chains <= MOST_CHAINS, "--chains must be from 1 to " + MOST_CHAINS);
        Narrator narrator = new Narrator(command.commandLine().getOut());
        narrator.chapter("A cluster");
        narrator.say(
                "Starting %d node processes, with TLS, real disks and a replica of everything in each region...",
                NODES);
        Stopwatch start = Stopwatch.start();
        ClusterPlan plan =
                ClusterPlan.of(NODES).spread(true).conditions(Conditions.NONE.withDelayMillis(Site.DELAY_MILLIS));
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            introduce(cluster, start, narrator);
            // Aborting never waits, as closing would for a cluster that has failed.
            Client client = Client.connect(cluster.clientOptions(Site.CLIENT_REGION));
            try {
                Exchange exchange = new Exchange(cluster, client);
                new Payments(exchange, narrator).run();
                new Chains(exchange, narrator).run(chains);
                new RegionLoss(exchange, narrator).run();
                new Audit(exchange, narrator).run();
            } finally {
                client.abort();
            }
        }
        narrator.conclude(
                "All %d checks passed in %.0f s. The cluster is stopped.", narrator.checks(), start.seconds());
        return 0;
    }

    private static void introduce(LocalCluster cluster, Stopwatch start, Narrator narrator) {
        for (String region : cluster.regions()) {
            narrator.say(
                    "  %-5s %s",
                    region,
                    cluster.nodesIn(region).stream()
                            .map(node -> node.name() + " (pid "
                                    + node.process().orElseThrow().pid() + ")")
                            .map("%-22s"::formatted)
                            .collect(Collectors.joining())
                            .strip());
        }
        narrator.say(
                "Serving after %.1f s. Regions are %d ms apart, one way. This client is in %s.",
                start.seconds(), Site.DELAY_MILLIS, Site.CLIENT_REGION);
    }
}
