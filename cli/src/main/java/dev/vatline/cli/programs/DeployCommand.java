package dev.vatline.cli.programs;

import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stores a program's first version. */
@Command(name = "deploy", description = "Check a program and store it in the cluster.")
public final class DeployCommand extends JarCommand {
    // Lets parked class-path vats run again. Off, since only one program can have them, and it then reaches every vat.
    // Turn it on after upgrading a cluster that has some. It has no gain to measure. See
    // journal/design/trusted-programs.md.
    @Option(
            names = "--adopt",
            description = "Take over the vats that an earlier release ran from the nodes' class path.")
    private boolean adopts;

    @Override
    DeployOptions options() {
        return super.options().adopting(adopts);
    }

    @Override
    FrontDesk.Intent intent() {
        return FrontDesk.Intent.DEPLOY;
    }
}
