package dev.vatline.cli.admin;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.Health;
import dev.vatline.node.charter.Charter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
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
                    + " Otherwise make sure that it is stopped: the replicas that answer go on without it."
                    + " It refuses if that node answers this command, or another node.",
            "",
            "A kernel whose only replica restarts, or most of whose replicas do, also waits for the map. Override"
                    + " that only if you know that its folders are the latest.",
            "",
            "The risk: whatever only the missing nodes and an old or empty disk had saved is lost. If one replica"
                    + " is missing and both other disks are intact, nothing is."
        })
public final class OverrideCommand implements Callable<Integer> {
    private static final Duration RESUMING = Duration.ofSeconds(20);

    /** See {@link Operator#await}. */
    interface StatusWait {
        AdminReply.Reports await(Predicate<AdminReply.Reports> isDone, Duration limit) throws InterruptedException;
    }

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
    public Integer call() throws InterruptedException {
        List<Integer> numbers = groups.stream().map(OverrideCommand::number).toList();
        if (!acceptsRisk) {
            throw new IllegalArgumentException("if the waiting replica's disk is old or empty, this loses saved calls."
                    + " Read `vatline override --help`, and then add --accept-risk");
        }
        override(numbers, group -> operator.client().override(group).join(), operator::await, System.out::println);
        return 0;
    }

    /** Tries every group, and throws unless all of them then serve. */
    static void override(List<Integer> groups, IntFunction<AdminReply> ask, StatusWait status, Consumer<String> out)
            throws InterruptedException {
        Map<Integer, String> refusals = new HashMap<>();
        for (int group : groups) {
            try {
                ask.apply(group).expect(AdminReply.Done.class);
            } catch (IllegalStateException refused) {
                refusals.put(group, String.valueOf(refused.getMessage()));
            }
        }
        Health health = new Health(status.await(
                reports -> groups.stream()
                        .allMatch(group -> refusals.containsKey(group) || new Health(reports).lead(group) != null),
                RESUMING));
        List<String> failures = new ArrayList<>();
        for (int group : groups) {
            if (health.lead(group) != null) {
                out.accept((refusals.containsKey(group) ? "Already serving: " : "No longer waiting: ")
                        + Charter.show(group) + ".");
            } else {
                failures.add(Charter.show(group) + " is not serving: "
                        + refusals.getOrDefault(
                                group, "it was overridden, and `vatline status` says what it waits for now"));
            }
        }
        if (!failures.isEmpty()) {
            throw new IllegalStateException(String.join("; ", failures));
        }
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
