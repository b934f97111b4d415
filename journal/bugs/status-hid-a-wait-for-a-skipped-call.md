# `status` said healthy while calls waited for one that an override had given up

Found by: an independent test of [skipped positions](a-lost-frame-satisfied-a-new-fence.md).

**How it showed.** After an `override` and an `abandon`, calls on one reference waited for ever, and `status` had no problem to report.

**Cause.** Only a sender reported a stalled link, and this one had forgotten its frame.

**Fix.** The receiver reports the link too, while a frame at its gate waits for a skipped position. The report's form is the same.

**Later.** `abandon` now [strands those calls](calls-waited-for-a-skipped-position.md).

**Test.** `OverriddenFenceTest.statusNamesTheLink*`.
