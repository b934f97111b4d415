package dev.vatline.audit.setting;

import static java.util.Collections.disjoint;
import static java.util.stream.Collectors.joining;

import dev.vatline.api.Directory;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.PlacementEvidence;
import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Fault;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.Launcher;
import dev.vatline.audit.cluster.Newcomer;
import dev.vatline.audit.cluster.Node;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.trial.Stage;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Changes a cluster's nodes with a fault in the middle of each change, and records where the replicas end up. */
final class Crew {
    private final Stage stage;
    private final Cluster cluster;
    private final Faults faults;
    private final Random random;
    private final Set<String> emptiedRegions = new HashSet<>();

    Crew(Stage stage, Faults faults, Random random) {
        this.stage = stage;
        this.faults = faults;
        this.random = random;
        cluster = stage.cluster;
    }

    void add(Newcomer newcomer, Fault fault) {
        Node node = newcomer.node;
        change(() -> startAndAwait(newcomer), fault, "add", node.name(), node.region(), node.address());
        cluster.join(node);
        recordPlacement();
    }

    /** A region has no kernels until its last node has come. */
    void addRegion(List<Newcomer> newcomers) {
        for (Newcomer newcomer : newcomers) {
            Node node = newcomer.node;
            newcomer.start();
            cluster.launcher.run(command("add", node.name(), node.region(), node.address()));
        }
        faults.recover();
        newcomers.forEach(newcomer -> cluster.join(newcomer.node));
        recordPlacement();
    }

    void drain(String name, Fault fault) {
        change(() -> {}, fault, "drain", name);
        cluster.leave(name);
        recordPlacement();
    }

    void replace(String dead, Newcomer newcomer, Fault fault) {
        cluster.leave(dead);
        // It counts as alive until it has missed its reports.
        Waiting.sleep(5000);
        change(() -> startAndAwait(newcomer), fault, "replace", dead, newcomer.node.name(), newcomer.node.address());
        cluster.join(newcomer.node);
        recordPlacement();
    }

    /** Takes the number of regions that each kernel's replicas must end up in. */
    void place(String placement, long regions, Fault fault) {
        faults.say("placement " + placement);
        cluster.launcher.run("placement", placement, "--wait", 0);
        interrupt(fault);
        String report = Waiting.poll(
                2000, () -> cluster.launcher.run("placement"), text -> text.contains("is " + placement + ":"));
        recordPlacement();
        for (List<String> nodes : placement(memberNames()).replicas()) {
            long spanned = nodes.stream()
                    .map(name -> cluster.node(name).region())
                    .distinct()
                    .count();
            stage.expect(Claim.PLACEMENT, "the regions of " + nodes + " once " + report, regions, spanned);
        }
    }

    /** Retires a region's last kernels. Its nodes must then hold no kernel's replica. */
    void empty(String region, List<Integer> kernels, String into, Fault fault) {
        emptiedRegions.add(region);
        retire(kernels, fault, "--into", into);
    }

    /** Gives an emptied region new nodes. It must get its old kernels back, and no new one. */
    void reopen(String region, List<Integer> kernels, List<Newcomer> newcomers) {
        emptiedRegions.remove(region);
        addRegion(newcomers);
        List<Integer> open = cluster.liveKernels()
                .filter(kernel -> kernel.required("region").asString().equals(region)
                        && !kernel.required("retired").asBoolean())
                .map(kernel -> kernel.required("kernel").asInt())
                .toList();
        stage.expect(Claim.RETIRED_KERNEL, "the open kernels of " + region, kernels, open);
    }

    /** The fault comes as the vats move out, and again once they have. */
    void retire(List<Integer> kernels, Fault fault, String... options) {
        String numbers = kernels.stream().map(String::valueOf).collect(joining(","));
        faults.say("retire " + numbers);
        cluster.launcher.run(Stream.concat(Stream.of("retire", "--kernel", numbers, "--wait", 0), Stream.of(options))
                .toArray());
        interrupt(fault);
        String status = Waiting.poll(
                0,
                () -> cluster.status().toString(),
                text -> text.contains("kernels") && !text.contains("left to move"));
        if (status.contains("is being retired")) {
            stage.verdict.saw(Claim.SAW_RETIRING);
        }
        interrupt(fault);
        recordPlacement();
        List<Integer> open = cluster.liveKernels()
                .filter(kernel -> !kernel.required("retired").asBoolean())
                .map(kernel -> kernel.required("kernel").asInt())
                .toList();
        stage.expect(Claim.RETIRED_KERNEL, "whether " + open + " lacks " + kernels, true, disjoint(open, kernels));
        List<Integer> homes = stage.await(stage.client.list("", "", 200)).stream()
                .map(Directory.Entry::kernel)
                .distinct()
                .toList();
        stage.expect(Claim.RETIRED_KERNEL, "whether " + homes + " lacks " + kernels, true, disjoint(homes, kernels));
    }

    void awaitRebuilding(String dead) {
        faults.say("waiting for the replicas of " + dead + " to be rebuilt");
        List<String> living =
                memberNames().stream().filter(name -> !name.equals(dead)).toList();
        PlacementEvidence placement = Waiting.poll(2000, () -> placement(living), PlacementEvidence::isRight);
        stage.unread.add(() -> placement);
    }

    void expectRefusal(Object... words) {
        long before = mapVersion();
        Launcher.Reply reply = cluster.launcher.ask(command(words));
        stage.expect(
                Claim.MEMBERSHIP_GUARDS,
                "the exit code and the map's version after " + List.of(words) + ": " + reply.output(),
                List.of(1, before),
                List.of(reply.exitCode(), mapVersion()));
    }

    /** Nobody watches the change: the command returns once it is saved, and the fault comes as the replicas move. */
    private void change(Runnable onceSaved, Fault fault, Object... words) {
        faults.say("nodes " + List.of(words));
        cluster.launcher.run(command(words));
        onceSaved.run();
        interrupt(fault);
    }

    private void interrupt(Fault fault) {
        Waiting.sleep(random.nextInt(700));
        faults.begin(fault);
        Waiting.sleep(1000 + random.nextInt(2000));
        faults.end(fault);
    }

    private void startAndAwait(Newcomer newcomer) {
        newcomer.start();
        Waiting.poll(20, newcomer::isListening, isListening -> isListening);
    }

    private void recordPlacement() {
        faults.recover();
        cluster.countKernels();
        PlacementEvidence placement = placement(memberNames().stream()
                .filter(name -> !emptiedRegions.contains(cluster.node(name).region()))
                .toList());
        stage.unread.add(() -> placement);
    }

    private PlacementEvidence placement(List<String> living) {
        List<List<String>> replicas = cluster.liveKernels()
                .map(kernel -> kernel.required("replicas")
                        .valueStream()
                        .map(JsonNode::asString)
                        .toList())
                .toList();
        return new PlacementEvidence(living, replicas);
    }

    private List<String> memberNames() {
        return cluster.members().stream().map(Node::name).toList();
    }

    private long mapVersion() {
        return cluster.status().required("map_version").asLong();
    }

    private static Object[] command(Object... words) {
        return Stream.of(List.of("nodes"), List.of(words), List.of("--wait", 0))
                .flatMap(List::stream)
                .toArray();
    }
}
