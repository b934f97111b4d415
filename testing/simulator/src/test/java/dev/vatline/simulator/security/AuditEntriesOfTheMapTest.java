package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change that is in force has its entry in the audit log, whichever one keeper the map goes on from. */
class AuditEntriesOfTheMapTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);

    private final List<String> issued = new ArrayList<>();
    private World world;
    private Operator operator;

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void anOverrideFromAKeeperThatMissedManyChangesKeepsEveryEntry(long seed) {
        start(World.plan().seed(seed).mapOfThree());
        assertThatOverridesFromOneKeeperKeepEveryEntry();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void anOverrideFromOneOfSixKeepersKeepsEveryEntry(long seed) {
        start(World.plan().seed(seed));
        operator.awaitSixKeepers();
        assertThatOverridesFromOneKeeperKeepEveryEntry();
    }

    private void assertThatOverridesFromOneKeeperKeepEveryEntry() {
        SplittableRandom dice = world.random();
        for (int round = 0; round < 2; round++) {
            List<SimulatedNode> keepers = keepers();
            Collections.shuffle(keepers, dice);
            issue(dice.nextInt(50));
            keepers.removeFirst().crash();
            world.run(A_WHILE);
            issue(dice.nextInt(20, 40));
            if (dice.nextBoolean()) {
                keepers.forEach(SimulatedNode::crash);
                keepers.forEach(SimulatedNode::restart);
            }
            issue(dice.nextInt(20, 40));
            world.run(A_WHILE);
            keepers.forEach(SimulatedNode::destroy);
            world.heal();
            world.run(A_WHILE);
            assertThat(operator.ask(new AdminRequest.OverrideGate(ClusterMetadata.KEEPERS, OverrideConsent.TO_LOSS)))
                    .isEqualTo(new AdminReply.Done());
            if (keepers.size() > 2) {
                overrideKernelsThatLostTwoDisks();
            }
            operator.awaitHealthy();

            assertThat(subjectsOf("token create")).isEqualTo(issued);
        }
    }

    @Test
    void afterAThousandChangesWithoutAKeeperOnlyRevocationsAndRepairsAreMade() {
        start(World.plan().regions("east"));
        SimulatedNode absent = keepers().getLast();
        absent.crash();
        issue(1_000);

        assertThat(operator.ask(new AdminRequest.Amend(issueOf("one-too-many"))))
                .isInstanceOfSatisfying(
                        AdminReply.Unavailable.class,
                        reply -> assertThat(reply.reason()).contains("audit log", "replace"));
        operator.amend(issueOf(issued.getLast()));
        operator.amend(new MetadataChange.Revoke(issued.getFirst()));
        world.startNode("east-3", "east");
        operator.amend(new MetadataChange.Replace(absent.name(), "east-3", Host.addressOf("east-3")));
        operator.awaitHealthy();
        issue(1);

        assertThat(world.node("east-0").metadata().changes()).hasSize(32);
        assertThat(subjectsOf("token create")).isEqualTo(issued);
        assertThat(subjectsOf("token revoke")).containsExactly(issued.getFirst());
    }

    /** The names have one hash code. */
    @Test
    void changesOfOneMillisecondEachHaveAnEntry() {
        start(World.plan().regions("east"));
        List<String> names = List.of("AaAa", "AaBB", "BBAa", "BBBB");
        var admin = world.operator("east");
        names.stream()
                .map(name -> admin.ask(new AdminRequest.Amend(issueOf(name))))
                .toList()
                .forEach(world::await);

        assertThat(subjectsOf("token create")).containsExactlyInAnyOrderElementsOf(names);
    }

    private void overrideKernelsThatLostTwoDisks() {
        world.run(A_WHILE);
        for (int kernel : world.kernelIds()) {
            if (operator.health().lead(kernel) == null) {
                var _ = operator.ask(new AdminRequest.OverrideGate(kernel, OverrideConsent.TO_LOSS));
            }
        }
    }

    private void start(Plan plan) {
        world = plan.start();
        operator = new Operator(world, "east");
    }

    private List<SimulatedNode> keepers() {
        return new ArrayList<>(operator.status().keepers().replicas().stream()
                .map(world.nodes()::get)
                .toList());
    }

    private void issue(int count) {
        for (int i = 0; i < count; i++) {
            issued.add("token-" + issued.size());
            operator.amend(issueOf(issued.getLast()));
        }
    }

    private static MetadataChange issueOf(String name) {
        return new MetadataChange.Issue(new Token(name, Tokens.digest(name), Grant.everything(name)));
    }

    private List<String> subjectsOf(String action) {
        return AuditLog.read(new Probe(world.operator("east"), world::await, (_, _) -> {}), Instant.EPOCH)
                .entries()
                .stream()
                .filter(entry -> entry.action().equals(action))
                .map(AuditLog.Line::subject)
                .toList();
    }
}
