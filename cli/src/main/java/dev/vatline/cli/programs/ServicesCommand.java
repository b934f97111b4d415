package dev.vatline.cli.programs;

import dev.vatline.cli.admin.Columns;
import dev.vatline.client.Client;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code vatline services}. */
@Command(
        name = "services",
        description =
                "List the services, with their policies and the calls that wait. `vats move` and `vats end` take a service too.",
        subcommands = {ServicesCommand.Create.class, ServicesCommand.Change.class})
public final class ServicesCommand extends Connected {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    @Override
    void run(Client client) {
        ServiceList list = ServiceList.ask(client, timeout(), timeoutOr(PATIENCE));
        Columns table = new Columns("SERVICE", "WAITING", "RUNNING", "OLDEST", "POLICY", "TROUBLE");
        list.services()
                .forEach(it -> table.add(
                        it.name(),
                        it.waiting(),
                        it.running(),
                        it.waiting() == 0 ? null : Words.time(it.oldestMillis()),
                        it.policy().describe(),
                        it.trouble().isEmpty() ? null : it.trouble()));
        list.pausedServices().forEach(name -> table.add(name, null, null, null, null, "it is paused"));
        list.silentServices().forEach(name -> table.add(name, null, null, null, null, "it does not answer"));
        String text = table.toString().stripTrailing();
        if (list.silentKernels() > 0) {
            text += "\nSome may be missing: %s with names did not answer. See `vatline status`."
                    .formatted(Words.count(list.silentKernels(), "kernel"));
        }
        if (list.lacksAny()) {
            print(list, text);
            failInTheEnd();
        } else if (!list.pausedServices().isEmpty()) {
            print(list, text);
        } else {
            print(Map.of("services", list.services()), list.services().isEmpty() ? "There is no service." : text);
        }
    }

    @Command(name = "create", description = "Create a service, for Java workers or for an HTTP address.")
    static final class Create extends Connected {
        @Mixin
        private PolicyOptions options = new PolicyOptions();

        @Option(
                names = "--in",
                paramLabel = "REGION",
                description = "Keep its calls in this region, and post them from there.")
        private @Nullable String region;

        @Override
        void run(Client client) {
            ServicePolicy policy = options.over(ServicePolicy.DEFAULT);
            await(client, client.frontDesk().createService(options.name, policy, Optional.ofNullable(region)));
            print(
                    Map.of("name", options.name, "policy", policy),
                    "Created " + options.name + ": " + policy.describe() + ".");
        }
    }

    @Command(
            name = "set",
            description = "Change a service's policy, also for the calls that wait. What you leave out stays.")
    static final class Change extends Connected {
        @Mixin
        private PolicyOptions options = new PolicyOptions();

        @Override
        void run(Client client) {
            ServicePolicy policy = options.over(await(client, client.frontDesk().describeService(options.name))
                    .policy());
            await(client, client.frontDesk().configureService(options.name, policy));
            print(
                    Map.of("name", options.name, "policy", policy),
                    "Changed " + options.name + ": " + policy.describe() + ".");
        }
    }
}
