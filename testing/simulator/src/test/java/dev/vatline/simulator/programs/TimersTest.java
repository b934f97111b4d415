package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A timer is a capability: it cancels its own step, and tells nothing of any other. */
class TimersTest {
    interface Desk extends Remote {
        Promise<Timer> remind();

        Promise<Void> forget(Timer reminder);

        Promise<Void> pay();

        Promise<Void> keep(Timer reminder);

        Promise<Void> remindEverywhere();

        Promise<Void> forgetAll();

        void forgetLater(long reminder);

        Promise<String> done();
    }

    interface DeskSteps {
        void note(String what);

        void drop(Timer reminder);

        void dropNumber(long reminder);
    }

    static final class DeskVat extends Durable<DeskSteps> implements Desk, DeskSteps {
        private String done = "";
        private final List<Timer> kept = new ArrayList<>();
        private final Table<Timer, Timer> pairs = table();

        @Override
        public Promise<Void> keep(Timer reminder) {
            kept.add(reminder);
            return Promise.done();
        }

        @Override
        public Promise<Void> remindEverywhere() {
            pairs.put(remind().get(), remind().get());
            after(Duration.ofMinutes(1)).drop(remind().get());
            return keep(remind().get());
        }

        @Override
        public Promise<Void> forgetAll() {
            kept.forEach(Timer::cancel);
            for (Table.Row<Timer, Timer> row : pairs.read(pairs.all(), 10).rows()) {
                row.key().cancel();
                row.value().cancel();
                pairs.remove(row.key());
            }
            return Promise.done();
        }

        @Override
        public void forgetLater(long reminder) {
            later().dropNumber(reminder);
        }

        @Override
        public void drop(Timer reminder) {
            reminder.cancel();
        }

        @Override
        public void dropNumber(long reminder) {
            new Timer(reminder).cancel();
        }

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
    void unsealedTimersStillWorkFromFieldsRowsKeysAndSteps() {
        isOldRelease = true;
        restart();
        client.await(desk.remindEverywhere());
        isOldRelease = false;
        restart();
        client.await(desk.pay());

        client.await(desk.forgetAll());
        world.run(Duration.ofMinutes(1));

        assertThat(doneInADay()).isEqualTo("paid ");
    }

    @Test
    void anUnsealedTimerFromOutsideIsNeitherCancelledNorSaved() {
        isOldRelease = true;
        restart();
        Timer plain = client.await(desk.remind());
        isOldRelease = false;
        restart();

        for (Promise<Void> attempt : List.of(desk.forget(plain), desk.keep(plain))) {
            assertThat(catchThrowableOfType(Failure.class, () -> client.await(attempt))
                            .type())
                    .isEqualTo("NotAllowed");
        }
        desk.forgetLater(plain.id());

        assertThat(doneInADay()).isEqualTo("rang ");
        assertThat(world.census().parkedTurns()).isOne();
    }

    @Test
    void aGuessCancelsNoStepFromBeforeItsVatHadASecret() {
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
