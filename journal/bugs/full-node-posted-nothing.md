# A node with `max_clients` clients posted nothing

**Found by** an independent test of clients and connectors.

**How it showed.** A saved call was posted only once another client had left.

**Cause.** The poster is a client of its own node, and was refused like any other.

**Fix.** The node's own token takes no place.

**Test.** `ServiceAttemptsIT.aNodeWithItsLimitOfClientsStillPosts`
