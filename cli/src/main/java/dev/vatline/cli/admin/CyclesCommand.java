package dev.vatline.cli.admin;

import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code vatline cycles}. */
@Command(
        name = "cycles",
        description = "Find objects that are kept alive only by a cycle, across kernels.",
        footer = {
            "",
            "It reads every reference in the cluster, and changes nothing. Ending one vat of",
            "a cycle frees the rest."
        },
        exitCodeListHeading = Diagnosis.EXIT_HEADING,
        exitCodeList = {
            "0:There are none.",
            "1:Not every kernel answered, or the token has no right to administer.",
            Diagnosis.MISUSED,
            "3:There are some."
        })
public final class CyclesCommand extends Diagnosis<Cycles> {
    @Option(
            names = "--limit",
            paramLabel = "N",
            converter = Limit.class,
            description = "How many groups to show, largest first.")
    private int limit = 10;

    @Override
    Cycles gather(Probe probe) {
        return Cycles.find(probe, limit);
    }

    @Override
    void print(Cycles found) {
        say(
                found.groupCount() == 0
                        ? "No object is kept alive only by a cycle."
                        : "Kept alive only by cycles: " + Words.count(found.objectCount(), "object") + " in "
                                + Words.count(found.groupCount(), "group") + ".");
        for (Cycles.Group group : found.cycles()) {
            say("");
            say(Words.count(group.objectCount(), "object") + " in kernels " + group.kernels() + ":");
            Columns columns = new Columns("OBJECT", "IN", "CLASS", "HOLDS");
            group.members()
                    .forEach(member -> columns.add(
                            member.object(), member.vat(), member.className(), String.join(" ", member.holds())));
            System.out.print(columns);
        }
    }

    @Override
    int exitCode(Cycles found) {
        return found.groupCount() == 0 ? ExitCode.OK : ATTENTION;
    }
}
