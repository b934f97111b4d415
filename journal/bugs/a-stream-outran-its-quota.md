# A vat's own stream outran its quota

Found by: an independent test of quotas, on a real node.

**How it showed.** Another vat queued 3,000 appends. The stream reached 57 MiB under a quota of 1 MiB.

**Cause.** A vat hears of its own link as an answer, behind all its waiting mail. Until then the link was not counted, and the vat had no entry for the next promise. So each later link looked like one that it had let go.

**Fix.** `UncountedLinks` follows a kept stream from link to link until the counters have seen it. Links are grouped in runs, so its memory does not follow the backlog.

**Not chosen.** Settling the vat's own entry at once would be wrong if another holder of the resolver had decided first. Counting every link would stop a producer that keeps none.

**Cost.** A lookup for each link. Nothing is stored, so a new leader misses the links that are behind the mail which it finds. `FullVatTest.aGrowingStreamStopsAtTheQuotaThoughItsKernelRestarts` is expected to fail.

**Tests.** `FullVatTest.aStreamThat*`.
