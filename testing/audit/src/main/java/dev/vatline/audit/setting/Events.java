package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.trial.EventTrial;
import dev.vatline.audit.trial.OrderTrial;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Subscribers;
import dev.vatline.audit.trial.Trial;
import dev.vatline.audit.trial.UpgradeTrial;
import dev.vatline.audit.versions.Books;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Vats emit and are recorded, while they move, their program changes, and the nodes are killed. */
final class Events implements Setting {
    private @Nullable Subscribers subscribers;
    private @Nullable EventTrial trial;

    @Override
    public String name() {
        return "events";
    }

    @Override
    public String shape() {
        return "--nodes 3";
    }

    @Override
    public List<Class<?>> ownClasses() {
        return List.of(Books.class);
    }

    /** Stories stay for at least a day, so the tables never empty. */
    @Override
    public boolean forgetsKeys() {
        return false;
    }

    @Override
    public void prepare(Stage stage, Random random) {
        subscribers = new Subscribers(stage, random);
        trial = new EventTrial(stage, subscribers);
    }

    @Override
    public List<Trial> trials() {
        List<Trial> trials = new ArrayList<>(Collections.nCopies(4, Objects.requireNonNull(trial)));
        trials.addAll(List.of(OrderTrial::run, UpgradeTrial::run));
        return trials;
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        Objects.requireNonNull(trial).checkNarrowToken(stage, random);
        List<String> nodes = faults.victims("eu");
        Changes.whileChanging(stage, () -> {
            nodes.forEach(node -> faults.inflict(List.of(Fault.suddenKill(stage.cluster, node))));
            faults.inflict("destroy " + nodes.getFirst());
            faults.inflict("pause " + nodes.getLast());
        });
        faults.inflict("kill eu");
    }

    @Override
    public void conclude(Stage stage) {
        Objects.requireNonNull(subscribers).finish();
    }
}
