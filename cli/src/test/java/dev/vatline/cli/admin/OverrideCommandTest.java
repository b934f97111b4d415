package dev.vatline.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.charter.Charter;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node of three is lost, and the others have restarted. */
class OverrideCommandTest {
    private final World world = World.plan().regions("east").start();
    private final List<String> said = new ArrayList<>();

    @BeforeEach
    void loseANode() {
        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().subList(0, 2).forEach(SimulatedNode::restart);
        world.run(Duration.ofSeconds(15));
    }

    @Test
    void itCanBeRepeatedAfterAnInterruption() throws InterruptedException {
        override(List.of(Charter.KEEPERS), this::askToOverride);
        said.clear();

        override(List.of(Charter.KEEPERS, 0, 1), this::askToOverride);

        assertThat(said)
                .containsExactly(
                        "Already serving: the map.", "No longer waiting: kernel 0.", "No longer waiting: kernel 1.");
    }

    @Test
    void aRefusalIsReportedOnceTheRestHaveBeenTried() {
        assertThatThrownBy(() -> override(List.of(7, Charter.KEEPERS), this::askToOverride))
                .hasMessageContaining("there is no kernel 7");

        assertThat(said).containsExactly("No longer waiting: the map.");
    }

    @Test
    void oneThatChangesNothingIsNotCalledDone() {
        assertThatThrownBy(() -> override(List.of(0), _ -> new AdminReply.Done()))
                .hasMessageContaining("kernel 0 is not serving");

        assertThat(said).isEmpty();
    }

    private void override(List<Integer> groups, IntFunction<AdminReply> ask) throws InterruptedException {
        OverrideCommand.StatusWait wait = (_, limit) -> {
            world.run(limit);
            return ask(new AdminRequest.Status()).expect(AdminReply.Reports.class);
        };
        OverrideCommand.override(groups, ask, wait, said::add);
    }

    private AdminReply askToOverride(int group) {
        return world.await(world.operator("east").override(group));
    }

    private AdminReply ask(AdminRequest request) {
        return world.await(world.operator("east").ask(request));
    }
}
