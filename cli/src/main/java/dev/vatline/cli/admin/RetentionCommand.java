package dev.vatline.cli.admin;

import dev.vatline.node.metadata.MetadataChange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code vatline retention}. */
@Command(name = "retention", description = "Show or change how long recorded turns are kept.")
public final class RetentionCommand implements Runnable {
    @Option(names = "--days", paramLabel = "N", description = "At first 30. Older turns are deleted within an hour.")
    private @Nullable Integer days;

    @Mixin
    private Operator operator = new Operator();

    @Override
    public void run() {
        if (days != null) {
            operator.amendEverywhere(new MetadataChange.Retain(days));
        }
        System.out.println("Recorded turns are kept for " + operator.metadata().historyDays() + " days.");
    }
}
