# A call that a published object had run was reported as `NOT_RUN`

**How it showed.** A connector paid out and died before it answered. Its next process was another version, which lacked the method. The vat got `UnknownMethod` with `NOT_RUN`, and would have refunded.

Found by: an independent tester (a model), on real nodes.

**Cause.** The kernel passed on the second process's answer, which could speak only for that process.

**Fix.** A session remembers how far its earlier processes were given calls. Up to there, `NOT_RUN` becomes `UNKNOWN`.

**Cost.** A name in the session's row. A call that an earlier process only passed over is `UNKNOWN` too. A session does not know this of processes that ended before the upgrade.

**Test.** `LabelsTest.aCallThatAnEarlierProcessHad*`.
