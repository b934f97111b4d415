# A holder's rate was lost with its last token

Found by: an independent test on real nodes.

**How it showed.** A token with a rate of 1/s was revoked, and then replaced. The holder made 40 calls in about a second. A restore, which keeps no token, lost every rate too.

**Cause.** The rate was stored in each token, and a new token copied it from one that still existed.

**Fix.** The rate is kept among the past rights, which outlast revocations and restores.

| Option | Verdict |
|---|---|
| A new field in the map | It would wait for a new cluster version, and the last release's commands could not read the map once it was used. |
| Keep the revoked token, marked as expired | Every list and count of tokens would need an exception. |
| **A past grant under a name that no holder can have** | Chosen. The last release's commands can read it. |

**It waits for cluster version 7.** At first it did not, and an independent test brought an old rate back. A leader of 0.6.0 keeps that entry but never updates it. Under one, a rate went from 1/s to 5000/s and the last token was revoked, and under 0.7.0 the next token had 1/s.
Writing the entry only for a holder's last token would make that rarer, but not end it. Before the raise, a rate therefore still goes with the last token.

**Test.** `RatesTest.aRateOutlastsItsHoldersLastTokenUntilItIsRemoved` and `aRateOutlastsARestore`, and `noRateIsAmongThePastRightsBeforeVersionSeven`.
