package dev.vatline.cli.admin;

import dev.vatline.cli.Json;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.Manifest;
import dev.vatline.node.backup.StoppedCopy;
import dev.vatline.node.diagnosis.Words;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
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
            "It needs a token that can operate, and must reach each kernel's leader, but not every node. If a leader changes during the"
                    + " first pause, it starts again. If it fails, it exits with 1 and leaves nothing."
        })
public final class BackupCommand implements Callable<Integer> {
    record StoppedSummary(int kernel, long rows, long bytes) {}

    @Parameters(paramLabel = "FOLDER", description = "A new or empty folder.")
    private Path folder = Path.of("");

    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean json;

    @Option(
            names = "--stopped-kernel",
            paramLabel = "N",
            description =
                    "Copy only what is left of this kernel, which has lost history. That can be exported, but not restored.")
    private @Nullable Integer stoppedKernel;

    @Mixin
    private Operator operator = new Operator();

    private final Meter meter = new Meter(1);

    @Override
    public Integer call() {
        long random = new SecureRandom().nextLong();
        Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        System.out.println(
                stoppedKernel == null
                        ? describe(Backup.take(
                                operator.client(), CompletableFuture::join, folder, random, now, this::show))
                        : describe(
                                stoppedKernel,
                                StoppedCopy.take(
                                        operator.client(),
                                        CompletableFuture::join,
                                        stoppedKernel,
                                        folder,
                                        random,
                                        now)));
        return 0;
    }

    private void show(int done, int kernels, long bytes) {
        meter.show(() -> "Copying: %s so far, %d of %d kernels done".formatted(Words.size(bytes), done, kernels));
    }

    private String describe(Manifest backup) {
        BackupSummary summary = BackupSummary.of(backup);
        return json ? Json.line(summary) : "Saved " + summary.describe() + ", in " + folder + ".";
    }

    private String describe(int kernel, Manifest copy) {
        return json
                ? Json.line(new StoppedSummary(kernel, copy.rows(), copy.bytes()))
                : "Saved what is left of kernel %d in %s: %d rows, %s. Read it with `vatline export`."
                        .formatted(kernel, folder, copy.rows(), Words.size(copy.bytes()));
    }
}
