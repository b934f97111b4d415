package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.ShownNames;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyShownReferencesTest {
    private static final int COUNT = 51_000;

    @Test
    void oneShardKeepsMoreReferencesThanOneTurnCanSave() {
        World world = World.plan()
                .seed(11)
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .start();
        Client client = world.client("east");
        Desk desk = ClientTestBase.desk(client, "ann", 0);
        Map<String, Remote> references = new LinkedHashMap<>();
        IntStream.range(0, COUNT).forEach(number -> references.put("r" + number, desk));

        Map<String, Long> marks = client.await(client.frontDesk().keepShown(references));

        for (int number = COUNT - 1; number > 0; number -= 999) {
            Remote shown = client.frontDesk().shown(ShownNames.withMark("r" + number, marks.get("r" + number)));
            assertThat(client.await(shown)).isEqualTo(desk);
        }
    }
}
