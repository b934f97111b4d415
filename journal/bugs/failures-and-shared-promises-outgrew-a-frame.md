# Failures, or values that shared a promise, still outgrew a frame

Found by: a model that tried to break its own fix for streams.

**How it showed.** A waiting call was refused after 9,000 of its promises had failed with long messages. A late holder got `TooLarge` for a list of 40 pages that each held the same unresolved promise.

**Cause.** Neither kind of answer was ever left at its home, since either can close a ring of counts.

**Fix.** Past 24 MiB [they are](../design/streams.md), from cluster version 5. Word of a loss is still always taken.

**Cost.** A ring that leads to over 24 MiB is not freed. That leak is a known issue.

**Tests.** `StreamsTest.failuresDoNotMake*`, `aLateWatchGetsPages*` and `aLateWatchGetsAList*`.
