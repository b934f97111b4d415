# Keyed requests got wrong answers around `abandon`

| How it showed | Cause | Fix |
|---|---|---|
| A keyed POST that had run was answered 422 and `NOT_RUN` when it was repeated during the repairs | A host passes the request to the key's shard. That shard's loss comes back as thrown, and the gateway took every thrown failure for a refusal. | Only the refusals that every attempt would get are `NOT_RUN`. All else is 502 and `UNKNOWN`. |
| In a cluster that had abandoned kernels under the last release, new keys of their shards got `KeyLost` for ever | Only the command started the wait for lost keys, and a wait that had not started never ended. | The first refusal starts it. |

Taking such an old loss as long past would refuse nothing, but nothing says how old it is, and a retry would then run twice.

**Cost.** After the upgrade, such a cluster refuses those keys for one key's lifetime, unless an operator runs `abandon --forget-keys`.

**Test.** `PlainCallTest` (since renamed or removed), and `AbandonTest.theWaitForLostKeysStartsWithTheFirstRefusalIfNothingStartedIt`.

Found by: an independent review of cedfcb98, by models.
