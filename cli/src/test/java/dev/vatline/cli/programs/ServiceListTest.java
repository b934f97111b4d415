package dev.vatline.cli.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.cli.Json;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServiceInfo;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ServiceListTest {
    private static final List<String> NAMES = List.of("a", "b", "c", "d", "e", "f", "g", "h", "i");

    private final World world =
            World.plan().regions("east").nodesPerRegion(3).replicas(1).start();
    private final Client client = world.clientProcess("operator", "east", options -> options.onKernel(0))
            .client();

    @BeforeEach
    void createServicesInTheFirstKernel() {
        for (String name : NAMES) {
            client.await(client.frontDesk().createService(name, ServicePolicy.DEFAULT, Optional.empty()));
            move(name, 0);
        }
        world.run(Duration.ofSeconds(15));
    }

    @Test
    void servicesAreListed() {
        ServiceList list = list();

        assertThat(list.services()).map(ServiceInfo::name).isEqualTo(NAMES);
        assertThat(list.lacksAny()).isFalse();
    }

    @Test
    void servicesAreListedWhileAKernelIsDown() {
        List<List<String>> byKernel = client.await(client.frontDesk().servicesByKernel()).stream()
                .map(part -> client.await(part))
                .toList();
        String silent = byKernel.getFirst().getFirst();
        move(silent, 1);
        world.leaderOf(1).crash();

        ServiceList list = list();

        assertThat(list.services())
                .map(ServiceInfo::name)
                .isNotEmpty()
                .isEqualTo(NAMES.stream()
                        .filter(name -> !name.equals(silent) && !byKernel.get(1).contains(name))
                        .toList());
        assertThat(list.silentServices()).containsExactly(silent);
        assertThat(Json.line(list)).contains("\"silent_kernels\":1");
    }

    @Test
    void aPausedServiceIsListedAsPaused() {
        world.await(world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Pause("b", true))));
        world.run(Duration.ofSeconds(1));

        ServiceList list = list();

        assertThat(list.pausedServices()).containsExactly("b");
        assertThat(list.services()).hasSize(NAMES.size() - 1);
        assertThat(list.lacksAny()).isFalse();
    }

    private ServiceList list() {
        return ServiceList.ask(client, Duration.ofSeconds(10), Duration.ofSeconds(10));
    }

    private void move(String name, int kernel) {
        client.await(client.frontDesk().move(Move.to(name, kernel, Move.Authority.FORCED)));
    }
}
