package dev.vatline.cli.programs;

import dev.vatline.cli.admin.Columns;
import dev.vatline.client.Client;
import dev.vatline.values.directory.FrontDesk.Subscription;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code vatline topics}. */
@Command(
        name = "topics",
        description = "List the topics' subscribers. `status` shows those that fall behind.",
        subcommands = {TopicsCommand.Subscribe.class, TopicsCommand.Unsubscribe.class})
public final class TopicsCommand extends Connected {
    @Override
    void run(Client client) {
        List<Subscription> all = await(client, client.frontDesk().subscriptions()).stream()
                .flatMap(part -> await(client, part).stream())
                .sorted(Comparator.comparing(Subscription::topic).thenComparing(Subscription::subscriber))
                .toList();
        Columns table = new Columns("TOPIC", "SUBSCRIBER");
        all.forEach(it -> table.add(it.topic(), it.subscriber()));
        print(
                Map.of("subscriptions", all),
                all.isEmpty() ? "No topic has a subscriber." : table.toString().stripTrailing());
    }

    @Command(name = "subscribe", description = "Have a service read a topic, from the oldest entry that is kept.")
    static final class Subscribe extends Connected {
        @Parameters(index = "0", paramLabel = "TOPIC", description = "The name that programs give to emit.")
        private String topic = "";

        @Parameters(
                index = "1",
                paramLabel = "SERVICE",
                description =
                        "It is created, for Java and HTTP readers, unless it exists. With -, entries are discarded.")
        private String service = "";

        @Override
        void run(Client client) {
            new Subscribing(client, promise -> await(client, promise)).subscribe(topic, service);
            print(new Subscription(topic, service), service + " reads " + topic + ".");
        }
    }

    @Command(name = "unsubscribe", description = "Stop keeping a topic's entries for a service. The service stays.")
    static final class Unsubscribe extends Connected {
        @Parameters(index = "0", paramLabel = "TOPIC", description = "The topic's name.")
        private String topic = "";

        @Parameters(index = "1", paramLabel = "SERVICE", description = "One of its subscribers.")
        private String service = "";

        @Override
        void run(Client client) {
            await(client, client.frontDesk().changeSubscriber(topic, service, false));
            print(new Subscription(topic, service), service + " no longer reads " + topic + ".");
        }
    }
}
