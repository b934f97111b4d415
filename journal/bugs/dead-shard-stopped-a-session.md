# A dead region kept sessions elsewhere from being resumed

Found by: an independent test of `abandon` on real nodes.

**How it showed.** While Asia was down, one of six named sessions in Europe could not be resumed. Its process was told that no node had answered.

**Cause.** A new process always asked the name's shard which kernel had the session.

**Fix.** After two seconds without an answer it also tries the kernels in turn, those of its own region first. A kernel without the session turns it away, so only the shard still has one made. A new name must wait, since a dead kernel may have its session. The message now names the shard.

**Test.** `StartDuringALossTest.aNamedSessionIsResumedWhileItsNamesShardIsDown`.

**What that missed.** An independent test of the fix found that the search skipped retired kernels, which still serve their sessions. It now skips only abandoned kernels and aliases: `aNamedSessionInARetiredKernelIsResumedWhileItsNamesShardIsDown`.
