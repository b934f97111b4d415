package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A step that has run never has a result that says otherwise, whatever it returns. */
class StepCertaintyTest {
    private static final Duration WAIT = Duration.ofSeconds(10);

    enum Way {
        RETURNS_A_CALL,
        RETURNS_A_FAILED_PROMISE,
        RETURNS_ANOTHER_STEP
    }

    interface Payer extends Remote {
        Promise<String> start(Way way);

        Promise<Long> deposit();
    }

    interface PayerSteps {
        Promise<Long> attempt(Way way, Promise<Long> failed);

        Promise<String> check(Promise<Long> attempt, Promise<Long> failed);
    }

    static final class Fees extends Durable<PayerSteps> implements Payer, PayerSteps {
        @Override
        public Promise<String> start(Way way) {
            Promise<Long> failed = directory().lookup("nobody", Payer.class).deposit();
            Promise<Long> attempt = after(WAIT).attempt(way, failed);
            return after(attempt).check(attempt, failed);
        }

        @Override
        public Promise<Long> attempt(Way way, Promise<Long> failed) {
            return switch (way) {
                case RETURNS_A_CALL -> directory().lookup("nobody", Payer.class).deposit();
                case RETURNS_A_FAILED_PROMISE -> failed;
                case RETURNS_ANOTHER_STEP -> later().attempt(Way.RETURNS_A_CALL, failed);
            };
        }

        @Override
        public Promise<String> check(Promise<Long> attempt, Promise<Long> failed) {
            return Promise.of("step %s, call %s"
                    .formatted(
                            attempt.failure().orElseThrow().certainty(),
                            failed.failure().orElseThrow().certainty()));
        }

        @Override
        public Promise<Long> deposit() {
            return Promise.of(0L);
        }
    }

    private final World world =
            World.plan().regions("east").nodesPerRegion(2).replicas(1).start();
    private final Client client = world.client("east");
    private final Payer payer = client.await(
            client.create("payer", Payer.class, Blueprint.of(Fees.class).onKernel(0)));

    @ParameterizedTest
    @EnumSource
    void aStepThatPassesOnACallThatDidNotRunHasItselfRun(Way way) {
        assertThat(client.await(payer.start(way))).isEqualTo("step THREW, call NOT_RUN");
    }

    @ParameterizedTest
    @EnumSource
    void aStepHasRunThoughItsVatHasMovedAwayFromItsResult(Way way) {
        Promise<String> checked = payer.start(way);
        world.run(Duration.ofSeconds(1));
        client.await(client.frontDesk().move(Move.to("payer", 1, Move.Authority.FORCED)));
        assertThat(checked.isSettled()).isFalse();

        assertThat(client.await(checked)).isEqualTo("step THREW, call NOT_RUN");
    }
}
