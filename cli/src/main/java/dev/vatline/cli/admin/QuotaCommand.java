package dev.vatline.cli.admin;

import dev.vatline.cli.bench.Size;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline quota}. */
@Command(name = "quota", description = "Show or change how much each vat may save.")
public final class QuotaCommand implements Runnable {
    @Parameters(index = "0", arity = "0..1", paramLabel = "VATS", description = "A name, or a prefix that ends in *.")
    private @Nullable String vats;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "SIZE",
            converter = Size.class,
            description = "Such as 20GiB.")
    private @Nullable Long bytes;

    @Option(names = "--remove", description = "Remove the quota for VATS.")
    private boolean removes;

    @Mixin
    private Operator operator = new Operator();

    @Override
    public void run() {
        if (removes && (vats == null || bytes != null)) {
            throw new IllegalArgumentException("--remove takes VATS, and no size");
        } else if (bytes != null && bytes == 0) {
            throw new IllegalArgumentException("a quota cannot be zero");
        } else if (vats != null && (removes || bytes != null)) {
            operator.amendEverywhere(new MetadataChange.Limit(new Quota(vats, bytes == null ? 0 : bytes)));
        }
        List<Quota> all = operator.metadata().quotas();
        List<Quota> shown = vats == null ? all : Quota.find(all, vats).stream().toList();
        shown.forEach(it -> System.out.println(Labels.printable(it.vats()) + " may save " + Words.size(it.bytes())));
        if (shown.isEmpty()) {
            System.out.println("No quota is set, so the limit follows the disk.");
        }
    }
}
