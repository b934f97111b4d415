# An upgraded node had no room to save its map

**How it showed.** A node came from 0.4.0, and its disk filled before the map next changed. It kept the replicas that had left it.

Found by: an independent test on real nodes.

**Cause.** The map's file got its padding and its spare only when a new version was saved.

**Fix.** A node that starts without them saves the map again.

**Tests.** `FillingDiskTest.aFullDiskWhoseMapAnEarlierReleaseSavedIsFreedOfReplicasThatHaveLeft`.
