package dev.vatline.cli.admin;

import dev.vatline.kernel.examine.Query;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Promises;
import dev.vatline.node.diagnosis.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code vatline promises}. */
@Command(
        name = "promises",
        description = "List the unresolved promises, oldest or largest first.",
        exitCodeList = {"0:Every kernel answered.", Diagnosis.FAILED, Diagnosis.MISUSED, Diagnosis.INCOMPLETE_LIST})
public final class PromisesCommand extends Diagnosis<Promises> {
    // Finds where most bytes are held. At 3,000,000 promises it took 16 s, against 41 s without. Off, since the oldest
    // wait usually explains the rest. Turn it on when memory grows. See journal/design/diagnosis.md.
    @Option(names = "--largest", description = "Put first those with the most bytes queued behind them.")
    private boolean largest;

    @Option(names = "--limit", paramLabel = "N", converter = Limit.class, description = "How many to show.")
    private int limit = 20;

    // Compares every promise's age. Off, since that took over 75 s at 30,000,000. Turn it on if the list must be exact.
    // See journal/design/diagnosis.md.
    @Option(names = "--exact", description = "Read every promise, however many there are.")
    private boolean exact;

    @Override
    Promises gather(Probe probe) {
        return Promises.list(
                exact ? probe.takingAsMany(Probe.ALL_ROWS) : probe,
                largest ? Query.Sieve.LARGEST : Query.Sieve.OLDEST,
                limit);
    }

    @Override
    void print(Promises list) {
        Columns columns = new Columns("PROMISE", "KERNEL", "AGE", "QUEUED", "SIZE", "WAITS FOR", "A HOLDER");
        for (Promises.Row row : list.promises()) {
            columns.add(
                    row.promise(),
                    row.kernel(),
                    Words.time(row.ageMillis()),
                    row.queuedFrames(),
                    Words.size(row.queuedBytes()),
                    row.waitsFor(),
                    row.holder());
        }
        System.out.print(list.promises().isEmpty() ? "No promise is waiting." + System.lineSeparator() : columns);
        if (list.isEstimate()) {
            say("There are many, so only each holder's first promises were compared. Use --exact to read them all.");
        }
    }

    @Override
    int exitCode(Promises list) {
        return list.silentKernels().isEmpty() ? ExitCode.OK : ATTENTION;
    }
}
