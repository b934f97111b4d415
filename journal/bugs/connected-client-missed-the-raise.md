# A client that stayed connected kept the bugs of version 4

**Found by** a model that read the code.

**How it showed.** After `cluster-version --raise-to 5`, a worker's answer still overtook its held requests, until its connection happened to break.

**Cause.** A connection's version is fixed by its handshake.

**Fix.** At a raise, a node asks each session's client that knows the new version to connect again. Sessions go on, as after any lost connection.

**Test.** `EarlyRequestsTest.aClientThatWasConnectedBefore*` (since renamed or removed)
