package dev.vatline.cli.programs;

import dev.vatline.client.Client;
import dev.vatline.values.directory.ProgramInfo;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** Lists the deployed programs. */
@Command(name = "programs", description = "List the deployed programs and their versions.")
public final class ProgramsCommand extends Connected {
    @Override
    void run(Client client) {
        List<ProgramInfo> programs = await(client, client.frontDesk().programs());
        String lines = programs.stream().map(ProgramsCommand::describe).collect(Collectors.joining("\n"));
        print(Map.of("programs", programs), programs.isEmpty() ? "No program is deployed." : lines);
    }

    static String describe(ProgramInfo program) {
        return "%s is at version %d of %d (%.12s%s)%s%s%s"
                .formatted(
                        program.name(),
                        program.version(),
                        program.latestVersion(),
                        program.digest(),
                        program.trusted() ? ", trusted" : "",
                        program.reach().isEmpty() ? "" : ", and reaches " + String.join(", ", program.reach()),
                        program.trial()
                                .map(trial -> "; but version %d (%.12s) runs in %s"
                                        .formatted(trial.version(), trial.digest(), String.join(", ", trial.vats())))
                                .orElse(""),
                        program.changing() ? "; a change has not yet reached every kernel" : "");
    }
}
