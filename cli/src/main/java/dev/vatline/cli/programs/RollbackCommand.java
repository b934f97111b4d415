package dev.vatline.cli.programs;

import dev.vatline.api.Failure;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.Labels;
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

    @Option(
            names = "--to",
            paramLabel = "VERSION",
            description =
                    "By default, the version that ran before this one. After `upgrade --only`, the one that the other vats run."
                            + " After a rollback there is no default, so that repeating one changes nothing.")
    private @Nullable Integer version;

    @Option(
            names = "--park",
            description = "Go back even if that version lacks part of a saved record. A turn that meets one is parked"
                    + " until a version that knows it runs again. The command first says what may be parked or fail.")
    private boolean parks;

    @Override
    void run(Client client) {
        ProgramInfo info = rollBack(client, Optional.ofNullable(version));
        print(info, ProgramsCommand.describe(info));
    }

    private ProgramInfo rollBack(Client client, Optional<Integer> target) {
        try {
            return await(client, client.frontDesk().rollBack(program, target));
        } catch (Failure failure) {
            if (!parks || !failure.type().equals("RollbackWouldPark")) {
                throw failure;
            }
            System.err.println("Warning: "
                    + Labels.harmless(failure.message().lines().findFirst().orElseThrow()));
            return await(client, client.frontDesk().rollBackParking(program, target));
        }
    }
}
