package dev.vatline.cli.admin;

import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.diagnosis.Incident;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code vatline parked}. */
@Command(
        name = "parked",
        description = "List, retry or fail the turns that faults in programs have stopped.",
        footer = {
            "",
            "An object with a parked turn takes no other. An upgrade or a rollback of its",
            "program runs the turn again by itself. Failing it skips its work: whoever waits",
            "for it gets FailedByOperator, and the object goes on."
        })
public final class ParkedCommand extends IncidentsCommand {
    private static final int REASON_CHARACTERS = 1000;

    @Option(names = "--fail", paramLabel = "ID|all", split = ",", description = "End these without running them.")
    private List<String> failures = new ArrayList<>();

    @Option(names = "--reason", paramLabel = "TEXT", description = "The message of the failures.")
    private String reason = "an operator gave up on the turn";

    @Option(names = "--stacks", description = "Show each turn's stack and causes.")
    private boolean showsStacks;

    public ParkedCommand() {
        super(Space.PARKED_TURNS, "parked");
    }

    @Override
    Order ending() {
        if (reason.length() > REASON_CHARACTERS) {
            throw new IllegalArgumentException("a reason can have at most " + REASON_CHARACTERS + " characters");
        }
        return new Order(Decide.Action.FAIL, "failed", failures, reason);
    }

    @Override
    void print(List<Incident> turns) {
        Columns columns = new Columns("ID", "SINCE", "VAT", "OBJECT", "TRIES", "BEHIND", "ORIGIN", "ERROR");
        for (Incident it : turns) {
            columns.add(
                    it.id(),
                    Instant.ofEpochMilli(it.timeMillis()),
                    it.vat(),
                    it.object(),
                    it.times(),
                    it.waiting(),
                    it.origin(),
                    it.type() + ": " + it.message());
        }
        System.out.print(turns.isEmpty() ? "No turn is parked." + System.lineSeparator() : columns);
        if (showsStacks) {
            for (Incident it : turns) {
                Diagnosis.say("");
                Diagnosis.say(it.id() + (it.stack().isEmpty() ? " has no stack." : ":"));
                it.stack().lines().forEach(line -> Diagnosis.say("  " + line));
            }
        }
    }
}
