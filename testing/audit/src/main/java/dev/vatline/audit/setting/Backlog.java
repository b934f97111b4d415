package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.trial.BacklogDrill;
import dev.vatline.audit.trial.OrderTrial;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Trial;
import dev.vatline.audit.trial.VatTrials;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** More is held than a node's heap could take, under the default limits. Nodes fail as it grows, waits and drains. */
final class Backlog implements Setting {
    @Override
    public String name() {
        return "backlog";
    }

    @Override
    public String shape() {
        return "--nodes 3 --heap 256";
    }

    @Override
    public String limits() {
        return "";
    }

    @Override
    public List<Trial> trials() {
        return List.of(OrderTrial::run, OrderTrial::run, VatTrials::money, VatTrials::timers);
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        List<String> nodes = faults.victims("eu");
        // Six of 63 MiB each, and 150,000 small ones. All wait in the kernel of the client that has the resolvers.
        List<BacklogDrill> drills = Stream.concat(
                        IntStream.range(0, 6).mapToObj(i -> new BacklogDrill(stage, i % 3, 2000, 32 * 1024)),
                        Stream.of(new BacklogDrill(stage, 0, 150_000, 8)))
                .toList();
        faults.inflict("kill " + nodes.get(0));
        drills.forEach(BacklogDrill::awaitSent);
        faults.inflict("destroy " + nodes.get(1));
        drills.forEach(BacklogDrill::release);
        faults.inflict("kill eu");
        drills.forEach(BacklogDrill::awaitDrained);
    }
}
