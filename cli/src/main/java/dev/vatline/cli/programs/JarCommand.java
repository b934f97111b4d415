package dev.vatline.cli.programs;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.runtime.program.Jar;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.values.directory.TrialRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code deploy} and {@code upgrade} share. */
abstract class JarCommand extends Connected {
    @Parameters(paramLabel = "JAR", description = "The program's classes.")
    private Path jar = Path.of("");

    @Option(names = "--name", description = "The program's name. By default, the file's name without its version.")
    private @Nullable String name;

    // Lets a program use other programs' vats by name. Off, since it could end them too. Name only those that it needs.
    // It has no gain to measure. See journal/design/directory.md.
    @Option(
            names = "--reach",
            paramLabel = "VAT",
            split = ",",
            description =
                    "Other programs' vats that its vats may look up, create and end: names, or prefixes that end in *.")
    private @Nullable List<String> reach;

    // Lets a jar pass where a check cannot prove it safe. Off, since a mistaken word gives wrong answers. Use it once
    // you
    // have checked what the refusal asks. It has no gain to measure. See journal/design/upgrades-that-prove.md.
    @Option(
            names = "--vouch",
            paramLabel = "CLAIM",
            split = ",",
            description = "What you know to be true, though it cannot be checked. A refusal gives the claim to use.")
    private List<String> vouched = new ArrayList<>();
    // Lets a program use files, sockets, threads and static state. It gains no speed. Off, since the code can then read
    // a node's keys. Turn it on only for your own code that the checks refuse. See journal/design/trusted-programs.md.
    @Option(names = "--trusted", description = "Skip the isolation checks. Every node needs allow_trusted = true.")
    private boolean isTrusted;

    @Option(names = "--check", description = "Run every check against the cluster, and change nothing.")
    private boolean onlyChecks;

    abstract FrontDesk.Intent intent();

    /** The vats that are to run the jar, or none for all. */
    List<String> only() {
        return List.of();
    }

    DeployOptions options() {
        return DeployOptions.NONE.vouching(vouched).trusted(isTrusted);
    }

    @Override
    final void run(Client client) throws IOException {
        byte[] bytes = read(jar);
        String program =
                name == null ? jar.getFileName().toString().replaceFirst("(?i)(-[0-9]+\\.[0-9].*)?\\.jar$", "") : name;
        if (!only().isEmpty() && reach != null) {
            throw new IllegalArgumentException("--reach is for all of a program's vats, so it cannot go with --only");
        }
        FrontDesk desk = client.frontDesk();
        var trial = new TrialRequest(only(), intent(), options(), onlyChecks);
        if (onlyChecks) {
            Promise<?> checked = only().isEmpty()
                    ? desk.check(program, bytes, intent(), Optional.of(options()))
                    : desk.upgradeOnly(program, bytes, trial);
            await(client, checked);
            print(Map.of("accepted", program), "The jar would be accepted as " + program + ". Nothing has changed.");
            return;
        }
        ProgramInfo info = await(
                client,
                only().isEmpty()
                        ? desk.deployWith(program, bytes, intent(), Optional.ofNullable(reach), options())
                        : desk.upgradeOnly(program, bytes, trial));
        print(info, ProgramsCommand.describe(info));
    }

    static byte[] read(Path jar) throws IOException {
        if (Files.isDirectory(jar)) {
            throw new IllegalArgumentException(jar + " is a folder: name the jar that 'mvn package' puts in target");
        }
        if (Files.size(jar) > Jar.MAX_BYTES) {
            throw new IllegalArgumentException(jar + " is larger than " + (Jar.MAX_BYTES >> 20)
                    + " MiB: leave out the libraries that only its client uses");
        }
        return Files.readAllBytes(jar);
    }
}
