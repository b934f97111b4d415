# Rarely called methods were missing from the metrics

**How it showed.** `ConsoleIT` failed once in several runs: a method that had been called over a hundred times had no `vatline_method_duration_seconds`.

**Cause.** A kernel is meant to [time its first 100 turns in each second](../design/monitoring.md), and one in 128 of the rest. Only the sampler's own test told it the time, so a real kernel had 100 such turns for as long as it led.

**Fix.** Each seal tells it the time.

**Cost.** Two readings of the clock for up to 100 more turns a second. That was not measured.

**Test.** `TracingTest.eachTurnOfAQuietKernelIsTimedHoweverManyItHasRun`, which counted 448 turns of 300 before.
