package dev.vatline.cli.programs;

import dev.vatline.client.Client;
import dev.vatline.values.directory.ProgramVersion;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists a program's stored versions, and drops old ones. */
@Command(name = "versions", description = "List a program's stored versions, or drop old ones.")
public final class VersionsCommand extends Connected {
    @Parameters(paramLabel = "PROGRAM", description = "The program's name.")
    private String program = "";

    @Option(
            names = "--keep",
            paramLabel = "COUNT",
            description =
                    "Drop all but this many of the newest. The running version and the one that ran before it stay.")
    private @Nullable Integer keep;

    @Override
    void run(Client client) {
        if (keep != null) {
            await(client, client.frontDesk().prune(program, keep));
        }
        List<ProgramVersion> versions = await(client, client.frontDesk().versions(program));
        print(
                Map.of("versions", versions),
                versions.stream().map(VersionsCommand::describe).collect(Collectors.joining("\n")));
    }

    private static String describe(ProgramVersion it) {
        return "%d (%.12s)%s"
                .formatted(it.version(), it.digest(), it.running() ? " runs" : it.previous() ? " ran before" : "");
    }
}
