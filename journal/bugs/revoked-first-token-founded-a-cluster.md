# A revoked first token could found a cluster, and came back with a restore

**How it showed.** The first token was revoked, and the nodes started with no volume mounted. Its holder could run `init`. A second restore from one configuration also made it work again.

Found by: a review of the project's known faults.

**Cause.** Its digest is in the configuration, and only the data folders knew of the revocation.

**Fix.** A node whose map lacks that token leaves a note in the machine's state folder. The node that takes `init`, each replica of the map and `restore` refuse to go against it.
Unlike the [spares](empty-folders-founded-a-new-cluster.md), nothing else reads it, so a note that is missing or stale cannot harm a running cluster. Empty nodes still show their `status` to that token.

A secret for `init` alone could not be revoked either. A date in the configuration would leave the hole open until then.

**Cost.** The systemd unit has a second state folder. Starting over after the revocation needs a new first token. Machines without the note [cannot tell](../design/losses-with-no-fix.md#founding-on-nodes-that-have-lost-everything).

**Tests.** `OneNodeIT.aRevokedFirstToken*`. `RevokedFirstTokenTest` loses whole machines.

**Since 0.6.0** there is no note. [A node's key and the cluster's id](../design/founding.md#the-first-token-and-the-clusters-id) replace it.
