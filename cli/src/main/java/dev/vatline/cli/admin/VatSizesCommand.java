package dev.vatline.cli.admin;

import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.VatSizes;
import dev.vatline.node.diagnosis.Words;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** {@code vatline vats}, with no subcommand. */
@Command(
        exitCodeListHeading = Diagnosis.EXIT_HEADING,
        exitCodeList = {"0:Every kernel answered.", Diagnosis.FAILED, Diagnosis.MISUSED, Diagnosis.INCOMPLETE_LIST})
public class VatSizesCommand extends Diagnosis<VatSizes> {
    @Option(
            names = "--prefix",
            paramLabel = "TEXT",
            description = "Only names that start with this.",
            showDefaultValue = Visibility.NEVER)
    private String prefix = "";

    @Option(names = "--by", paramLabel = "ORDER", description = "What comes first: size, backlog or name.")
    private VatSizes.Order order = VatSizes.Order.SIZE;

    @Option(names = "--limit", paramLabel = "N", converter = Limit.class, description = "How many to show.")
    private int limit = 40;

    @Option(names = "--quick", description = "Leave out the sizes, which take a read of all that is saved.")
    private boolean quick;

    @Override
    final VatSizes gather(Probe probe) {
        return VatSizes.list(probe, prefix, order, limit, !quick);
    }

    @Override
    final void print(VatSizes list) {
        Columns columns = new Columns(
                "NAME",
                "ID",
                "KERNEL",
                "INBOX",
                "HELD BACK",
                "UNDELIVERED",
                "STATE",
                "OBJECTS",
                "ROWS",
                "C-LIST",
                "STEPS",
                "SAVED");
        for (VatSizes.Row vat : list.vats()) {
            List<Object> cells = new ArrayList<>(List.of(
                    vat.isClient() ? "client " + vat.name() : vat.name(),
                    vat.id(),
                    vat.kernel(),
                    vat.inbox(),
                    vat.heldBack(),
                    Words.size(vat.undeliveredBytes()),
                    vat.isCut() ? "cut" : vat.isPaced() ? "paced" : "ok"));
            if (!quick) {
                cells.addAll(List.of(
                        vat.objects(),
                        vat.tableRows(),
                        vat.references(),
                        vat.continuations(),
                        Words.size(vat.savedBytes())));
            }
            columns.add(cells.toArray());
        }
        System.out.print(list.vats().isEmpty() ? "No vats." + System.lineSeparator() : columns);
        if (list.count() > list.vats().size()) {
            say("These are " + list.vats().size() + " of " + list.count() + ". Use --limit or --prefix for others.");
        }
    }

    @Override
    final int exitCode(VatSizes list) {
        return list.silentKernels().isEmpty() ? ExitCode.OK : ATTENTION;
    }
}
