package dev.vatline.audit.trial;

import dev.vatline.audit.check.Claim;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Actor;
import dev.vatline.audit.vats.Alarm;
import java.time.Duration;
import java.util.List;

/** Judges each kernel's timers by the audit's own clock, while a node's is wrong by an hour. */
public final class ClockDrill {
    private final Stage stage;
    private final List<Alarm> alarms;

    /** Sets a timer for half an hour in each kernel. */
    public ClockDrill(Stage stage) {
        this.stage = stage;
        alarms = stage.cast.stream().map(Actor::newAlarm).toList();
        alarms.forEach(alarm -> alarm.set(0, Duration.ofMinutes(30)));
        alarms.forEach(alarm -> stage.await(alarm.read()));
    }

    public void expectNamed(String node) {
        boolean isNamed = Waiting.poll(1000, () -> namesClockOf(node), named -> named);
        stage.expect(Claim.TIMERS, "whether status names the clock of " + node, true, isNamed);
    }

    public void expectTimersOnTime() {
        for (Alarm alarm : alarms) {
            long began = System.nanoTime();
            stage.await(alarm.sleep(Duration.ofSeconds(3)));
            // Clocks that are right may differ by a second.
            boolean isEarly = Duration.ofNanos(System.nanoTime() - began).toSeconds() < 2;
            stage.expect(Claim.TIMERS, "whether a short timer fired early", false, isEarly);
            stage.expect(Claim.TIMERS, "whether the long timer still stood", true, stage.await(alarm.cancel(0)));
        }
    }

    private boolean namesClockOf(String node) {
        return stage.cluster
                .status()
                .path("problems")
                .valueStream()
                .map(Object::toString)
                .anyMatch(problem -> problem.contains(node) && problem.contains("clock"));
    }
}
