package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.OutsideProcess;
import dev.vatline.audit.trial.OrderTrial;
import dev.vatline.audit.trial.ServiceTrial;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Trial;
import dev.vatline.audit.trial.VatTrials;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** One service has Java workers and one an HTTP endpoint. They and the nodes are killed, and the services move. */
final class Services implements Setting {
    private static final List<String> NAMES = List.of("worked", "posted");

    private final List<OutsideProcess> outside = new ArrayList<>();

    static List<Trial> callers(int count) {
        return Collections.nCopies(count, new ServiceTrial(NAMES));
    }

    @Override
    public String name() {
        return "services";
    }

    @Override
    public String shape() {
        return "--nodes 3";
    }

    @Override
    public List<Trial> trials() {
        List<Trial> trials = new ArrayList<>(callers(32));
        trials.addAll(List.of(OrderTrial::run, VatTrials::money));
        return trials;
    }

    @Override
    public void prepare(Stage stage, Random random) {
        Cluster cluster = stage.cluster;
        int port = OutsideProcess.freePort();
        outside.add(OutsideProcess.endpoint(cluster, port));
        cluster.launcher.run(
                "services", "create", "posted", "--post", "http://127.0.0.1:" + port, "--retry", "100ms..1s");
        cluster.launcher.run("services", "create", "worked");
        cluster.createToken("worker", "worker", "serve:worked");
        Stream.generate(() -> OutsideProcess.worker(cluster, "worked", cluster.tokenFile("worker")))
                .limit(2)
                .forEach(outside::add);
    }

    Fault endpointsDeath() {
        return outside.get(0).death("the endpoint");
    }

    @Override
    public void play(Stage stage, Faults faults, Random random) {
        Cluster cluster = stage.cluster;
        Fault endpoint = endpointsDeath();
        Fault first = outside.get(1).death("the first worker");
        Fault second = outside.get(2).death("the second worker");
        faults.inflict(List.of(first, endpoint));
        for (String node : faults.victims("eu")) {
            faults.inflict(faults.shuffled(List.of(Fault.suddenKill(cluster, node), second)));
            NAMES.forEach(name -> cluster.launcher.run("vats", "move", name, "--kernel", cluster.anyKernel(random)));
            faults.inflict("pause " + node);
        }
        faults.inflict(faults.shuffled(List.of(first, second, endpoint, Fault.of(cluster, "kill eu"))));
    }

    @Override
    public void conclude(Stage stage) {
        NAMES.forEach(name -> stage.await(stage.client.end(name)));
        stage.cluster.awaitWhole();
        outside.forEach(OutsideProcess::kill);
    }
}
