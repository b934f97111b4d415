package dev.vatline.bench.load;

import dev.vatline.platform.inject.SlowDisk;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** A mixin for commands that start nodes, which can give them slow disks. */
public final class SyncDelay {
    private static final int LONGEST_MILLIS = 1000;

    @Option(
            names = "--sync-delay",
            order = 99,
            paramLabel = "MS",
            showDefaultValue = Visibility.NEVER,
            description = "Make each sync of a node's log take at least this long, as on a slow disk.")
    private double millis;

    /** The nodes' JVM options, with what this adds. */
    public List<String> addTo(List<String> javaOptions, CommandSpec spec) {
        if (!(millis >= 0 && millis <= LONGEST_MILLIS)) {
            throw new ParameterException(
                    spec.commandLine(), "--sync-delay must be from 0 to " + LONGEST_MILLIS + ", not " + millis);
        }
        return millis == 0
                ? javaOptions
                : Stream.concat(javaOptions.stream(), Stream.of(SlowDisk.javaOption(millis)))
                        .toList();
    }
}
