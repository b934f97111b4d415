package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReplacingByAMemberTest {
    @Test
    void replacingByAMemberIsRefusedWhereADrainWouldBe() {
        World world = World.plan().regions("east").start();
        Operator operator = new Operator(world, "east");
        world.node("east-2").crash();
        world.run(Duration.ofSeconds(15));

        assertThat(operator.ask(new AdminRequest.Amend(
                        new MetadataChange.Replace("east-2", "east-1", Host.addressOf("east-1")))))
                .isInstanceOf(AdminReply.Refused.class);

        world.startNode("east-3", "east");
        operator.amend(new MetadataChange.Add("east-3", "east", Host.addressOf("east-3")));
        world.run(Duration.ofSeconds(5));
        operator.amend(new MetadataChange.Replace("east-2", "east-3", Host.addressOf("east-3")));
        operator.awaitMap(map -> map.hasRemoved("east-2"));
    }
}
