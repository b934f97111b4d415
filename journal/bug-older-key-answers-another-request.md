# An older key answers another request that has a completed stage

**How it showed.** The second release ran a request under a key. After the upgrade, a different request under that key, whose block also had `client.promise(completed)`, got the first one's result in place of `KeyReused`. It did not run.

Found by: an independent tester (a model), on real nodes that held the release's data.

**Cause.** Such a request is [not compared with an older key](bug-older-key-refused-a-stage.md), whose sum may have counted the stage's decision.

**Not fixed.** The second release refused each such block that was tried, with `Released`, so its keys may not need that. But those of the first builds of format 3 do, and look the same. Refusing their true retries
would tell a caller that a payment had not run. This takes a caller that reuses a key, and ends when the key expires.

**Test.** `SavedReplicasTest.anOlderKeyRefusesAnother*` is expected to fail. The test before it lets any other sum stand for a true retry's, so a fix must replace that.
