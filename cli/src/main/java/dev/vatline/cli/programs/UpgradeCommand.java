package dev.vatline.cli.programs;

import dev.vatline.values.directory.FrontDesk;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stores a later version, and switches every vat to it. */
@Command(name = "upgrade", description = "Switch a program's vats to a new version, with their calls in flight.")
public final class UpgradeCommand extends JarCommand {
    // Lets a program drop what it no longer uses. Off, since saved objects, waiting steps and callers may still need
    // it. Turn it on once none does. Its gain was not measured. See journal/upgrades.md.
    @Option(
            names = "--allow-removals",
            description = "Let it remove methods, steps, classes and tables. Calls to a removed method then fail.")
    private boolean allowRemovals;

    @Override
    FrontDesk.Intent intent() {
        return allowRemovals ? FrontDesk.Intent.UPGRADE_WITH_REMOVALS : FrontDesk.Intent.UPGRADE;
    }
}
