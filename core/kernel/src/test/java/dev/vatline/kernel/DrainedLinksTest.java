package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A vat awaits a result and leaves its kernel, which is lost. The answer lies behind a backlog for that kernel. */
class DrainedLinksTest {
    private static final int LOST = 1;
    private static final int HOME = 2;

    private final Script script = new Script();
    private final List<Machine> survivors = List.of(script.rig.machines.get(0), script.rig.machines.get(HOME));

    @Test
    void noSurveyIsMadeUntilTheBacklogIsDrained() {
        answerBehindABacklog();
        survivors.forEach(Machine::crawl);
        survivors.forEach(machine -> machine.use(kernel -> kernel.abandon(LOST, false)));
        script.rig.clock.runUntil(
                "a survey could be made",
                () -> survivors.stream()
                        .allMatch(machine -> new Surveyor(Set.of(LOST)).read(machine.id, machine.rows)));

        Surveyor surveyor = new Surveyor(Set.of(LOST));
        survivors.forEach(
                machine -> assertThat(surveyor.read(machine.id, machine.rows)).isTrue());
        List<Repair> repairs = surveyor.finish(false).repairs().values().stream()
                .flatMap(List::stream)
                .toList();
        assertThat(repairs)
                .noneMatch(Repair.Tell.class::isInstance)
                .anyMatch(repair -> repair instanceof Repair.PassAnswer pass && pass.isAwaited());
    }

    private void answerBehindABacklog() {
        long ear = script.vat("ear", LOST);
        long stayer = script.vat("stayer", LOST);
        Act.MakePromise dam = script.client.makePromise();
        script.on("listen", play -> play.await(play.call(play.argument(0), value("ask")), value("heard")));
        script.on("ask", play -> play.returns(new Outcome.Data(value("5"))));
        long teller = script.vat("teller", 0);
        script.client.ask(ear, "listen", dam.promise());
        script.client.await(script.move(ear, LOST, HOME));
        script.settle();
        script.rig.machines.get(LOST).crash(Integer.MAX_VALUE);
        for (int call = 0; call < 200; call++) {
            script.client.tell(stayer, "backlog");
            script.rig.clock.runFor(20);
        }
        script.client.resolve(dam, teller);
        script.rig.clock.runFor(100);
    }
}
