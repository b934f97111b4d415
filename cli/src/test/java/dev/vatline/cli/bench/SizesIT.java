package dev.vatline.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.sizes.SizesBench;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs every case of {@code bench sizes}, small, and the usual ones on one shared cluster. It checks answers, and not speed. */
@Timeout(300)
class SizesIT {
    @Test
    void everyCaseGivesFiguresAndRightAnswers() {
        var settings = new SizesBench.Settings(SizesBench.Case.usual(), 0.005, 0, 1, 1);
        Figures figures = new Figures();

        try (LocalCluster cluster =
                LocalCluster.start(ClusterPlan.of(3).regions(1).replicas(1))) {
            settings.cases().forEach(each -> SizesBench.runOn(cluster, each, settings, figures, _ -> {}));
        }

        assertThat(figures.wrong()).isEmpty();
        settings.cases().forEach(each -> assertThat(figures.toJson()).contains("\"" + each + "_"));
    }

    @Test
    void accountsKeepTheirTotalsThroughAKillAndADrain() {
        var settings = new SizesBench.Settings(List.of(SizesBench.Case.ACCOUNTS), 0.004, 0, 3, 1);
        Figures figures = new Figures();

        try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(4).regions(1))) {
            SizesBench.runOn(cluster, SizesBench.Case.ACCOUNTS, settings, figures, _ -> {});
        }

        assertThat(figures.wrong()).isEmpty();
        assertThat(figures.get("accounts_drain_vats")).isPositive();
        assertThat(figures.get("accounts_drain_deposits")).isPositive();
    }
}
