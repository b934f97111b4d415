package dev.vatline.node.admin;

import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import java.util.List;
import java.util.Optional;

/** What the nodes' reports say of an upgrade of Vatline itself. */
public record UpgradeProgress(AdminReply.Reports reports) {
    /** Why a raise must be refused. */
    public Optional<String> objection(MetadataChange.Raise raise) {
        boolean isUnchecked = raise.vouched().isEmpty() && raise.version() > reports.clusterVersion();
        return objection(raise.version())
                .or(() -> Optional.of("only the new release's `vatline cluster-version` can raise the version,"
                                + " since it checks the programs first")
                        .filter(_ -> isUnchecked));
    }

    /** Why the cluster must not go to a version. A silent node counts against it, since it may come back on any release. */
    public Optional<String> objection(int version) {
        if (version <= reports.clusterVersion()) {
            return version == reports.clusterVersion()
                    ? Optional.empty()
                    : Optional.of(
                            "the cluster is at version %d, which never falls".formatted(reports.clusterVersion()));
        }
        List<String> lacking = reports.nodes().stream()
                .filter(node -> node.versions().newest() < version)
                .map(node ->
                        reports.map().nameOf(node.node()) + " (" + node.vitals().version() + ")")
                .toList();
        if (!lacking.isEmpty()) {
            return Optional.of(
                    "these nodes run a release without version %d: %s".formatted(version, Health.someOf(lacking)));
        }
        List<String> silent = reports.nodesBehind(0);
        return silent.isEmpty()
                ? Optional.empty()
                : Optional.of("these nodes do not answer, and may lack version %d: %s. Start them, or drain them"
                        .formatted(version, Health.someOf(silent)));
    }

    /** Whether every node has saved the cluster's version, and every kernel has been migrated to it. */
    public boolean isMigrated() {
        return new Health(reports).isServing()
                && reports.nodesBehind(reports.map().version()).isEmpty()
                && !isMigrating();
    }

    /** What remains of an upgrade, if one has begun. */
    public Optional<String> notice() {
        int next = reports.clusterVersion() + 1;
        if (isMigrating()) {
            return Optional.of(("kernels are bringing their rows to version %d while they serve."
                            + " That cannot end while a service is paused, or has a parked turn")
                    .formatted(reports.clusterVersion()));
        }
        if (reports.nodes().stream().allMatch(node -> node.versions().newest() < next)) {
            return Optional.empty();
        }
        return Optional.of(objection(next)
                .map(reason -> "an upgrade is under way, and " + reason)
                .orElse(
                        "every node has version %1$d. Any can still go back, until `vatline cluster-version --raise-to %1$d`"
                                .formatted(next)));
    }

    /** Names the clients that have yet to be upgraded. */
    Optional<String> olderClients() {
        List<String> tokens = reports.nodes().stream()
                .flatMap(node -> node.versions().olderTokens())
                .distinct()
                .sorted()
                .map(Labels::printable)
                .toList();
        return tokens.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "clients of 0.5.0 use these tokens: " + Health.someOf(tokens)
                                + ". Rebuild them with this release, since a crash can lose a call that waits behind their `once`");
    }

    private boolean isMigrating() {
        return reports.nodes().stream().anyMatch(node -> node.versions().migrated() < reports.clusterVersion());
    }
}
