package dev.vatline.cli.admin;

import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Callers;
import dev.vatline.runtime.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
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

    @Option(
            names = "--all-methods",
            description =
                    "From now on, carry it also where no program asks, as for the events of a program that only emits.")
    private boolean hasAllMethods;

    @Mixin
    private Operator operator = new Operator();

    @Override
    public void run() {
        if (isNone && (hasAllMethods || !holders.isEmpty())) {
            throw new IllegalArgumentException("--none takes no holder and no --all-methods");
        } else if (isNone || hasAllMethods || !holders.isEmpty()) {
            boolean keepsHolders = hasAllMethods && holders.isEmpty();
            operator.amendEverywhere(new MetadataChange.Callers(
                    keepsHolders ? Grant.ALL : holders,
                    keepsHolders,
                    hasAllMethods ? List.copyOf(Callers.ALL_METHODS) : List.of()));
        }
        Callers callers = operator.metadata().callers();
        if (callers.holders().isEmpty()) {
            System.out.println("No request carries its caller.");
            return;
        }
        System.out.println(Labels.printable(
                "The requests of these holders carry their caller: " + String.join(", ", callers.holders())));
        System.out.println(Labels.printable("They do so if they make a vat, or call one of these methods: "
                + String.join(", ", new TreeSet<>(callers.methods()))));
    }
}
