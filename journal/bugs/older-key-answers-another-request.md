# An older key answered another request that had a completed stage or a set of alike items

**How it showed.** The second release ran a request under a key. After the upgrade, a different request under that key, whose block also had `client.promise(completed)`, got the first one's result in place of `KeyReused`. It did not run.

Found by: an independent tester (a model), on real nodes that held the release's data.

**Cause.** Such a request was [not compared with an older key](older-key-refused-a-stage.md) at all, and neither was one with [groups](set-order-refused-a-retry.md).

**Fix.** The second release refused every block in which a stage completed, since the resolver's release went ahead of the block. So none of its keys counts a decision, and such a request is compared like any other.
A request with groups also carries the fingerprint that the release would have taken. If that matches, it is a retry. If not, the order of a set may be the only difference, so it is refused as `KeyReused` with its outcome `UNKNOWN`.

**Cost.** A request with groups has twice the fingerprint. For a day after the upgrade, a true retry whose set has another order is refused, as the release refused it, but no longer as `NOT_RUN`.
A key that an unreleased build of format 3 saved for a block with a completed stage refuses its retry again.

**Test.** `SavedKeysTest`, on a folder that the second release wrote. It replaces two tests in `SavedReplicasTest`, one of which demanded the wrong answer.
