package dev.vatline.cli.programs;

import dev.vatline.api.Promise;
import dev.vatline.cli.admin.Columns;
import dev.vatline.client.Client;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.service.ServiceInfo;
import dev.vatline.values.service.ServicePolicy;
import java.util.List;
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
    @Override
    void run(Client client) {
        FrontDesk desk = client.frontDesk();
        List<Promise<ServiceInfo>> asked = await(client, desk.services()).stream()
                .sorted()
                .map(desk::describeService)
                .toList();
        List<ServiceInfo> services =
                asked.stream().map(each -> await(client, each)).toList();
        Columns table = new Columns("SERVICE", "WAITING", "RUNNING", "OLDEST", "POLICY", "TROUBLE");
        services.forEach(it -> table.add(
                it.name(),
                it.waiting(),
                it.running(),
                it.waiting() == 0 ? null : Words.time(it.oldestMillis()),
                it.policy().describe(),
                it.trouble().isEmpty() ? null : it.trouble()));
        print(
                Map.of("services", services),
                services.isEmpty() ? "There is no service." : table.toString().stripTrailing());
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
