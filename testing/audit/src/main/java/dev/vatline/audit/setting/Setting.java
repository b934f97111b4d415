package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.trial.ClientTrials;
import dev.vatline.audit.trial.LargeValueTrial;
import dev.vatline.audit.trial.OrderTrial;
import dev.vatline.audit.trial.RingTrial;
import dev.vatline.audit.trial.RunawayTrial;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Trial;
import dev.vatline.audit.trial.UpgradeTrial;
import dev.vatline.audit.trial.VatTrials;
import dev.vatline.audit.trial.WebTrials;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** A kind of cluster, and what is done to it while trials run. */
interface Setting {
    String name();

    /** The options of {@code cluster up}. */
    String shape();

    /** The folder whose {@code vatline} founds the cluster. */
    default Path founder(Path checkout) {
        return checkout;
    }

    /** What its program has beyond the others'. */
    default List<Class<?>> ownClasses() {
        return List.of();
    }

    default boolean runsUnasked() {
        return true;
    }

    /** It matters only where replicas are spread. */
    default boolean runsAhead() {
        return true;
    }

    /** So low that small floods overload it. */
    default String limits() {
        return """
                [limits]
                soft = "32KiB"
                hard = "%dKiB"
                slowest_per_second = "128KiB"
                """.formatted(Stage.HARD_CAP_BYTES / 1024);
    }

    /** Whether idempotency keys expire soon enough for the audit to wait for empty tables. */
    default boolean forgetsKeys() {
        return true;
    }

    /** Whether a line of a node's log is an error that this setting's faults must cause. */
    default boolean isDue(String error) {
        return false;
    }

    /** Each runs over and over, on a thread of its own. */
    default List<Trial> trials() {
        List<Trial> trials = new ArrayList<>(Collections.nCopies(16, OrderTrial::run));
        trials.addAll(Collections.nCopies(3, VatTrials::flood));
        trials.addAll(List.of(VatTrials::failures, VatTrials::money, VatTrials::timers));
        trials.addAll(List.of(ClientTrials::keys, ClientTrials::saved, ClientTrials::cut, ClientTrials::inbox));
        trials.addAll(List.of(ClientTrials::together, ClientTrials::callbacks, RunawayTrial::run));
        trials.add(new LargeValueTrial(400 * 1024));
        trials.addAll(Collections.nCopies(3, RingTrial::run));
        trials.addAll(Collections.nCopies(2, UpgradeTrial::run));
        trials.addAll(Collections.nCopies(2, WebTrials::posts));
        trials.addAll(Collections.nCopies(3, WebTrials::javaScript));
        return trials;
    }

    /** What is done before the trials begin. */
    default void prepare(Stage stage, Random random) {}

    void play(Stage stage, Faults faults, Random random);

    /** What is done once the trials have ended. */
    default void conclude(Stage stage) {}
}
