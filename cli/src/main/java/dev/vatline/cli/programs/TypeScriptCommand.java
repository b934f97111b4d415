package dev.vatline.cli.programs;

import dev.vatline.gateway.typescript.TypeScript;
import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.runtime.vat.ObjectType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline typescript}. */
@Command(
        name = "typescript",
        description = "Print TypeScript declarations for a program's remote interfaces.",
        footer = {"", "It needs no cluster. The jar is checked and loaded as 'deploy' would do it."})
public final class TypeScriptCommand implements Callable<Integer> {
    @Parameters(paramLabel = "JAR", description = "The program's classes.")
    private Path jar = Path.of("");

    // Gives the types of a jar that the isolation checks refuse. Off, since its code could then read this user's files.
    // Turn it on only for your own trusted program. It has no gain to measure. See journal/design/trusted-programs.md.
    @Option(names = "--trusted", description = "Load it as 'deploy --trusted' would. Its code may run, unchecked.")
    private boolean isTrusted;

    @Override
    public Integer call() throws IOException {
        LoadedProgram program = LoadedProgram.load(Jar.toStore(JarCommand.read(jar), isTrusted));
        String module = TypeScript.declare(
                program.durableTypes().stream().<Class<?>>map(ObjectType::type).toList());
        System.out.writeBytes(module.getBytes(StandardCharsets.UTF_8));
        System.out.flush();
        return ExitCode.OK;
    }
}
