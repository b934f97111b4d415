package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.cli.TestPrograms;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.time.ZoneId;
import java.util.LinkedList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A careless trusted program on real nodes, with the default heap. */
@Timeout(300)
class TrustedProgramIT {
    enum Mistake {
        KEEPING_ARRAYS,
        KEEPING_SMALL_OBJECTS,
        LOOPING,
        RECURSING,
        SLEEPING
    }

    interface Careless extends Remote {
        Promise<Integer> make(Mistake mistake) throws InterruptedException;

        Promise<String> describe();
    }

    static final class CarelessVat extends Durable<Void> implements Careless {
        private int mistakes;

        @Override
        @SuppressWarnings("JdkObsolete") // A long chain is the slowest thing to collect.
        public Promise<Integer> make(Mistake mistake) throws InterruptedException {
            mistakes++;
            List<Object> kept = new LinkedList<>();
            while (mistakes > 0) {
                switch (mistake) {
                    case KEEPING_ARRAYS -> kept.add(new long[1000]);
                    case KEEPING_SMALL_OBJECTS -> kept.add(new long[10]);
                    case LOOPING -> Thread.onSpinWait();
                    case RECURSING -> kept.add(make(mistake));
                    case SLEEPING -> Thread.sleep(Long.MAX_VALUE);
                }
            }
            return Promise.of(kept.size());
        }

        @Override
        @SuppressWarnings("StringCaseLocaleUsage")
        public Promise<String> describe() {
            return Promise.of("mistakes: ".toUpperCase() + mistakes + " at "
                    + Instant.EPOCH.atZone(ZoneId.systemDefault()).toLocalTime());
        }
    }

    @Test
    void aNodeRefusesItUnlessItsOwnFileAllowsIt() throws IOException {
        try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(1))) {
            LocalNode node = cluster.nodes().getFirst();
            Files.writeString(
                    node.configFile(), Files.readString(node.configFile()).replace("allow_trusted = true", ""));
            node.restart();
            try (Client client = Client.connect(cluster.operatorOptions())) {
                assertThatThrownBy(() -> TestPrograms.trusted(client, CarelessVat.class))
                        .hasMessageContaining("set allow_trusted = true");
                assertThatThrownBy(() -> client.await(
                                client.create("careless", Careless.class, Blueprint.of(CarelessVat.class))))
                        .as("the class is on this node's class path")
                        .hasMessageContaining("names no program");
            }
        }
    }

    @Test
    void aTrustedProgramsRunawayTurnsAreUndoneAndItSeesNothingOfItsHost() {
        ClusterPlan plan = ClusterPlan.of(3).javaOptions(List.of("-Duser.timezone=America/Lima", "-Duser.language=tr"));
        try (LocalCluster cluster = LocalCluster.start(plan);
                Client client = Client.connect(cluster.operatorOptions())) {
            Careless vat = client.create("careless", Careless.class, TestPrograms.trusted(client, CarelessVat.class));
            for (Mistake mistake : Mistake.values()) {
                assertThatThrownBy(() -> client.await(vat.make(mistake))).hasMessageContaining("TurnAborted");
                assertThat(client.await(vat.describe())).isEqualTo("MISTAKES: 0 at 00:00");
            }
            assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
        }
    }
}
