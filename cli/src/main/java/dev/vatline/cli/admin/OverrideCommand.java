package dev.vatline.cli.admin;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.charter.Charter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline override}. */
@Command(
        name = "override",
        description = {
            "Resume a kernel whose replicas wait for a node that is gone for good.",
            "",
            "A replica that restarts cannot tell whether its disk has gone back in time, so it waits to hear from"
                    + " both of its peers. If you can bring the missing node back, even with an empty disk, do that."
                    + " Otherwise make sure that it is stopped: the replicas that answer go on without it.",
            "",
            "The risk: if the waiting replica's disk really is old or empty, then whatever only it and the missing"
                    + " node had saved is lost. If its disk is intact, nothing is."
        })
public final class OverrideCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "KERNEL",
            description = "A kernel's number, or \"map\", as status names it.")
    private List<String> groups = new ArrayList<>();

    @Option(names = "--accept-risk", description = "Required: says that you have read the risk.")
    private boolean acceptsRisk;

    @Mixin
    private Operator operator = new Operator();

    @Override
    public Integer call() {
        List<Integer> numbers = groups.stream().map(OverrideCommand::number).toList();
        if (!acceptsRisk) {
            throw new IllegalArgumentException("if the waiting replica's disk is old or empty, this loses saved calls."
                    + " Read `vatline override --help`, and then add --accept-risk");
        }
        for (int group : numbers) {
            operator.ask(new AdminRequest.OverrideGate(group), AdminReply.Done.class);
            System.out.println("No longer waiting: " + Charter.show(group) + ".");
        }
        return 0;
    }

    private static int number(String group) {
        if (group.equalsIgnoreCase("map")) {
            return Charter.KEEPERS;
        }
        if (!group.matches("[0-9]{1,5}")) {
            throw new IllegalArgumentException(group + " is neither a kernel's number nor \"map\"");
        }
        return Integer.parseInt(group);
    }
}
