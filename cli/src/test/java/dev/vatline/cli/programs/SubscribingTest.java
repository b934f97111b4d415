package dev.vatline.cli.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.values.service.ServicePolicy;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubscribingTest {
    @Test
    void aSubscriptionBeforeTheRaiseLeavesNoService() {
        Client client =
                World.plan().regions("east").clusterVersion(Versions.V5).start().client("east");

        assertThatThrownBy(() -> subscribe(client, "ledger")).hasMessageContaining("version 6");

        assertThat(services(client)).isEmpty();
    }

    @Test
    void oneSubscriberTooManyLeavesNoNewServiceAndEndsNoOldOne() {
        World world = World.plan().regions("east").start();
        Client client = world.client("east");
        world.createService("old", ServicePolicy.DEFAULT);
        for (int number = 0; number < 32; number++) {
            subscribe(client, "reader-" + number);
        }

        for (String service : List.of("new", "old")) {
            assertThatThrownBy(() -> subscribe(client, service)).hasMessageContaining("32 subscribers");
        }

        assertThat(services(client)).hasSize(33).contains("old");
    }

    private static void subscribe(Client client, String service) {
        new Subscribing(client, promise -> client.await(promise)).subscribe("payments", service);
    }

    private static List<String> services(Client client) {
        return client.await(client.frontDesk().services());
    }
}
