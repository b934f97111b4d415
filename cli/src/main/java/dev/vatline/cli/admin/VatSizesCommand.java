package dev.vatline.cli.admin;

import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.VatSizes;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.node.load.ListedMove;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** {@code vatline vats}, with no subcommand. */
@Command(exitCodeList = {"0:Every kernel answered.", Diagnosis.FAILED, Diagnosis.MISUSED, Diagnosis.INCOMPLETE_LIST})
public class VatSizesCommand extends Diagnosis<VatSizes> {
    @Option(
            names = "--prefix",
            paramLabel = "TEXT",
            description = "Only names that start with this.",
            showDefaultValue = Visibility.NEVER)
    private String prefix = "";

    @Option(names = "--by", paramLabel = "ORDER", description = "What comes first: size, backlog, calls, cpu or name.")
    private VatSizes.Order order = VatSizes.Order.SIZE;

    @Option(names = "--limit", paramLabel = "N", converter = Limit.class, description = "How many to show.")
    private int limit = 40;

    @Option(names = "--moves", paramLabel = "N", description = "How many of the last 100 moves to show.")
    private int moves = 5;

    // Spares asking each kernel for its counters. Off, since the sizes are wanted and read no rows. Turn it on if only
    // the names matter. Its gain was not measured. See journal/design/vat-counters.md.
    @Option(names = "--quick", description = "Leave out the sizes.")
    private boolean quick;

    // Replaces estimates, whose expected error is 12% at 1,000 rows and 0.4% at a million. Off, since it took 53 s at
    // 3,000,000 promises, and slowed calls from 2 to 4 ms to 10. Turn it on if an estimate will not do. See
    // journal/design/vat-counters.md and journal/design/diagnosis.md.
    @Option(names = "--exact", description = "Count the sizes by reading all that is saved, which slows calls.")
    private boolean exact;

    @Override
    final VatSizes gather(Probe probe) {
        VatSizes.Counting counting = exact ? VatSizes.Counting.EXACT : VatSizes.Counting.COUNTERS;
        return VatSizes.list(probe, prefix, order, limit, quick ? VatSizes.Counting.NONE : counting);
    }

    @Override
    final void print(VatSizes list) {
        Columns columns = new Columns(
                "NAME",
                "ID",
                "KERNEL",
                "CALLS/S",
                "CPU",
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
                    String.format(Locale.ROOT, "%.1f", vat.callsPerSecond()),
                    String.format(Locale.ROOT, "%.1f%%", 100 * vat.cores()),
                    vat.inbox(),
                    vat.heldBack(),
                    Words.size(vat.undeliveredBytes()),
                    vat.isCut() ? "cut" : vat.isPaced() ? "paced" : "ok"));
            if (!quick) {
                String about = vat.isEstimate() ? "~" : "";
                cells.addAll(List.of(
                        vat.objects(),
                        about + vat.tableRows(),
                        vat.references(),
                        vat.continuations(),
                        about + Words.size(vat.savedBytes())));
            }
            columns.add(cells.toArray());
        }
        System.out.print(list.vats().isEmpty() ? "No vats." + System.lineSeparator() : columns);
        if (list.count() > list.vats().size()) {
            say("These are " + list.vats().size() + " of " + list.count() + ". Use --limit or --prefix for others.");
        }
        printMoves(list.moves());
    }

    private void printMoves(List<ListedMove> all) {
        if (!all.isEmpty() && moves > 0) {
            Columns columns = new Columns("MOVED", "WHAT", "FROM", "TO", "BECAUSE");
            all.stream()
                    .limit(moves)
                    .forEach(move -> columns.add(
                            Instant.ofEpochSecond(move.atMillis() / 1000),
                            move.what(),
                            move.from(),
                            move.to(),
                            move.reason()));
            System.out.print(System.lineSeparator() + columns);
        }
    }

    @Override
    final int exitCode(VatSizes list) {
        return list.silentKernels().isEmpty() ? ExitCode.OK : ATTENTION;
    }
}
