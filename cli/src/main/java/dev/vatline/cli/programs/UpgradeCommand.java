package dev.vatline.cli.programs;

import dev.vatline.values.directory.FrontDesk;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stores a later version, and switches every vat to it. */
@Command(name = "upgrade", description = "Switch a program's vats to a new version, with their calls in flight.")
public final class UpgradeCommand extends JarCommand {
    // Lets a program drop what it no longer uses. Off, since saved objects, waiting steps and callers may still need
    // it. Turn it on once none does. Its gain was not measured. See journal/design/upgrades.md.
    @Option(
            names = "--allow-removals",
            description = "Let it remove methods, steps, classes and tables. Calls to a removed method then fail.")
    private boolean allowRemovals;

    @Option(
            names = "--only",
            paramLabel = "VATS",
            description = "Switch only these vats: a name, or a prefix that ends in *. Can be repeated. Later, upgrade"
                    + " without it to switch the rest, or roll back.")
    private List<String> only = new ArrayList<>();

    @Override
    List<String> only() {
        return only;
    }

    @Override
    FrontDesk.Intent intent() {
        return allowRemovals ? FrontDesk.Intent.UPGRADE_WITH_REMOVALS : FrontDesk.Intent.UPGRADE;
    }
}
