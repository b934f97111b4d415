package dev.vatline.cli.admin;

import dev.vatline.api.Failure;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.order.Survey;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.Health;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.backup.Salvage;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.ClusterVersion;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code vatline abandon}. */
@Command(
        name = "abandon",
        description = {
            "Give up kernels that are lost for good, with their vats, so that the rest of the cluster no longer waits for them.",
            "",
            "This cannot be undone: if they turn out to be alive, they are never heard again. Every other kernel must be"
                    + " serving, and goes on doing so. If the command stops early, run it again."
        })
public final class AbandonCommand implements Callable<Integer> {
    @Option(
            names = "--lost",
            paramLabel = "REGION",
            description = "The kernels that have most of their replicas in this region.")
    private @Nullable String region;

    @Option(names = "--kernel", paramLabel = "NUMBER", split = ",", description = "These kernels.")
    private List<Integer> kernels = List.of();

    @Option(names = "--yes", description = "Do it. Without this, the command only says what would be given up.")
    private boolean isSure;

    // Frees programs that keep a stranded reference and never renew it. Off, since a call can then run in the place of
    // a lost one. Turn it on once the lost calls are accounted for. Its gain was not measured. See
    // journal/design/abandoning.md.
    @Option(
            names = "--renew",
            description =
                    "Also renew every stranded reference. Later calls on it then run, though earlier ones were lost.")
    private boolean renews;

    // Ends KeyLost for new requests, which otherwise lasts a key's lifetime. Off, since a retry can then run twice.
    // Turn it on once no caller is retrying. Its gain was not measured. See journal/bugs/keys-after-abandon.md.
    @Option(
            names = "--forget-keys",
            description = "Also accept the idempotency keys and session names that the lost kernels may have had."
                    + " A retry of a request from before the loss then runs again.")
    private boolean forgetsKeys;

    // Opens the kernels that hang on a lost one's last batches when the map has lost its record of them. Off, since a
    // turn can then count twice. Turn it on if that is better than a restore. See journal/design/doubted-lists.md.
    @Option(
            names = "--keep-unsure-calls",
            description =
                    "With run_ahead, if the map may have lost commits: keep the last calls that abandoned kernels"
                            + " sent, though they may have taken those back and run the same turns again. A turn can then count twice.")
    private boolean keepsUnsureCalls;

    @Mixin
    private Operator operator = new Operator();

    private final Set<String> shownNotes = new HashSet<>();

    @Override
    public Integer call() {
        ClusterMetadata metadata = operator.metadata();
        // The command reads the kernels' rows itself.
        if (!Versions.OF_RELEASE.has(metadata.clusterVersion())) {
            throw new IllegalStateException(ClusterVersion.explainLack(metadata.clusterVersion()));
        }
        ClusterMap map = metadata.map();
        List<Integer> lost = choose(map);
        if (!lost.isEmpty() && !isSure) {
            System.out.printf(
                    "This would give up %s for good, with all their vats and sessions: %s.%nAdd --yes to do it.%n",
                    Words.count(lost.size(), "kernel"), lost);
            return ExitCode.USAGE;
        }
        if (!lost.isEmpty() || keepsUnsureCalls) {
            operator.amend(new MetadataChange.Abandon(
                    lost, Objects.requireNonNullElse(region, ""), Optional.of(keepsUnsureCalls)));
        }
        if (!lost.isEmpty()) {
            System.out.printf("Abandoned %s: %s.%n", Words.count(lost.size(), "kernel"), lost);
        } else {
            System.out.println("If an earlier run stopped, `vatline audit-log` has what it found, as `abandon note`.");
        }
        print(salvage());
        if (forgetsKeys) {
            try (Client client =
                    Client.connect(operator.cluster.operatorOptions().inRegion(null))) {
                client.await(client.frontDesk().forgetLostKeys());
            }
        } else if (!lost.isEmpty()) {
            System.out.println("Keys and session names that they may have had are refused with KeyLost, until they"
                    + " would have expired. Once no caller is retrying, run `vatline abandon --forget-keys`.");
        }
        return 0;
    }

    /** The kernels that an option names, in order. */
    static List<Integer> existing(List<Integer> kernels, ClusterMap map) {
        if (kernels.stream()
                .anyMatch(kernel -> kernel < 0 || kernel >= map.kernels().size())) {
            throw new IllegalArgumentException(
                    "the kernels are numbered from 0 to " + (map.kernels().size() - 1));
        }
        return kernels.stream().distinct().sorted().toList();
    }

    private List<Integer> choose(ClusterMap map) {
        Set<Integer> lost = new TreeSet<>(existing(kernels, map));
        if (region != null) {
            if (map.nodes().stream().noneMatch(node -> node.region().equals(region))) {
                throw new IllegalArgumentException(
                        "there is no region " + Labels.printable(region) + ": the cluster has " + map.regions());
            }
            lost.addAll(new Health(operator.status()).kernelsLostWith(region));
        }
        lost.removeIf(kernel -> map.kernel(kernel).isGone());
        if (lost.isEmpty() && map.heirs().isEmpty()) {
            throw new IllegalArgumentException(
                    region == null
                            ? "say what is lost, with --lost or --kernel"
                            : "no kernel is lost with " + region + ", since each has most of its replicas elsewhere");
        }
        return List.copyOf(lost);
    }

    private Salvage.Report salvage() {
        try {
            return new Salvage(
                            operator.client(),
                            new Tools(operator.cluster.operatorOptions(), this::show),
                            new SecureRandom().nextLong())
                    .run(renews);
        } catch (BackupException | Failure e) {
            throw new IllegalStateException("the repairs are not finished, so run `vatline abandon` again: "
                    + Labels.printable(String.valueOf(e.getMessage())));
        } catch (OutOfMemoryError _) {
            throw new IllegalStateException(
                    "the repairs are not finished, since the survey needs more than this command's heap of "
                            + (Runtime.getRuntime().maxMemory() >> 20)
                            + " MiB. Run it again with a larger -Xmx in VATLINE_JAVA_OPTIONS");
        }
    }

    private void show(String note) {
        if (shownNotes.add(note)) {
            System.out.println("Note: " + Labels.printable(note) + ".");
        }
    }

    private void print(Salvage.Report report) {
        System.out.printf(
                "Nothing waits for the abandoned kernels now. Promises that were broken: %d.%n",
                report.brokenPromises());
        report.notes().forEach(this::show);
        if (report.strandedReferences() > 0) {
            System.out.printf(
                    "Stranded references: %d. Calls on them would follow something that was lost, so they are rejected until"
                            + " the holder lets go or renews. `vatline abandon --renew` renews them all.%n",
                    report.strandedReferences());
        }
        if (report.keptEntries() > 0) {
            System.out.printf(
                    "Broken promises that stay in their holders' tables: %d. Calls on them may still be waiting. Run"
                            + " `vatline abandon` again later to free them.%n",
                    report.keptEntries());
        }
    }

    private record Tools(ClientOptions options, Consumer<String> show) implements Salvage.Tools {
        @Override
        public AdminReply await(CompletableFuture<AdminReply> reply) {
            return reply.join();
        }

        /** The notes are shown at once. The command may stop before its end, and another run would find no cause for them. */
        @Override
        public List<String> relist(List<Integer> heirs) {
            try (Client client = Client.connect(options.inRegion(null))) {
                List<String> notes = client.await(client.frontDesk().relist(heirs));
                notes.forEach(show);
                return notes;
            }
        }

        @Override
        public void holdLostKeys(boolean areKeysHeld, boolean areSessionsHeld) {
            try (Client client = Client.connect(options.inRegion(null))) {
                client.await(client.frontDesk().holdLostKeys(areKeysHeld));
                client.await(client.frontDesk().holdLostSessions(areSessionsHeld));
            }
        }

        @Override
        public void pause(Duration time) {
            System.err.println(
                    "Waiting for the moves that are under way, and for the links to the lost kernels to drain.");
            LockSupport.parkNanos(time.toNanos());
        }

        @Override
        public void repaired(Survey.Findings findings) {
            long repairs =
                    findings.repairs().values().stream().mapToLong(List::size).sum();
            System.err.println("Surveyed the other kernels, and made " + Words.count(repairs, "repair") + ".");
        }
    }
}
