package dev.vatline.cli.admin;

import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline callers}. */
@Command(name = "callers", description = "Show or change whose requests tell programs their caller.")
public final class CallersCommand implements Runnable {
    @Parameters(paramLabel = "HOLDER", description = "Names, or prefixes that end in *. They replace the present ones.")
    private List<String> holders = new ArrayList<>();

    @Option(names = "--none", description = "Carry no caller, until a program that asks for one is next released.")
    private boolean isNone;

    @Mixin
    private Operator operator = new Operator();

    @Override
    public void run() {
        if (isNone && !holders.isEmpty()) {
            throw new IllegalArgumentException("--none takes no holder");
        } else if (isNone || !holders.isEmpty()) {
            operator.amendEverywhere(new MetadataChange.Callers(holders, false));
        }
        List<String> all = operator.metadata().callers();
        System.out.println(
                all.isEmpty()
                        ? "No request carries its caller."
                        : Labels.printable(
                                "The requests of these holders carry their caller: " + String.join(", ", all)));
    }
}
