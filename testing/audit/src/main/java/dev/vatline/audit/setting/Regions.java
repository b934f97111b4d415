package dev.vatline.audit.setting;

import dev.vatline.audit.check.Claim;
import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.Launcher;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.trial.RegionDrills;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.TokenDrill;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Three distant regions, which lose packets and each other while the program and the tokens change. */
final class Regions implements Setting {
    @Override
    public String name() {
        return "regions";
    }

    @Override
    public String shape() {
        return "--nodes 9";
    }

    @Override
    public void prepare(Stage stage, Random random) {
        RegionDrills.countTrips(stage);
        stage.cluster.control("set --delay 40 --jitter 5 --loss 1");
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        List<String> eu = faults.victims("eu");
        List<String> us = faults.victims("us");
        List<String> asia = faults.victims("asia");

        List<CompletableFuture<?>> upgrades = new ArrayList<>();
        faults.during("partition asia", () -> {
            CompletableFuture<?> begun = Waiting.start(stage.program::change);
            upgrades.add(begun);
            RegionDrills.expectService(stage, IntStream.range(0, 6));
            RegionDrills.expectSilence(stage, 6);
            // Longer than the ten seconds after which held connections are closed.
            Waiting.sleep(7000);
            stage.expect(Claim.UPGRADE_GUARDS, "whether an upgrade ended without a region", false, begun.isDone());
        });
        upgrades.forEach(CompletableFuture::join);

        TokenDrill token = new TokenDrill(stage, random);
        token.checkReach();
        token.checkRevocation(revoke -> faults.during("partition asia", revoke));

        Changes.whileChanging(stage, () -> faults.inflict(oneDiskOfEachGroup(stage.cluster, faults)));
        Changes.whileChanging(
                stage, () -> faults.inflict("partition eu us --one-way", "pause " + asia.get(1), "kill " + us.get(1)));
        stage.cluster.control("set --delay 40 --jitter 5 --loss 5");
        Changes.whileChanging(stage, () -> faults.inflict("kill us", "partition eu", "destroy " + eu.get(1)));

        Launcher.Reply reply = stage.program.offerUnfit();
        stage.expect(
                Claim.UPGRADE_GUARDS,
                "whether refused: " + reply,
                true,
                reply.output().contains("UpgradeRefused"));
    }

    /** Wipes a node in each region. Just one is a keeper, since the map too has only three replicas. */
    private static List<Fault> oneDiskOfEachGroup(Cluster cluster, Faults faults) {
        List<String> keepers = faults.shuffled(cluster.keepers());
        String keeper = keepers.getFirst();
        return cluster.regions().stream()
                .map(faults::victims)
                .map(nodes -> nodes.contains(keeper)
                        ? keeper
                        : nodes.stream()
                                .filter(node -> !keepers.contains(node))
                                .findFirst()
                                .orElseThrow())
                .map(node -> Fault.of(cluster, "destroy " + node))
                .toList();
    }
}
