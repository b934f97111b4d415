# A holder's rate was lost with its last token

Found by: an independent test on real nodes.

**How it showed.** A token with a rate of 1/s was revoked, and then replaced. The holder made 40 calls in about a second. A restore, which keeps no token, lost every rate too.

**Cause.** The rate was stored in each token, and a new token copied it from one that still existed.

**Fix.** The rate is kept among the past rights, which outlast revocations and restores.

| Option | Verdict |
|---|---|
| A new field in the map | It would wait for a new cluster version, and the last release's commands could not read the map once it was used. |
| Keep the revoked token, marked as expired | Every list and count of tokens would need an exception. |
| **A past grant under a name that no holder can have** | Chosen. The last release reads it and keeps it, so it needs no cluster version. |

While a keeper of release 0.6.0 leads, it does not write or use that entry.

**Test.** `RatesTest.aRateOutlastsItsHoldersLastTokenUntilItIsRemoved` and `aRateOutlastsARestore`.
