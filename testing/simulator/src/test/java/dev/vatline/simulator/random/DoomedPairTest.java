package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.oracle.Ablation;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.SimulationFailure;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The loss of a pair alone, which is far quicker than a whole run. */
class DoomedPairTest {
    private static final int SEEDS = 20;

    /** Names the waits that the pair does not explain. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            World world =
                    World.plan().seed(seed).nodesPerRegion(3).spreadReplicas().start();
            // As founded, a group has both of the pair or neither.
            var drain = new MetadataChange.Drain("south-" + (1 + seed % 2));
            world.await(world.operator("east").ask(new AdminRequest.Amend(drain)));
            world.runUntil(() ->
                    world.map().nodes().stream().anyMatch(node -> node.standing() == ClusterMap.Standing.REMOVED));
            var pair = new DoomedPair(world, 1, new SplittableRandom(seed), true);
            try {
                pair.strike();
            } catch (SimulationFailure failure) {
                return failure.getMessage();
            }
            world.run(Duration.ofSeconds(10));
            var reports =
                    (AdminReply.Reports) world.await(world.operator("east").ask(new AdminRequest.Status()));
            Health health = new Health(reports);
            Set<Integer> excused = new HashSet<>(pair.groupsThatMustWait(reports));
            excused.addAll(pair.abandonment(health).kernels());
            return reports.map().kernels().stream()
                    .map(ClusterMap.ReplicaSet::kernel)
                    .filter(kernel -> health.lead(kernel) == null && !excused.contains(kernel))
                    .map(kernel -> "kernel " + kernel + " waits in seed " + seed)
                    .collect(Collectors.joining(", "));
        }
    }

    @Test
    void everyWaitIsOneThatTheManualNames() {
        assertThat(LongStream.rangeClosed(1, SEEDS).mapToObj(new Symptom())).containsOnly("");
    }

    @ParameterizedTest
    @CsvSource({"MembershipChanger, isAbsent", "rejoin.RejoinCheck, areMembersCurrent"})
    void aLongerWaitWouldBeFound(String type, String rule) throws ReflectiveOperationException {
        Ablation never = new Ablation(
                "dev.vatline.log." + type, rule, code -> code.iconst_0().ireturn());

        assertThat(LongStream.rangeClosed(1, 2 * SEEDS)
                        .mapToObj(never.copyOf(Symptom.class))
                        .anyMatch(symptom -> symptom.contains("needs an operator")))
                .isTrue();
    }
}
