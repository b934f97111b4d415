package dev.vatline.cli.admin;

import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.diagnosis.Incident;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code vatline failures}. */
@Command(name = "failures", description = "List, retry or dismiss the failures that no caller is known to have seen.")
public final class FailuresCommand extends IncidentsCommand {
    @Option(names = "--dismiss", paramLabel = "ID|all", split = ",", description = "Forget these, and their messages.")
    private List<String> dismissals = new ArrayList<>();

    public FailuresCommand() {
        super(Space.FAILURES, "failures");
    }

    @Override
    Order ending() {
        return new Order(Decide.Action.DISMISS, "dismissed", dismissals, "");
    }

    @Override
    void print(List<Incident> failures) {
        Columns columns = new Columns("ID", "TIME", "VAT", "RETRY", "ORIGIN", "ERROR");
        for (Incident it : failures) {
            columns.add(
                    it.id(),
                    Instant.ofEpochMilli(it.timeMillis()),
                    it.vat().isEmpty() ? null : it.vat(),
                    it.canRetry() ? "yes" : "no",
                    it.origin(),
                    (it.times() > 1 ? it.times() + " times " : "") + it.type() + ": " + it.message());
        }
        System.out.print(failures.isEmpty() ? "No failures." + System.lineSeparator() : columns);
        if (!failures.stream().allMatch(Incident::canRetry)) {
            System.out.println("RETRY is no where that could do something twice, or the call could not be kept."
                    + " Deal with those at their source, and dismiss them.");
        }
    }
}
