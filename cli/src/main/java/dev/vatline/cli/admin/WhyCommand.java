package dev.vatline.cli.admin;

import dev.vatline.base.Names;
import dev.vatline.cli.Json;
import dev.vatline.node.diagnosis.Explanation;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.RowWaits;
import dev.vatline.node.diagnosis.VatContents;
import dev.vatline.node.diagnosis.Wait;
import dev.vatline.node.diagnosis.Why;
import dev.vatline.node.diagnosis.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code vatline why}. */
@Command(
        name = "why",
        description = "Show what a promise or a table's row is waiting for, across machines.",
        customSynopsis = {"vatline why [OPTIONS] PROMISE", "   or: vatline why [OPTIONS] VAT TABLE KEY..."},
        footer = {
            "",
            "A promise's name is in its toString(), in a timeout's message, and in the lists",
            "of 'vatline promises' and 'vatline inspect'. A table has its field's name, and a",
            "key has a word for each of its parts."
        },
        exitCodeList = {
            "0:The promise or row was found, waiting or settled.",
            Diagnosis.FAILED,
            Diagnosis.MISUSED,
            "3:A kernel that the answer depends on is silent.",
            "4:No kernel has the promise or row."
        })
public final class WhyCommand extends Diagnosis<Record> {
    private static final int DEEPEST_INDENT = 16;

    @Spec
    private @Nullable CommandSpec spec;

    @Parameters(
            paramLabel = "WORD",
            arity = "1..*",
            description = "A promise's name, such as p3.1207, or a vat, a table and a key.")
    private List<String> words = new ArrayList<>();

    // Finds the step that keeps a resolver in a vat of any size. Off, since that took 22 s among 10,000,000 steps. Turn
    // it on when the answer asks for it. See journal/design/diagnosis.md.
    @Option(names = "--exact", description = "Search all of a vat's steps, however many there are.")
    private boolean exact;

    private long promise;

    @Override
    void checkArguments() {
        try {
            if (words.size() < 3) {
                promise = Words.name(String.join(" ", words), Names.Kind.PROMISE);
            }
        } catch (IllegalArgumentException wrong) {
            throw new ParameterException(
                    Objects.requireNonNull(spec).commandLine(),
                    "Invalid value for PROMISE: " + wrong.getMessage() + ". For a row, give a vat, a table and a key");
        }
    }

    @Override
    Record gather(Probe usual) {
        Probe probe = exact ? usual.takingAsMany(Probe.ALL_ROWS) : usual;
        return words.size() < 3
                ? Why.explain(probe, promise)
                : RowWaits.explain(probe, words.get(0), words.get(1), words.subList(2, words.size()));
    }

    @Override
    void print(Record result) {
        if (result instanceof RowWaits waits) {
            waits.rows().forEach(WhyCommand::printRow);
        } else {
            printPromise((Explanation) result);
        }
    }

    private static void printRow(RowWaits.Row found) {
        VatContents.TableRow row = found.row();
        say(found.object() + " has " + row.table() + "[" + row.key() + "] = "
                + Json.line(Optional.ofNullable(row.value())));
        if (found.parked() != null) {
            say("That object takes no turns, since " + found.parked() + " is parked. See `vatline parked`.");
        }
        for (VatContents.Continuation step : found.steps()) {
            say("The step " + step.object() + "." + step.step() + "() " + fate(step) + " ["
                    + Words.time(step.ageMillis()) + "]");
        }
        if (found.steps().isEmpty() && found.promises().isEmpty()) {
            say("It has no unresolved promise, and no step names its key.");
        }
        for (Explanation why : found.promises()) {
            say("");
            printPromise(why);
        }
    }

    private static String fate(VatContents.Continuation step) {
        if (step.hasFailed()) {
            return "has failed. See `vatline failures`.";
        }
        String promises = step.missing() > 0 ? " for " + String.join(", ", step.promises()) : "";
        String deadline = step.deadline() == null ? "" : " until " + step.deadline();
        return promises.isEmpty() && deadline.isEmpty() ? "is ready to run" : "waits" + promises + deadline;
    }

    private static void printPromise(Explanation why) {
        say(why.promise()
                + switch (why.state()) {
                    case WAITING ->
                        " has been waiting for " + Words.time(Objects.requireNonNullElse(why.ageMillis(), 0L)) + ".";
                    case SETTLED -> " has settled.";
                    case GONE -> " is in no kernel: it has settled and retired, or was let go, or never existed.";
                    case UNKNOWN -> " is in none of the kernels that answer.";
                });
        for (Explanation.Holder holder : why.holders()) {
            say("Held by " + holder.holder() + " in kernel " + holder.kernel()
                    + (!holder.isTold()
                            ? "."
                            : holder.failure().isEmpty()
                                    ? ", which has its value."
                                    : ", which was told " + holder.failure()));
        }
        if (why.holderCount() > why.holders().size()) {
            say("Held by " + Words.count(why.holderCount() - why.holders().size(), "other") + ".");
        }
        if (why.queuedFrames() > 0) {
            say("Queued behind it: " + Words.count(why.queuedFrames(), "frame") + ", " + Words.size(why.queuedBytes())
                    + ".");
        }
        if (!why.waits().isEmpty()) {
            say("");
        }
        for (Wait wait : why.waits()) {
            say("  ".repeat(Math.min(wait.depth(), DEEPEST_INDENT)) + "- " + wait.text()
                    + (wait.waitedMillis() == null ? "" : " [" + Words.time(wait.waitedMillis()) + "]"));
        }
    }

    @Override
    int exitCode(Record result) {
        if (result instanceof RowWaits waits) {
            boolean isUncertain = waits.rows().stream()
                    .flatMap(row -> row.promises().stream())
                    .anyMatch(why -> exitCodeOf(why) == ATTENTION);
            return isUncertain ? ATTENTION : ExitCode.OK;
        }
        return exitCodeOf((Explanation) result);
    }

    private static int exitCodeOf(Explanation why) {
        return switch (why.state()) {
            case WAITING, SETTLED ->
                why.waits().stream().anyMatch(wait -> wait.kind() == Wait.Kind.SILENT) ? ATTENTION : ExitCode.OK;
            case UNKNOWN -> ATTENTION;
            case GONE -> NOT_FOUND;
        };
    }
}
