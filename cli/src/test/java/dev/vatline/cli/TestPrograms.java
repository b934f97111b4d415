package dev.vatline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.client.Client;
import dev.vatline.simulator.ProgramJars;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.spi.ToolProvider;

/** Gives real nodes the vats that are written among the tests. */
public final class TestPrograms {
    private TestPrograms() {}

    /** Makes a jar of this name in a folder, from the source of Bank.java. */
    public static Path compile(Path folder, String name, String bank) throws IOException {
        Path classes = Files.createDirectory(folder.resolve(name));
        Path source = Files.writeString(folder.resolve("Bank.java"), bank);
        Path jar = folder.resolve(name + ".jar");
        String classPath = System.getProperty("java.class.path");
        run("javac", "-proc:none", "-nowarn", "-cp", classPath, "-d", classes.toString(), source.toString());
        run("jar", "cf", jar.toString(), "-C", classes.toString(), ".");
        return jar;
    }

    private static void run(String tool, String... arguments) {
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }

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
