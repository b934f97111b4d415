package dev.vatline.cli.admin;

import dev.vatline.node.diagnosis.Explanation;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Wait;
import dev.vatline.node.diagnosis.Why;
import dev.vatline.node.diagnosis.Words;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** {@code vatline why}. */
@Command(
        name = "why",
        description = "Show what a promise is waiting for, across machines.",
        footer = {
            "",
            "A promise's name is in its toString(), in a timeout's message, and in the lists",
            "of 'vatline promises' and 'vatline inspect'."
        },
        exitCodeListHeading = Diagnosis.EXIT_HEADING,
        exitCodeList = {
            "0:The promise was found, waiting or settled.",
            Diagnosis.FAILED,
            Diagnosis.MISUSED,
            "3:A kernel that the answer depends on is silent.",
            "4:No kernel has the promise."
        })
public final class WhyCommand extends Diagnosis<Explanation> {
    private static final int DEEPEST_INDENT = 16;

    @Parameters(paramLabel = "PROMISE", converter = PromiseName.class, description = "Its name, such as p3.1207.")
    private long promise;

    @Override
    Explanation gather(Probe probe) {
        return Why.explain(probe, promise);
    }

    @Override
    void print(Explanation why) {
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
    int exitCode(Explanation why) {
        return switch (why.state()) {
            case WAITING, SETTLED ->
                why.waits().stream().anyMatch(wait -> wait.kind() == Wait.Kind.SILENT) ? ATTENTION : ExitCode.OK;
            case UNKNOWN -> ATTENTION;
            case GONE -> NOT_FOUND;
        };
    }
}
