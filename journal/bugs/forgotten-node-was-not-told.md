# A node that only a lost map had added went on serving

**How it showed.** The map went on without the change that added a node. That node returned, and ran its kernel outside the cluster, with the old tokens.

Found by: a review of the project's known faults.

**Cause.** Peers refused it as a stranger, and sent it no map.

**Fix.** They send theirs if its version has skipped. A member that is offered a newer map which lacks it under its number exits, and leaves its folder as it is.

**Tests.** `LostMapVersionsTest.aNodeThatOnlyALostVersionAdded*`.
