package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;

/** Timers in one vat: setting and cancelling distant ones, and setting ones that are soon due until the last has run. */
final class TimersCase {
    private static final int TIMERS = 50_000;

    private TimersCase() {}

    static void run(Trial trial) {
        int timers = trial.scaled(TIMERS);
        Clock clock = trial.create(
                "clock", Clock.class, BENCH.blueprint(Clock.Saved.class).onKernel(1));
        trial.time("set", () -> TableCase.inTurns(trial, timers, clock::setDistant));
        trial.time("ring", () -> {
            Promise<Long> sum = clock.whenRung(timers);
            TableCase.inTurns(trial, timers, clock::setNear);
            trial.checkEqual((long) timers * (timers - 1) / 2, trial.await(sum), "the sum of the timers that ran");
        });
        trial.time("cancel", () -> TableCase.inTurns(trial, timers, clock::cancel));
    }
}
