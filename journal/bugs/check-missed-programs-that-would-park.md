# `node --check` did not name a program whose old objects would be parked

Found by: a review of what the journal admitted.

**How it showed.** Under the third release, an upgrade added `since = now()`. The check passed without a word, and after the nodes' upgrade the objects that lacked the field were parked.

**Cause.** It judged each running jar alone. Only the earlier versions show that a field was added.

**Fix.** It merges the stored versions' schemas, as the next upgrade would, and names each such field with the migration to write.

**Cost.** It loads every stored version of a program.

**Still open.** Such programs [do stop](../design/upgrades-that-prove.md#what-no-longer-runs) until they are changed. No jar shows whether a program saves a library's collection, or whether a client holds an old timer.

**Tests.** `SavedProgramsTest.aProgramThatWouldNowBeRefused*`. Its `everyProgramThatTheThirdReleaseRanGoesOnRunning` is expected to fail.
