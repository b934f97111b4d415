# A keyed POST got 500 when its session ended

**How it showed.** Its token was revoked while it waited for its result. It got `InternalError` with no certainty, in place of 502 with `UNKNOWN`. No release did this.

Found by: an independent tester (a model), on real nodes.

**Cause.** The node [tells the key's host](keyed-failure-unlisted.md) of each failure that it shows. That is a one-way call, which throws once the session has ended.

**Fix.** The caller gets its failure whether or not the host can be told.

**Cost.** None.

**Test.** `tokens.test.js`: "a token reaches only its vats, and its sessions end when it is revoked".
