package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.oracle.Ablation;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** One vat runs an endless chain of slow turns, and a client calls another in the same kernel. */
class SlowTurnsTest {
    private static final Duration SLOW_TURN = Duration.ofMillis(20);
    private static final int CALLS = 50;

    interface Worker extends Remote {
        void toil();

        Promise<Integer> turns();
    }

    static final class Drudge extends Durable<Void> implements Worker {
        private int turns;

        @Override
        public void toil() {
            turns++;
            export(Worker.class, this).toil();
        }

        @Override
        public Promise<Integer> turns() {
            return Promise.of(++turns);
        }
    }

    /** Gives the mean time of a bystander's call, in slow turns. */
    public static final class Run implements LongFunction<Double> {
        private final Duration turn;

        public Run() {
            this(SLOW_TURN);
        }

        Run(Duration turn) {
            this.turn = turn;
        }

        @Override
        public Double apply(long seed) {
            int[] slowTurns = {0};
            World world = World.plan()
                    .seed(seed)
                    .programs(Run.class.getClassLoader())
                    .regions("east")
                    .nodesPerRegion(1)
                    .replicas(1)
                    .turnTimes(delivery -> {
                        boolean isSlow = delivery.vatName().equals("slow");
                        slowTurns[0] += isSlow ? 1 : 0;
                        return isSlow ? turn : Duration.ZERO;
                    })
                    .start();
            Client client = world.client("east");
            Worker bystander = client.create("bystander", Worker.class, Blueprint.of(Drudge.class));
            for (int call = 0; call < 10; call++) {
                client.await(bystander.turns());
            }
            client.create("slow", Worker.class, Blueprint.of(Drudge.class)).toil();
            world.run(Duration.ofSeconds(1));

            slowTurns[0] = 0;
            long startNanos = world.nowNanos();
            long waitedNanos = 0;
            for (int call = 0; call < CALLS; call++) {
                world.run(Duration.ofNanos(world.random().nextLong(3 * SLOW_TURN.toNanos())));
                long sentNanos = world.nowNanos();
                client.await(bystander.turns());
                waitedNanos += world.nowNanos() - sentNanos;
            }
            double turnNanos = (double) turn.toNanos();
            assertThat(slowTurns[0] * turnNanos / (world.nowNanos() - startNanos))
                    .as("the chain's share of the time")
                    .isGreaterThan(0.85);
            return waitedNanos / turnNanos / CALLS;
        }
    }

    @Test
    void aBystanderWaitsOnlyForTheTurnThatIsRunningAndTheChainKeepsItsPace() {
        assertThat(new Run().apply(1)).isLessThan(1);
    }

    /** Four of these fill a step. */
    @Test
    void besideAChainOfQuickerTurnsItWaitsOnlyForTheStepThatIsRunning() {
        assertThat(new Run(Duration.ofNanos(600_000)).apply(1)).isLessThan(4);
    }

    @Test
    void withoutTheRestAfterAPortionItWaitsForMore() throws ReflectiveOperationException {
        Ablation restless = new Ablation(
                "dev.vatline.kernel.flow.Portion",
                "hasRoom",
                code -> code.iconst_1().ireturn());

        assertThat(restless.copyOf(Run.class).apply(1)).isGreaterThan(1);
    }
}
