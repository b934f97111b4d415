package dev.vatline.cli.admin;

import dev.vatline.node.diagnosis.Breaker;
import dev.vatline.node.diagnosis.Probe;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline break}. */
@Command(
        name = "break",
        description = "Break a stuck promise, for all of its holders alike. This cannot be undone.",
        footer = {
            "",
            "Every holder gets the failure BrokenByOperator, with certainty UNKNOWN. Calls",
            "that were queued behind the promise get it with NOT_RUN, and never run. If the",
            "promise is a call's result, that call may still run. A later answer or",
            "resolution is discarded for everyone."
        },
        exitCodeList = {
            "0:It is broken, and that has been saved.",
            "1:No right to operate, or no answer: 'vatline why' shows if it broke.",
            Diagnosis.MISUSED,
            "3:It was not broken, and the message says why.",
            "4:No kernel has it: it has settled and retired, or never existed."
        })
public final class BreakCommand extends Diagnosis<Breaker.Broken> {
    @Parameters(paramLabel = "PROMISE", converter = PromiseName.class, description = "Its name, such as p3.1207.")
    private long promise;

    @Option(names = "--reason", paramLabel = "TEXT", description = "The failure's message.")
    private String reason = "an operator broke the promise";

    @Override
    Breaker.Broken gather(Probe probe) {
        return Breaker.breakPromise(probe, promise, reason);
    }

    @Override
    void print(Breaker.Broken broken) {
        say("Broke " + broken.promise() + " in kernel " + broken.kernel()
                + ". Every holder is told BrokenByOperator (UNKNOWN): " + broken.reason());
        say("Calls that were queued behind it are rejected, and did not run.");
        say(
                broken.call() == null
                        ? "Any later resolution is discarded."
                        : "It was the result of " + broken.call()
                                + ", which may have run or may still run. Its answer is discarded.");
    }
}
