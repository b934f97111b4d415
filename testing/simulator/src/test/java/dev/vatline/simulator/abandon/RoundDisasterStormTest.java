package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.oracle.Ablation;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Rounds;
import dev.vatline.simulator.World;
import dev.vatline.simulator.versioned.Teller;
import dev.vatline.simulator.versioned.TellerJars;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.RoundProgress;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Rounds are opened and taken on again and again under faults, before, while and after a region is abandoned. No round may call a
 * surviving vat twice. One that finishes must have called it, or else name it as a straggler.
 */
class RoundDisasterStormTest {
    private static final int FIRST_SEED = Integer.getInteger("storm.seed", 1);
    private static final int SEEDS = Integer.getInteger("storm.runs", 20);
    private static final int SOUTH = 2;
    private static final int MOST_LOOKS = 100;

    /** Gives what went wrong in a seed, also inside a copy of the project. */
    public static final class Problems implements LongFunction<List<String>> {
        @Override
        public List<String> apply(long seed) {
            return new Storm(seed).play();
        }
    }

    @Test
    void noSurvivorIsCalledTwiceOrPassedOver() {
        assertThat(problems(new Problems())).isEmpty();
    }

    @Test
    void theRunsFailIfOnlyItsKeeperKnowsOfARound() throws ReflectiveOperationException {
        Ablation forgetful = new Ablation(
                "dev.vatline.runtime.host.Rounds",
                "noteKeeperOfRound",
                code -> code.iload(2)
                        .invokestatic(
                                ConstantDescs.CD_Integer,
                                "valueOf",
                                MethodTypeDesc.of(ConstantDescs.CD_Integer, ConstantDescs.CD_int))
                        .invokestatic(
                                Promise.class.describeConstable().orElseThrow(),
                                "of",
                                MethodTypeDesc.of(
                                        Promise.class.describeConstable().orElseThrow(), ConstantDescs.CD_Object),
                                true)
                        .areturn());

        assertThat(problems(forgetful.copyOf(Problems.class)).anyMatch(found -> found.contains("twice")))
                .isTrue();
    }

    private static Stream<String> problems(LongFunction<List<String>> run) {
        return LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .boxed()
                .flatMap(seed -> run.apply(seed).stream().map(found -> "seed " + seed + ": " + found));
    }

    private static final class Storm {
        private final SplittableRandom dice;
        private final Site site;
        private final Client client;
        private final List<String> rounds;
        private final Map<String, Teller> survivors = new TreeMap<>();
        private boolean isOver;

        Storm(long seed) {
            dice = new SplittableRandom(seed);
            site = new Site(
                    World.plan().seed(seed).nodesPerRegion(1).replicas(1).start());
            client = site.client;
            rounds = IntStream.range(0, 4)
                    .mapToObj(at -> "round-" + seed + "-" + at)
                    .toList();
            client.await(
                    client.frontDesk().deploy(TellerJars.PROGRAM, TellerJars.of(1), Intent.DEPLOY, Optional.empty()));
            for (int vat = 0; vat < 12; vat++) {
                String name = "teller/" + dice.nextInt(1000) + "-" + vat;
                int kernel = dice.nextInt(3);
                Teller teller = client.await(client.create(name, Teller.class, TellerJars.TELLER.onKernel(kernel)));
                if (kernel != SOUTH) {
                    survivors.put(name, teller);
                }
            }
        }

        List<String> play() {
            World world = site.world;
            world.injectFaults(EnumSet.of(Fault.CRASH, Fault.PARTITION, Fault.PAUSE), Duration.ofSeconds(1));
            actSoon();
            world.run(Duration.ofMillis(dice.nextInt(200, 4000)));
            world.heal();
            world.run(Duration.ofMillis(dice.nextInt(1000)));
            site.loseTheSouth();
            world.run(Duration.ofMillis(dice.nextInt(3000)));
            site.repair();
            if (dice.nextBoolean()) {
                client.await(client.frontDesk().forgetLostKeys());
            }
            world.run(Duration.ofMillis(dice.nextInt(1000)));
            isOver = true;
            List<String> problems = new ArrayList<>();
            rounds.forEach(round -> judge(round, problems));
            return problems;
        }

        /** These requests may fail. Only what the vats have had is judged. */
        private void actSoon() {
            site.world.after(Duration.ofMillis(dice.nextInt(250)), () -> {
                if (!isOver) {
                    String round = rounds.get(dice.nextInt(rounds.size()));
                    int count = dice.nextInt(1, 3);
                    var _ = client.future(open(round))
                            .thenCompose(_ -> client.future(client.frontDesk().advanceRound(round, count)));
                    actSoon();
                }
            });
        }

        private void judge(String round, List<String> problems) {
            String refusal = site.failureOf(open(round));
            boolean isLost = refusal.equals("RoundLost");
            if (!isLost && (!refusal.isEmpty() || !finishes(round))) {
                problems.add(round + " cannot finish " + refusal);
                return;
            }
            List<String> stragglers = isLost
                    ? List.of()
                    : client.await(client.frontDesk().stragglers(round, "")).stream()
                            .map(RoundProgress.Straggler::vat)
                            .toList();
            survivors.forEach((name, teller) -> {
                int calls = Collections.frequency(client.await(teller.marks()), round);
                if (calls > 1 || (calls == 0 && !isLost && !stragglers.contains(name))) {
                    problems.add(round + (calls > 1 ? " called twice " : " passed over ") + name);
                }
            });
        }

        private boolean finishes(String round) {
            for (int look = 0; look < MOST_LOOKS; look++) {
                if (client.await(client.frontDesk().advanceRound(round, 5)).isFinished()) {
                    return true;
                }
                site.world.run(Duration.ofSeconds(1));
            }
            return false;
        }

        private Promise<?> open(String round) {
            return client.frontDesk().openRound(Rounds.calling(client, round, "teller/*", "mark", round));
        }
    }
}
