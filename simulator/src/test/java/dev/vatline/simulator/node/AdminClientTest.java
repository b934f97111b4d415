package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.simulator.World;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminClientTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 6})
    void requestsThatFailTogetherAllMoveOnFromADeadNode(int requests) {
        World world = World.plan().regions("east").start();
        world.node("east-0").crash();
        AdminClient operator = world.operator("east");

        var replies = Stream.generate(() -> operator.ask(new AdminRequest.Status()))
                .limit(requests)
                .toList();

        assertThat(replies).allSatisfy(reply -> assertThat(world.await(reply)).isInstanceOf(AdminReply.Reports.class));
    }
}
