package dev.vatline.cli.admin;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.ZoneWarnings;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.FromNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline nodes}. */
@Command(
        name = "nodes",
        description =
                "Add, drain and replace the nodes of a running cluster, give them zones, and accept their new disks.")
public final class NodesCommand {
    private static final int STILL_UNDER_WAY = 3;

    /** What each of these commands takes. */
    static final class Change {
        @Mixin
        Operator operator = new Operator();

        @Option(
                names = "--wait",
                paramLabel = "SECONDS",
                description = "How long to watch the change. The cluster finishes it either way.")
        private long waitSeconds = 600;

        int watch(Predicate<AdminReply.Reports> isDone, String done) throws InterruptedException {
            if (waitSeconds > 0 && isDone.test(operator.await(isDone, Duration.ofSeconds(waitSeconds)))) {
                System.out.println(done);
                return 0;
            }
            System.out.println("The change is saved, and under way. `vatline status` shows how far it has got.");
            return waitSeconds > 0 ? STILL_UNDER_WAY : 0;
        }
    }

    @Command(
            name = "add",
            description = "Add a node. It gets kernels of its own, and a share of its region's replicas.")
    int add(
            @Parameters(paramLabel = "NAME", description = "As in its configuration and certificate.") String name,
            @Parameters(paramLabel = "REGION", description = "An existing region, or a new one.") String region,
            @Parameters(paramLabel = "HOST:PORT", description = "Where others reach the new node.") String address,
            @Option(names = "--zone", paramLabel = "ZONE", description = "Needed in a region that has zones.")
                    Optional<String> zone,
            @Mixin Change change)
            throws InterruptedException {
        checkNewcomer(change.operator, name, region, dialable(address));
        change.operator.amend(new MetadataChange.Add(name, region, zone.orElse(""), dialable(address)));
        return change.watch(reports -> hasJoined(name, reports), name + " has joined.");
    }

    @Command(
            name = "drain",
            description =
                    "Move a node's replicas to the rest of its region, retire the kernels that are then too many, and remove it.")
    int drain(
            @Parameters(paramLabel = "NAME", description = "As in its configuration and certificate.") String name,
            // Spares moving vats out of kernels that will be needed again. Off, since a cluster that shrinks would keep
            // all its kernels open. Turn it on if another node is about to come. Its gain was not measured. See
            // journal/design/closing-kernels.md.
            @Option(
                            names = "--keep-kernels",
                            description = "Retire no kernel, as when another node is about to be added.")
                    boolean keepsKernels,
            @Mixin Change change)
            throws InterruptedException {
        ClusterMetadata metadata = change.operator.metadata();
        List<Integer> surplus = keepsKernels
                ? List.of()
                : metadata.kernelsTooManyWithout(name, new Health(change.operator.status())::coresOf);
        change.operator.amend(new MetadataChange.Drain(name));
        if (!surplus.isEmpty()) {
            change.operator.amend(new MetadataChange.Retire(surplus, ""));
        }
        return change.watch(
                reports -> reports.map().named(name) == null
                        && surplus.stream().noneMatch(new Health(reports)::isBeingRetired),
                name + " has been drained and removed. It stops by itself.");
    }

    @Command(name = "replace", description = "Add a node in place of a dead one, and rebuild the dead one's replicas.")
    int replace(
            @Parameters(paramLabel = "DEAD", description = "The node that is gone for good.") String dead,
            @Parameters(paramLabel = "NAME", description = "As in its configuration and certificate.") String name,
            @Parameters(paramLabel = "HOST:PORT", description = "Where others reach the new node.") String address,
            @Option(names = "--zone", paramLabel = "ZONE", description = "Unless it is in the dead node's.")
                    Optional<String> zone,
            @Mixin Change change)
            throws InterruptedException {
        ClusterMap.Member old = change.operator.status().map().named(dead);
        if (old != null) {
            checkNewcomer(change.operator, name, old.region(), dialable(address));
        }
        change.operator.amend(new MetadataChange.Replace(dead, name, zone.orElse(""), dialable(address)));
        return change.watch(
                reports -> reports.map().named(dead) == null && hasJoined(name, reports),
                name + " has replaced " + dead + ".");
    }

    @Command(
            name = "accept",
            description = {
                "Take a running node's new data folder for its own, after its disk was replaced.",
                "",
                "Its replicas refill without this, but no kernel moves most of its replicas onto such folders. First make sure that its"
                        + " volume is mounted: mounting it later would hide what has moved there."
            })
    int accept(
            @Parameters(arity = "1..*", paramLabel = "NAME", description = "As `vatline status` names it.")
                    List<String> names,
            @Mixin Operator operator) {
        for (String name : names) {
            operator.client().acceptFolder(name).join().expect(AdminReply.Done.class);
            System.out.println("The data folder of " + name + " is accepted.");
        }
        return 0;
    }

    @Command(name = "zone", description = "Put nodes in zones, and move apart the replicas that then share one.")
    int zone(
            @Parameters(
                            arity = "1..*",
                            paramLabel = "NAME=ZONE",
                            description = "Either all nodes of a region have a zone, or none. NAME= takes one away.")
                    Map<String, String> zones,
            @Mixin Change change)
            throws InterruptedException {
        List<MetadataChange.Zone.Assignment> assignments = zones.entrySet().stream()
                .map(entry -> new MetadataChange.Zone.Assignment(entry.getKey(), entry.getValue()))
                .toList();
        change.operator.amend(new MetadataChange.Zone(assignments));
        return change.watch(
                reports -> reports.map().members().stream()
                                .allMatch(node -> node.zone().equals(zones.getOrDefault(node.name(), node.zone())))
                        && new ZoneWarnings(reports).isSettled(),
                "The replicas are as far apart as the zones allow. `vatline status` names any kernel that one zone could stop.");
    }

    private static Address dialable(String text) {
        Address address = Address.parse(text);
        if (address.isWildcard()) {
            throw new IllegalArgumentException(
                    "no other machine can reach a node at " + address + ". Give its host name or IP address");
        }
        return address;
    }

    /** A name is never used twice, so a mistake is best found before it is saved. A node that starts later checks itself. */
    private static void checkNewcomer(Operator operator, String name, String region, Address address) {
        FromNode.Outsider node = operator.client().outsiderAt(address).join().orElse(null);
        if (node != null && !node.equals(new FromNode.Outsider(name, region))) {
            throw new IllegalArgumentException("the node at %s is configured as %s in the region %s, not as %s in %s"
                    .formatted(address, Labels.printable(node.name()), Labels.printable(node.region()), name, region));
        }
    }

    private static boolean hasJoined(String name, AdminReply.Reports reports) {
        ClusterMap.Member node = reports.map().named(name);
        return node != null && new Health(reports).node(node.id()) != null;
    }
}
