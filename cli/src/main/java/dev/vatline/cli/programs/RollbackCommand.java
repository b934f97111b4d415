package dev.vatline.cli.programs;

import dev.vatline.client.Client;
import dev.vatline.values.directory.ProgramInfo;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Switches a program's vats to a version that is already stored. */
@Command(name = "rollback", description = "Return a program to an earlier version. Its vats keep their state.")
public final class RollbackCommand extends Connected {
    @Parameters(paramLabel = "PROGRAM", description = "The program's name.")
    private String program = "";

    @Option(names = "--to", paramLabel = "VERSION", description = "By default, the version that ran before this one.")
    private @Nullable Integer version;

    @Override
    void run(Client client) {
        ProgramInfo info = await(client, client.frontDesk().rollBack(program, Optional.ofNullable(version)));
        print(info, ProgramsCommand.describe(info));
    }
}
