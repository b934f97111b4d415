# A call from before the raise got a new id after a restore

Found by: a model that read the fix for [later calls](restore-misreported-calls-to-clients.md).

**How it showed.** A payment was sent at cluster version 4, and still waited in a promise when the version was raised and a backup taken. The old cluster and the restored one gave it to a client under two ids.

**Cause.** A call of version 4 has no room for an id, so it got a fresh one only on reaching its client or service.

**Fix.** After the raise, such a call is [named after the place where it waits](../design/ids-across-restores.md). A backup has that place, or the id that came of it.

**Cost.** One small row for each kernel.

**Test.** `RestoredClientsTest.aCallFromBeforeTheRaiseComesAgainWithTheSameId`, `equalOneWayCalls*`.
