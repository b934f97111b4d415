package dev.vatline.cli;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.client.Client;
import dev.vatline.simulator.ProgramJars;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import java.util.List;
import java.util.Optional;

/** Gives real nodes the vats that are written among the tests. */
public final class TestPrograms {
    private TestPrograms() {}

    /** Deploys the class's package as a trusted program, unless that has been done. */
    public static Blueprint trusted(Client client, Class<? extends Durable<?>> type, Object... arguments) {
        String name = type.getPackageName();
        if (client.await(client.frontDesk().programs()).stream()
                .noneMatch(program -> program.name().equals(name))) {
            client.await(client.frontDesk()
                    .deployWith(
                            name,
                            ProgramJars.packageOf(type),
                            FrontDesk.Intent.DEPLOY,
                            Optional.of(List.of("*")),
                            DeployOptions.NONE.trusted(true)));
        }
        return Blueprint.of(type, arguments).fromProgram(name);
    }
}
