package dev.vatline.cli.programs;

import dev.vatline.values.directory.FrontDesk;
import picocli.CommandLine.Command;

/** Stores a program's first version. */
@Command(name = "deploy", description = "Check a program and store it in the cluster.")
public final class DeployCommand extends JarCommand {
    @Override
    FrontDesk.Intent intent() {
        return FrontDesk.Intent.DEPLOY;
    }
}
