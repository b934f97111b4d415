package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Timer;
import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A timer is a capability: it cancels its own step, and tells nothing of any other. */
class TimersTest {
    interface Desk extends Remote {
        Promise<Timer> remind();

        Promise<Void> forget(Timer reminder);

        Promise<Void> pay();

        Promise<String> done();
    }

    interface DeskSteps {
        void note(String what);
    }

    static final class DeskVat extends Durable<DeskSteps> implements Desk, DeskSteps {
        private String done = "";

        @Override
        public Promise<Timer> remind() {
            return Promise.of(schedule(Duration.ofHours(1), steps -> steps.note("rang ")));
        }

        @Override
        public Promise<Void> forget(Timer reminder) {
            reminder.cancel();
            return Promise.done();
        }

        @Override
        public Promise<Void> pay() {
            after(Duration.ofMinutes(30)).note("paid ");
            return Promise.done();
        }

        @Override
        public Promise<String> done() {
            return Promise.of(done);
        }

        @Override
        public void note(String what) {
            done += what;
        }
    }

    private boolean isOldRelease;

    private final World world = World.plan()
            .seed(1)
            .regions("east")
            .nodesPerRegion(3)
            .wrapKernels((id, rows, programs, settings) -> {
                @SuppressWarnings("UnnecessaryMethodReference") // It leaves out the other methods.
                Programs withoutSecrets = programs::run;
                return Kernel.open(id, rows, isOldRelease ? withoutSecrets : programs, settings);
            })
            .start();
    private final Client client = world.client("east");
    private final Desk desk =
            client.create("desk", Desk.class, Blueprint.of(DeskVat.class).onKernel(0));

    @Test
    void aGuessCancelsNothing() {
        client.await(desk.pay());
        Timer own = client.await(desk.remind());
        client.await(desk.remind());

        for (int step = 1; step <= 400; step++) {
            var _ = desk.forget(new Timer(own.id() + step));
            var _ = desk.forget(new Timer(4L * step));
        }

        assertThat(doneInADay()).isEqualTo("paid rang rang ");
    }

    @Test
    void aTimerWorksAfterItsVatHasMovedAndLostPower() {
        Timer timer = client.await(desk.remind());
        client.await(
                client.frontDesk().move(new Move("desk", Optional.of(1), Optional.empty(), Move.Authority.FORCED)));
        restart();

        client.await(desk.forget(timer));

        assertThat(doneInADay()).isEmpty();
    }

    @Test
    void aTimerFromBeforeItsVatHadASecretStillWorks() {
        isOldRelease = true;
        restart();
        Timer plain = client.await(desk.remind());
        isOldRelease = false;
        restart();
        client.await(desk.pay());

        client.await(desk.forget(plain));

        assertThat(plain.id()).isLessThan(1 << 24);
        assertThat(doneInADay()).isEqualTo("paid ");
    }

    @Test
    @ExpectedToFail("nothing tells a guess from the plain id that an earlier release gave out as a timer")
    void norDoesAGuessCancelAStepFromThen() {
        isOldRelease = true;
        restart();
        client.await(desk.pay());
        Timer own = client.await(desk.remind());
        isOldRelease = false;
        restart();
        client.await(desk.remind());

        for (int step = 1; step <= 400; step++) {
            var _ = desk.forget(new Timer(own.id() - step));
        }

        assertThat(doneInADay()).isEqualTo("paid rang rang ");
    }

    private void restart() {
        world.losePower();
        world.heal();
        client.await(desk.done());
    }

    private String doneInADay() {
        client.await(desk.done());
        world.skip(Duration.ofDays(1));
        world.run(Duration.ofSeconds(5));
        return client.await(desk.done());
    }
}
