package dev.vatline.cli.admin;

import dev.vatline.cli.ClusterOptions;
import dev.vatline.cli.Json;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.Manifest;
import dev.vatline.node.diagnosis.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline backup}. */
@Command(
        name = "backup",
        description = {
            "Copy a running cluster to a folder, as one consistent cut across all its kernels.",
            "",
            "It needs a token that can administer, and must be able to reach every node. If a leader changes meanwhile,"
                    + " it fails with exit code 1 and leaves nothing: run it again."
        })
public final class BackupCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER", description = "A new or empty folder.")
    private Path folder = Path.of("");

    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean json;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException {
        Meter meter = new Meter();
        Manifest manifest;
        try (Operator operator = new Operator(cluster)) {
            manifest = Backup.take(
                    operator.client(),
                    CompletableFuture::join,
                    folder,
                    new SecureRandom().nextLong(),
                    Instant.now().truncatedTo(ChronoUnit.SECONDS),
                    (done, kernels, bytes) -> meter.show(() ->
                            "Copying: %s so far, %d of %d kernels done".formatted(Words.size(bytes), done, kernels)));
        }
        BackupSummary summary = BackupSummary.of(manifest);
        System.out.println(json ? Json.line(summary) : "Saved " + summary.describe() + ", in " + folder + ".");
        return 0;
    }
}
