package dev.vatline.cli.admin;

import dev.vatline.cli.ClusterOptions;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.UnreachableObjects;
import dev.vatline.node.diagnosis.Words;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code vatline cycles}. */
@Command(
        name = "cycles",
        description = "Find objects that are kept alive only by a cycle, and promises that wait for themselves.",
        footer = {
            "",
            "It reads every reference in the cluster, at one consistent cut. The node that leads",
            "the map collects cycles by itself. A large search needs room in java.io.tmpdir."
        },
        exitCodeList = {
            "0:There are none, or they have been collected.",
            "1:Not every kernel answered, or the token lacks the role.",
            Diagnosis.MISUSED,
            "3:There are some."
        })
public final class CyclesCommand extends Diagnosis<Cycles> {
    private static final Duration LONGEST_RETRY_PAUSE = Duration.ofSeconds(1);

    @Option(
            names = "--limit",
            paramLabel = "N",
            converter = Limit.class,
            description = "How many groups to show, largest first.")
    private int limit = 10;

    // Frees dead cycles before the next automatic search, which is an hour away by default. Off, so that asking changes
    // nothing. Turn it on when the space is needed now. Its gain was not measured. See journal/design/diagnosis.md.
    @Option(names = "--collect", description = "Collect the objects now, and break one promise of each deadlock.")
    private boolean collects;

    private boolean isPartial;

    /** See {@link UnreachableObjects}. */
    public static void collectBeforeRound(ClusterOptions cluster, String vats, Duration patience) {
        long startNanos = System.nanoTime();
        Operator operator = new Operator();
        operator.cluster = cluster;
        UnreachableObjects.collectBeforeRound(operator.probe(), newSearch(), vats, () -> {
            // At random, so as not to keep step with an archiver or with another round.
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(LONGEST_RETRY_PAUSE.toNanos()));
            return System.nanoTime() - startNanos < patience.toNanos();
        });
    }

    private static Cycles.Search newSearch() {
        return new Cycles.Search(
                new SecureRandom().nextLong(), Runtime.getRuntime().maxMemory() / 2);
    }

    @Override
    Cycles gather(Probe probe) {
        Cycles found = collects ? Cycles.collect(probe, newSearch(), limit) : Cycles.find(probe, newSearch(), limit);
        isPartial = !probe.silentKernels().isEmpty();
        return found;
    }

    @Override
    void print(Cycles found) {
        if (isPartial) {
            say("This leaves out whatever the kernels that did not answer may have a part in.");
        }
        say(
                found.groupCount() == 0
                        ? "No object is kept alive only by a cycle."
                        : (collects ? "Collected: " : "Kept alive only by cycles: ")
                                + Words.count(found.objectCount(), "object") + " in "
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
        if (found.deadlockCount() > 0) {
            say((collects ? "Broke " : "Found ") + Words.count(found.deadlockCount(), "deadlock")
                    + ", at promises such as " + String.join(" ", found.deadlocks()));
        }
    }

    @Override
    int exitCode(Cycles found) {
        if (isPartial) {
            return ExitCode.SOFTWARE;
        }
        return collects || found.groupCount() + found.deadlockCount() == 0 ? ExitCode.OK : ATTENTION;
    }
}
